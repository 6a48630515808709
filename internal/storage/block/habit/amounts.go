package habit

import (
	"cmp"
	"math"
	"slices"

	"meridian.example/meridian/internal/storage/block/entropy"
)

// The ways to code an amount.
const (
	amountOfPair     = iota // as the pair's last payment
	amountRecent            // as in one of the payee's last rows
	amountPrice             // a place among the payee's prices in the model
	amountCommon            // a place among the model's common amounts
	amountOfRow             // as an earlier row
	amountMultiple          // so many units more or less than the amount that it is like
	amountDifference        // the same with a unit of 1
	amountSpelled           // its roundness, its size beside the amount that it is like, and low bits
)

// roundUnits are the degrees of roundness. Each is 5 or 2 times the one before.
var roundUnits = [...]uint64{1, 5, 10, 50, 100, 500, 1e3, 5e3, 1e4, 5e4, 1e5}

// roundness gives the largest unit that divides an amount, and the amount's place among those of
// that roundness.
func roundness(amount uint64) (degree int, place uint64) {
	for ; degree < len(roundUnits)-1 && amount != 0; degree += 2 {
		if amount%5 != 0 {
			return degree, amount - amount/5 - 1
		}
		if amount /= 5; amount%2 != 0 {
			return degree + 1, amount / 2
		}
		amount /= 2
	}
	return len(roundUnits) - 1, amount
}

// fromRoundness undoes roundness.
func fromRoundness(degree int, place uint64) uint64 {
	switch {
	case degree == len(roundUnits)-1:
	case degree%2 == 0:
		place += place/4 + 1
	default:
		place = 2*place + 1
	}
	return place * roundUnits[degree]
}

// amountClues are what a row's amount is likely to be.
type amountClues struct {
	ofPair, like uint64 // like is the pair's amount, or else the payee's
	source       int    // of like
}

var amountWayClasses = [...]entropy.Context{amountOfPair: 0, 1, 1, 1, 1, 2, 2, 2}

// amountContext finds the clues, and gives the context of the way.
func (c *Coder) amountContext(i rowID) (amountClues, entropy.Context) {
	r, h := &c.rows[i], &c.model.Habits
	switch {
	case r.earlier != 0:
		earlier := &c.rows[r.earlier]
		in := inAmountWay + amountWayClasses[earlier.amountWay]
		if r.earlier == i-1 {
			in += 3
		}
		return amountClues{ofPair: earlier.amount, like: earlier.amount}, in
	case r.habit != 0:
		pair := h.pairs.At(r.habit)
		return amountClues{ofPair: uint64(pair.amount), like: uint64(pair.amount)}, inAmountWay + 6 + min(pair.steady(), 2)
	case r.last[payeeSide] != 0:
		last := &c.rows[r.last[payeeSide]]
		return amountClues{like: last.amount, source: 1}, inAmountWay + 9 + amountWayClasses[last.amountWay]/2
	case r.payee != 0:
		return amountClues{like: uint64(h.payees.At(uint32(r.payee)).amount), source: 1}, inAmountWay + 11
	}
	return amountClues{like: 1 << 14, source: 2}, inAmountWay + 11
}

// unitOf is what the amounts of a row's pair, or else of its payee, are multiples of, or 0.
func (c *Coder) unitOf(r *row) uint64 {
	h := &c.model.Habits
	return uint64(cmp.Or(h.pairs.At(r.habit).unit, h.payees.At(uint32(r.payee)).unit))
}

// pricesOf gives the prices of a row's payee, and the context of a place among them.
func (c *Coder) pricesOf(r *row) (entropy.Context, []uint32) {
	h := &c.model.Habits
	prices := h.pricesOf(h.payees.At(uint32(r.payee)))
	return inPrice + min(len(prices)/16, 1), prices
}

func (clues amountClues) roundnessContext() entropy.Context {
	switch {
	case clues.like%5 != 0 || clues.source == 2:
		return inRoundness
	case clues.like%100 != 0:
		return inRoundness + 1
	}
	return inRoundness + 2
}

// likelyBucket is about the bucket of the place that an amount would have, if it were like the clue.
func (clues amountClues) likelyBucket(degree int) byte {
	return byte((max(entropy.Log2(clues.like|1)-roundSteps[degree], 0) + 64) / 128)
}

// roundSteps are the logarithms of the mean distance between amounts of each roundness.
var roundSteps = func() (steps [len(roundUnits)]int64) {
	for degree := range steps {
		steps[degree] = entropy.Log2(fromRoundness(degree, 1<<20)) - 20<<8
	}
	return steps
}()

