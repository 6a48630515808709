package advice

import (
	"cmp"
	"slices"

	"meridian.example/meridian/internal/base/entry"
)

// Coverage says up to which stamp each account number has been advised, whatever chunks were lost,
// repeated or cut differently. It is never changed, and its fields are part of the stored format.
type Coverage []Span

// Span is the account numbers above After, up to the next span's. Those before the first span have the stamp 0.
type Span struct {
	After   uint32
	Through entry.Stamp
}

// With adds a chunk, for those of its accounts that have its base: by earlier chunks, or because all up to the stamp final is final.
func (cv Coverage) With(c Chunk, final entry.Stamp) (merged Coverage) {
	edges := []uint32{c.After, c.UpTo}
	for _, s := range cv {
		edges = append(edges, s.After)
	}
	slices.Sort(edges)
	for _, after := range edges {
		through := cv.above(after)
		if c.After <= after && after < c.UpTo && max(through, final) >= c.Base {
			through = max(through, c.Through)
		}
		if after < entry.MaxAccountNumber && through != merged.above(after) {
			merged = append(merged, Span{after, through})
		}
	}
	return merged
}

// above is the stamp of the account number after+1.
func (cv Coverage) above(after uint32) entry.Stamp {
	i, _ := slices.BinarySearchFunc(cv, after+1, func(s Span, n uint32) int { return cmp.Compare(s.After, n) })
	if i == 0 {
		return 0
	}
	return cv[i-1].Through
}

// Of is the stamp up to which one account has been advised, or 0.
func (cv Coverage) Of(id entry.Account) entry.Stamp { return cv.above(id.Number() - 1) }

// Through is the stamp up to which every account has been advised, or 0.
func (cv Coverage) Through() entry.Stamp {
	through := cv.above(0)
	for _, s := range cv {
		through = min(through, s.Through)
	}
	return through
}

// Passes reports whether any account has been advised beyond a stamp.
func (cv Coverage) Passes(stamp entry.Stamp) bool {
	return slices.ContainsFunc(cv, func(s Span) bool { return s.Through > stamp })
}
