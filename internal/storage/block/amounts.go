package block

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/block/entropy"
)

// People often pay round amounts. Each block names the unit that saves most,
// and multiples of it are counted in that unit.
const (
	amountExact = 0                             // plus a bucket
	amountRound = amountExact + entropy.Buckets // plus a bucket, of the amount in units
	amountSame  = entropy.Alphabet - 1          // as the entry before; round amounts never reach this bucket
)

var amountSpans = new(entropy.SpanTable).With(amountExact, entropy.Buckets, 0).With(amountRound, amountSame-amountRound, 0)

// units are the choices. The first means that nothing is round.
var units = [16]uint64{1, 5, 10, 25, 50, 100, 500, 1e3, 5e3, 1e4, 5e4, 1e5, 1e6, 1e7, 1e8, 1e9}

const (
	unitBits   = 4
	unitSample = 128
)

// chooseUnit weighs, on a sample, the bits that each unit saves against those
// spent on saying which amounts are round.
func chooseUnit(entries []entry.Entry) int {
	var hits [len(units)]int64
	var n int64
	for i := 0; i < len(entries); i += len(entries)/unitSample + 1 {
		n++
		if amount := uint64(entries[i].Amount); amount%5 == 0 {
			for u, unit := range units {
				if amount%unit == 0 {
					hits[u]++
				}
			}
		}
	}
	information := func(count int64) int64 { return count * (entropy.Log2(uint64(n)) - entropy.Log2(uint64(count)|1)) }
	best, bestGain := 0, int64(0)
	for u, round := range hits {
		if gain := round*entropy.Log2(units[u]) - information(round) - information(n-round); u > 0 && gain > bestGain {
			best, bestGain = u, gain
		}
	}
	return best
}

func (e *encoder) putAmounts(entries []entry.Entry) {
	choice := chooseUnit(entries)
	e.extra.Put(uint64(choice), unitBits)
	unit, column := units[choice], e.columns[amountColumn][:len(entries)]
	var last, beforeLast, never uint64
	if choice == 0 {
		never = 1 // folded into the test below, which can then be a conditional move
	}
	for i := range entries {
		amount := uint64(entries[i].Amount)
		// amountSame is used only within a run of equal amounts, since a second way to write
		// chance repeats would waste bits.
		if amount == last && last == beforeLast {
			column[i] = amountSame
			continue
		}
		last, beforeLast = amount, last
		class, count := byte(amountExact), amount/unit
		if count*unit^amount|never == 0 {
			amount, class = count, amountRound
		}
		column[i] = class + e.extra.PutNumber(amount)
	}
}

func (d *decoder) takeAmounts(n int) {
	scale := [2]uint64{1, units[d.Take(unitBits)]}
	var amount uint64
	column := d.columns[amountColumn][:n]
	numbers := d.TakeNumbers(&d.numbers, column, amountSpans)
	for i, s := range column {
		if s != amountSame {
			amount = numbers[i] * scale[s/amountRound]
		}
		numbers[i] = amount
	}
}