func (c *Coder) codeAmount(i rowID) {
	r, best := &c.rows[i], &c.best
	clues, in := c.amountContext(i)
	if !c.Decoding {
		c.chooseAmount(i, clues, in)
	}
	switch r.amountWay = c.Symbol(in, best.Way); r.amountWay {
	case amountOfPair:
		r.amount = clues.ofPair
	case amountRecent:
		r.amount = c.walk(inRecentAmount, payeeSide, r.last[payeeSide], best.Number).amount
	case amountPrice:
		in, prices := c.pricesOf(r)
		r.amount = c.listedAmount(in, prices, best.Number)
	case amountCommon:
		r.amount = c.listedAmount(inCommonAmount, c.model.Habits.amounts, best.Number)
	case amountOfRow:
		r.amount = c.rows[c.rowBack(inAmountDistance, i, best.Number)].amount
	case amountMultiple:
		r.amount = clues.like + c.unitOf(r)*uint64(entropy.Unzigzag(c.Number(inMultiple, best.Number)))
	case amountDifference:
		r.amount = clues.like + uint64(entropy.Unzigzag(c.Number(inDifference, best.Number)))
	case amountSpelled:
		r.amount = c.spellAmount(clues, best.Number)
	default:
		c.Failed, r.amountWay = true, 0
	}
}

func (c *Coder) listedAmount(in entropy.Context, amounts []uint32, place uint64) uint64 {
	if place = c.Number(in, place); place >= uint64(len(amounts)) {
		c.Failed = true
		return 0
	}
	return uint64(amounts[place])
}

func (c *Coder) spellAmount(clues amountClues, amount uint64) uint64 {
	var degree int
	var place uint64
	if !c.Decoding {
		degree, place = roundness(amount)
	}
	degree = c.Index(uint64(c.Symbol(clues.roundnessContext(), byte(degree))), len(roundUnits))
	bucket, _ := entropy.BucketOf(place)
	offset := entropy.Buckets - clues.likelyBucket(degree)
	return fromRoundness(degree, c.LowBits(c.Symbol(inMagnitude+clues.source, bucket+offset)-offset, place))
}

func (c *Coder) chooseAmount(i rowID, clues amountClues, in entropy.Context) {
	r, best, amount, h := &c.rows[i], &c.best, uint64(c.entries[i-1].Amount), &c.model.Habits
	*best = entropy.Choice{In: in, Price: entropy.TooDear}
	slot := &c.search.amounts[recent(amount)]
	last := *slot
	if *slot = i; amount == clues.ofPair && amount != 0 {
		best.Way = amountOfPair
		return
	}
	if last != 0 && c.rows[last].amount == amount {
		for at, walked := r.last[payeeSide], uint64(0); at != 0 && walked < maxWalk; at, walked = c.rows[at].last[payeeSide], walked+1 {
			if c.rows[at].amount == amount {
				c.OfferNumber(best, amountRecent, inRecentAmount, walked)
				break
			}
		}
		c.OfferNumber(best, amountOfRow, inAmountDistance, distance(i, last))
	}
	if best.Price < 4*entropy.Bit {
		return
	}
	if amount <= math.MaxUint32 {
		in, prices := c.pricesOf(r)
		if place := slices.Index(prices, uint32(amount)); place >= 0 {
			c.OfferNumber(best, amountPrice, in, uint64(place))
		}
		if place := h.amountPlaces.Find(amount); place != 0 {
			c.OfferNumber(best, amountCommon, inCommonAmount, uint64(place-1))
		}
	}
	difference := int64(amount - clues.like)
	if unit := int64(c.unitOf(r)); unit != 0 && difference%unit == 0 {
		c.OfferNumber(best, amountMultiple, inMultiple, entropy.Zigzag(difference/unit))
	}
	if entropy.Zigzag(difference) < clues.like/8 {
		c.OfferNumber(best, amountDifference, inDifference, entropy.Zigzag(difference))
	}
	degree, place := roundness(amount)
	bucket, low := entropy.BucketOf(place)
	c.Offer(best, amountSpelled, amount, c.PriceOfSymbol(clues.roundnessContext(), byte(degree))+
		c.PriceOfSymbol(inMagnitude+clues.source, bucket+entropy.Buckets-clues.likelyBucket(degree))+entropy.Price(low)*entropy.Bit)
}
