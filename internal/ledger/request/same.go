package request

import (
	"bytes"
	"slices"

	"github.com/zeebo/xxh3"
)

// Sum is a hash for finding proposals that may be the Same. It reports false if Prepare found an invalid row,
// since such a row is not encoded. Call it before the proposal is applied.
func (p *Proposal) Sum() (uint64, bool) {
	return xxh3.Hash(p.encoded), !slices.ContainsFunc(p.Receipt.Answers, func(a Answer) bool { return a.Outcome != 0 })
}

// Same reports whether two proposals that have a Sum are one token's requests for the same batch.
func (p *Proposal) Same(other *Proposal) bool {
	return bytes.Equal(p.encoded, other.encoded) && bytes.Equal(p.act, other.act) && slices.Equal(p.allowed, other.allowed) && p.NotAfter == other.NotAfter
}

// Replay gives the receipt that the same batch would get if it were applied again, apart from how far the history has
// come. It reports false if only the ledger can tell: an invalid row may be valid by then, and so may a row of a refused atomic batch.
func (r Receipt) Replay() (Receipt, bool) {
	if r.Batch.Outcome == Refused || r.Batch.Outcome == Invalid || slices.ContainsFunc(r.Answers, func(a Answer) bool { return a.Outcome == Invalid }) {
		return Receipt{}, false
	}
	r.Answers, r.Batch.Replayed = slices.Clone(r.Answers), r.Batch.Outcome == Accepted
	for i := range r.Answers {
		r.Answers[i].Replayed = true
	}
	return r, true
}
