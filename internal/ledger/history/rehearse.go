package history

import (
	"iter"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/table"
	"meridian.example/meridian/internal/storage/block"
)

// Shortfall is the money that an account has spent of credits which are missing. It needs it at or before the stamp By.
type Shortfall struct {
	Account entry.Account
	Amount  entry.Amount
	By      entry.Stamp
}

// Rehearse plays the history forward from a point, over the first counts entries of each stream, and
// lists the accounts that would be overdrawn, in order. balances has the balances at that point.
//
// spendable is by outpost: the highest stamp of a credit from elsewhere that its entries can have spent.
// A later credit makes up for nothing, since its home would count that money twice.
func Rehearse(streams Streams, from Point, balances iter.Seq2[entry.Account, entry.Amount], counts []entry.Number, spendable []entry.Stamp) (short []Shortfall, _ error) {
	var accounts table.Table[struct {
		money entry.Amount
		short int // its place in the result, from 1
	}]
	for id, balance := range balances {
		accounts.At(id).money = balance
	}
	merge, err := NewMerge(streams, from.Counts, func(func()) bool { return false })
	if err != nil {
		return nil, err
	}
	for !merge.reached(counts) {
		items, err := merge.Items(Endless, block.Size)
		if err != nil || len(items) == 0 {
			return short, err
		}
		for _, it := range slices.DeleteFunc(items, func(it Item) bool { return it.Number > counts[it.Outpost] }) {
			payer := accounts.At(it.From)
			if payer.money -= it.Amount; payer.money < 0 && !it.From.None() {
				if payer.short == 0 {
					short = append(short, Shortfall{Account: it.From, By: min(it.Stamp-1, spendable[it.Outpost])})
					payer.short = len(short)
				}
				short[payer.short-1].Amount -= payer.money
				payer.money = 0
			}
			if home := it.To.Home(); home == it.Outpost || int(home) < len(spendable) && it.Stamp <= spendable[home] {
				accounts.At(it.To).money += it.Amount
			}
		}
	}
	return short, nil
}

// reached reports whether the merge has passed that many entries of every stream.
func (m *Merge) reached(counts []entry.Number) bool {
	for s, count := range counts {
		if m.cursors[s].count < count {
			return false
		}
	}
	return true
}
