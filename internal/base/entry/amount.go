package entry

import (
	"math"
	"math/big"
	"math/bits"
)

// Amount is money in minor units.
type Amount int64

// MaxAmount caps all that one outpost ever deposits, openings included, so
// that the money of MaxOutposts outposts fits in an Amount.
const MaxAmount Amount = math.MaxInt64 / MaxOutposts

// Total is a sum of non-negative amounts. The same money can move any number
// of times, so turnover needs more than 64 bits even though balances don't.
type Total struct{ Hi, Lo uint64 }

// Add adds a.
func (t *Total) Add(a Amount) {
	var carry uint64
	t.Lo, carry = bits.Add64(t.Lo, uint64(a), 0)
	t.Hi += carry
}

// Sub takes away an amount that was added earlier.
func (t *Total) Sub(a Amount) {
	var borrow uint64
	t.Lo, borrow = bits.Sub64(t.Lo, uint64(a), 0)
	t.Hi -= borrow
}

// Plus is the sum of t and u.
func (t Total) Plus(u Total) Total {
	lo, carry := bits.Add64(t.Lo, u.Lo, 0)
	return Total{Hi: t.Hi + u.Hi + carry, Lo: lo}
}

// Minus is t less a sum that it includes.
func (t Total) Minus(part Total) Total {
	lo, borrow := bits.Sub64(t.Lo, part.Lo, 0)
	return Total{Hi: t.Hi - part.Hi - borrow, Lo: lo}
}

// Less reports whether t is below u.
func (t Total) Less(u Total) bool { return t.Hi < u.Hi || t.Hi == u.Hi && t.Lo < u.Lo }

// Max is the greater of t and u.
func (t Total) Max(u Total) Total {
	if t.Less(u) {
		return u
	}
	return t
}

// Big converts t.
func (t Total) Big() *big.Int {
	n := new(big.Int).SetUint64(t.Hi)
	return n.Or(n.Lsh(n, 64), new(big.Int).SetUint64(t.Lo))
}

// String gives t in decimal minor units.
func (t Total) String() string { return t.Big().String() }
