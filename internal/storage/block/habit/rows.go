package habit

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/block/entropy"
	"meridian.example/meridian/internal/storage/block/lookup"
)

// maxRows is the size of a whole block.
const maxRows = entropy.MaxColumn

// rowID names a row of the block.
type rowID = uint16

// row is what is known of an entry so far.
type row struct {
	accounts [2]entry.Account
	amount   uint64
	memoEnd  int32
	habit    uint32      // its pair's place in the model, if this or an earlier row was named by that
	payee    uint16      // its payee's place in the model, or 0
	rank     lookup.Rank // its payer's, if this or an earlier row was named by that

	earlier rowID    // the last row of the same pair
	last    [2]rowID // the last row of the same payer, and of the same payee
	memos   [2]rowID // the last of each of those that has a memo, which may be this one

	pairWay, amountWay, memoWay byte
}

func (r *row) key() uint64 { return pairKey(r.accounts[payerSide], r.accounts[payeeSide]) }

// links has the last row whose pair, payer or payee has each hash. A collision loses a link, which
// costs a few bits, where probing would cost mispredicted branches. Nothing clears it between runs,
// since a slot counts only if it names an earlier row that matches, and such a row has set the slot.
type links struct {
	pairs    [1 << linkBits]rowID
	accounts [2][1 << linkBits]rowID
}

const linkBits = 14

func linkSlot(key uint64) uint64 { return key * 0x9E3779B97F4A7C15 >> (64 - linkBits) }

// lastOfPair finds the last row before i that has a pair, or gives 0.
func (c *Coder) lastOfPair(i rowID, key uint64) rowID {
	last := c.links.pairs[linkSlot(key)]
	if last >= i {
		last = 0
	}
	if c.rows[last].key() != key {
		last = 0
	}
	return last
}

// lastOf is lastOfPair for one side's account.
func (c *Coder) lastOf(i rowID, side int, a entry.Account) rowID {
	last := c.links.accounts[side][linkSlot(uint64(a))]
	if last >= i {
		last = 0
	}
	if c.rows[last].accounts[side] != a {
		last = 0
	}
	return last
}

// rowBack codes how far before row i an earlier row is.
func (c *Coder) rowBack(in entropy.Context, i rowID, distance uint64) rowID {
	return i - 1 - rowID(c.Index(c.Number(in, distance), int(i)))
}

func distance(i, earlier rowID) uint64 { return uint64(i - earlier - 1) }

// maxWalk bounds how far back among an account's rows a way can reach.
const maxWalk = 16

// walk codes how many rows of one side's account lie between its last and the one that it gives.
func (c *Coder) walk(in entropy.Context, side int, last rowID, between uint64) *row {
	for range c.Index(c.Number(in, between), maxWalk) {
		last = c.rows[last].last[side]
	}
	return &c.rows[last]
}
