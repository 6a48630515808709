package block

import (
	"math"
	"slices"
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

var amountWayClasses = [...]context{amountOfPair: 0, 1, 1, 1, 1, 2, 2, 2}

// amountContext finds the clues, and gives the context of the way.
func (c *habitCoder) amountContext(i rowID, clues *amountClues) context {
	r, h := &c.rows[i], &c.model.habits
	clues.payee = c.partyOf(r, payeeSide)
	habit := c.habitOf(r)
	pair, payee := h.pairs.at(habit), h.payees.at(clues.payee.habit)
	clues.prices, clues.ofPair, clues.source = h.pricesOf(payee), uint64(pair.amount), 0
	if clues.unit = uint64(pair.unit); pair.unit == 0 {
		clues.unit = uint64(payee.unit)
	}
	var in context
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

func (clues *amountClues) priceContext() context { return inPrice + min(len(clues.prices)/16, 1) }

func (clues *amountClues) roundnessContext() context {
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
	return byte((max(log2(clues.like|1)-roundSteps[degree], 0) + 64) / 128)
}

// roundSteps are the logarithms of the mean distance between amounts of each roundness.
var roundSteps = func() (steps [len(roundUnits)]int64) {
	for degree := range steps {
		steps[degree] = log2(fromRoundness(degree, 1<<20)) - 20<<8
	}
	return steps
}()

func (c *habitCoder) codeAmounts() {
	var clues amountClues
	for i := rowID(1); int(i) < len(c.rows); i++ {
		r := &c.rows[i]
		best := choice{in: c.amountContext(i, &clues), price: tooDear}
		if !c.decoding {
			c.chooseAmount(i, &clues, &best)
		}
		switch r.amountWay = c.symbol(best.in, best.way); r.amountWay {
		case amountOfPair:
			r.amount = clues.ofPair
		case amountRecent:
			at := clues.payee.lastAmount
			for range c.index(c.number(inRecentAmount, best.number), maxWalk) {
				at = c.rows[at].nextAmount
			}
			r.amount = c.rows[at].amount
		case amountPrice:
			r.amount = c.listedAmount(clues.priceContext(), clues.prices, best.number)
		case amountCommon:
			r.amount = c.listedAmount(inCommonAmount, c.model.habits.amounts, best.number)
		case amountOfRow:
			r.amount = c.rows[c.rowBack(inAmountDistance, i, best.number)].amount
		case amountMultiple:
			r.amount = clues.like + clues.unit*uint64(unzigzag(c.number(inMultiple, best.number)))
		case amountDifference:
			r.amount = clues.like + uint64(unzigzag(c.number(inDifference, best.number)))
		case amountSpelled:
			r.amount = c.spellAmount(&clues, best.number)
		default:
			c.failed, r.amountWay = true, 0
		}
		c.noteAmount(i, &clues)
	}
}

func (c *habitCoder) listedAmount(in context, amounts []uint32, place uint64) uint64 {
	if place = c.number(in, place); place >= uint64(len(amounts)) {
		c.failed = true
		return 0
	}
	return uint64(amounts[place])
}

func (c *habitCoder) spellAmount(clues *amountClues, amount uint64) uint64 {
	var degree int
	var place uint64
	if !c.decoding {
		degree, place = roundness(amount)
	}
	degree = c.index(uint64(c.symbol(clues.roundnessContext(), byte(degree))), len(roundUnits))
	bucket, _ := bucketOf(place)
	offset := buckets - clues.likelyBucket(degree)
	return fromRoundness(degree, c.lowBits(c.symbol(inMagnitude+clues.source, bucket+offset)-offset, place))
}

// noteAmount puts row i at the front of its payee's amounts. It drops the same amount from the
// next few places, since a longer walk would cost more time than it saves bits.
func (c *habitCoder) noteAmount(i rowID, clues *amountClues) {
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

func (c *habitCoder) chooseAmount(i rowID, clues *amountClues, best *choice) {
	amount, h := uint64(c.entries[i-1].Amount), &c.model.habits
	slot := &c.search.amounts[recent(amount)]
	last := *slot
	if *slot = i; amount == clues.ofPair && amount != 0 {
		best.way = amountOfPair
		return
	}
	if last != 0 && c.rows[last].amount == amount {
		for at, walked := clues.payee.lastAmount, uint64(0); at != 0 && walked < maxWalk; at, walked = c.rows[at].nextAmount, walked+1 {
			if c.rows[at].amount == amount {
				c.offerNumber(best, amountRecent, inRecentAmount, walked)
				break
			}
		}
		c.offerNumber(best, amountOfRow, inAmountDistance, distance(i, last))
	}
	if best.price < 4*bit {
		return
	}
	if amount <= math.MaxUint32 {
		if place := slices.Index(clues.prices, uint32(amount)); place >= 0 {
			c.offerNumber(best, amountPrice, clues.priceContext(), uint64(place))
		}
		if place := h.amountPlaces.find(amount); place != 0 {
			c.offerNumber(best, amountCommon, inCommonAmount, uint64(place-1))
		}
	}
	difference := int64(amount - clues.like)
	if unit := int64(clues.unit); unit != 0 && difference%unit == 0 {
		c.offerNumber(best, amountMultiple, inMultiple, zigzag(difference/unit))
	}
	if zigzag(difference) < clues.like/8 {
		c.offerNumber(best, amountDifference, inDifference, zigzag(difference))
	}
	degree, place := roundness(amount)
	bucket, low := bucketOf(place)
	c.offer(best, amountSpelled, amount, c.priceOfSymbol(clues.roundnessContext(), byte(degree))+
		c.priceOfSymbol(inMagnitude+clues.source, bucket+buckets-clues.likelyBucket(degree))+price(low)*bit)
}
