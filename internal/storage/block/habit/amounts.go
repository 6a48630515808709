package habit

import (
	"math"
	"slices"

	"meridian.example/meridian/internal/storage/block/entropy"
)

// The ways to code an amount.
const (
	amountOfPair     = iota // as the pair's last payment
	amountRecent            // a place among the payee's different amounts in the block, latest first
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
	unit         uint64
	prices       []uint32
	payee        *blockParty
}

var amountWayClasses = [...]entropy.Context{amountOfPair: 0, 1, 1, 1, 1, 2, 2, 2}

// amountContext finds the clues, and gives the context of the way.
func (c *Coder) amountContext(i rowID, clues *amountClues) entropy.Context {
	r, h := &c.rows[i], &c.model.Habits
	clues.payee = c.partyOf(r, payeeSide)
	habit := c.habitOf(r)
	pair, payee := h.pairs.At(habit), h.payees.At(clues.payee.habit)
	clues.prices, clues.ofPair, clues.source = h.pricesOf(payee), uint64(pair.amount), 0
	if clues.unit = uint64(pair.unit); pair.unit == 0 {
		clues.unit = uint64(payee.unit)
	}
	var in entropy.Context
	switch earlier := &c.rows[r.earlier]; {
	case r.earlier != 0:
		clues.ofPair, in = earlier.amount, amountWayClasses[earlier.amountWay]
		if r.earlier == i-1 {
			in += 3
		}
	case habit != 0:
		in = 6 + min(pair.steady(), 2)
	case clues.payee.lastAmount != 0:
		clues.like, clues.source = c.rows[clues.payee.lastAmount].amount, 1
		return inAmountWay + 9 + amountWayClasses[c.rows[clues.payee.lastAmount].amountWay]/2
	case clues.payee.habit != 0:
		clues.like, clues.source = uint64(payee.amount), 1
		return inAmountWay + 11
	default:
		clues.like, clues.source = 1<<14, 2
		return inAmountWay + 11
	}
	clues.like = clues.ofPair
	return inAmountWay + in
}

func (clues *amountClues) priceContext() entropy.Context {
	return inPrice + min(len(clues.prices)/16, 1)
}

func (clues *amountClues) roundnessContext() entropy.Context {
	switch {
	case clues.like%5 != 0 || clues.source == 2:
		return inRoundness
	case clues.like%100 != 0:
		return inRoundness + 1
	}
	return inRoundness + 2
}

// likelyBucket is about the bucket of the place that an amount would have, if it were like the clue.
func (clues *amountClues) likelyBucket(degree int) byte {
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
	var clues amountClues
	r := &c.rows[i]
	best := entropy.Choice{In: c.amountContext(i, &clues), Price: entropy.TooDear}
	if !c.Decoding {
		c.chooseAmount(i, &clues, &best)
	}
	switch r.amountWay = c.Symbol(best.In, best.Way); r.amountWay {
	case amountOfPair:
		r.amount = clues.ofPair
	case amountRecent:
		at := clues.payee.lastAmount
		for range c.Index(c.Number(inRecentAmount, best.Number), maxWalk) {
			at = c.rows[at].nextAmount
		}
		r.amount = c.rows[at].amount
	case amountPrice:
		r.amount = c.listedAmount(clues.priceContext(), clues.prices, best.Number)
	case amountCommon:
		r.amount = c.listedAmount(inCommonAmount, c.model.Habits.amounts, best.Number)
	case amountOfRow:
		r.amount = c.rows[c.rowBack(inAmountDistance, i, best.Number)].amount
	case amountMultiple:
		r.amount = clues.like + clues.unit*uint64(entropy.Unzigzag(c.Number(inMultiple, best.Number)))
	case amountDifference:
		r.amount = clues.like + uint64(entropy.Unzigzag(c.Number(inDifference, best.Number)))
	case amountSpelled:
		r.amount = c.spellAmount(&clues, best.Number)
	default:
		c.Failed, r.amountWay = true, 0
	}
	c.noteAmount(i, &clues)
}

func (c *Coder) listedAmount(in entropy.Context, amounts []uint32, place uint64) uint64 {
	if place = c.Number(in, place); place >= uint64(len(amounts)) {
		c.Failed = true
		return 0
	}
	return uint64(amounts[place])
}

func (c *Coder) spellAmount(clues *amountClues, amount uint64) uint64 {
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

// noteAmount puts row i at the front of its payee's amounts. It drops the same amount from the
// next few places, since a longer walk would cost more time than it saves bits.
func (c *Coder) noteAmount(i rowID, clues *amountClues) {
	r := &c.rows[i]
	r.nextAmount, clues.payee.lastAmount = clues.payee.lastAmount, i
	walk := 2
	if r.amountWay == amountRecent || r.amountWay == amountOfPair {
		walk = maxWalk
	}
	for link := &r.nextAmount; *link != 0 && walk > 0; walk-- {
		other := &c.rows[*link]
		if other.amount == r.amount {
			*link = other.nextAmount
			return
		}
		link = &other.nextAmount
	}
}

func (c *Coder) chooseAmount(i rowID, clues *amountClues, best *entropy.Choice) {
	amount, h := uint64(c.entries[i-1].Amount), &c.model.Habits
	slot := &c.search.amounts[recent(amount)]
	last := *slot
	if *slot = i; amount == clues.ofPair && amount != 0 {
		best.Way = amountOfPair
		return
	}
	if last != 0 && c.rows[last].amount == amount {
		for at, walked := clues.payee.lastAmount, uint64(0); at != 0 && walked < maxWalk; at, walked = c.rows[at].nextAmount, walked+1 {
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
		if place := slices.Index(clues.prices, uint32(amount)); place >= 0 {
			c.OfferNumber(best, amountPrice, clues.priceContext(), uint64(place))
		}
		if place := h.amountPlaces.Find(amount); place != 0 {
			c.OfferNumber(best, amountCommon, inCommonAmount, uint64(place-1))
		}
	}
	difference := int64(amount - clues.like)
	if unit := int64(clues.unit); unit != 0 && difference%unit == 0 {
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
