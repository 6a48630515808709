// Package spans is sets of entry numbers, kept as ranges.
package spans

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
)

// Set is ranges in rising order that neither overlap nor touch. No operation
// changes a Set, so they may be shared.
type Set []entry.Range

// Of builds a set from any ranges. It takes the slice over.
func Of(ranges ...entry.Range) Set {
	slices.SortFunc(ranges, func(a, b entry.Range) int { return cmp.Compare(a.First, b.First) })
	set := ranges[:0]
	for _, r := range ranges {
		switch n := len(set); {
		case r.Last < r.First:
		case n > 0 && r.First <= set[n-1].Last+1:
			set[n-1].Last = max(set[n-1].Last, r.Last)
		default:
			set = append(set, r)
		}
	}
	return set
}

// Gather appends r to a list for Of. It lengthens the last range if r carries on from that, which saves sorting thousands.
func Gather(list []entry.Range, r entry.Range) []entry.Range {
	if n := len(list); n > 0 && list[n-1].Last+1 == r.First {
		list[n-1].Last = r.Last
		return list
	}
	return append(list, r)
}

// With is the union of s and any ranges.
func (s Set) With(ranges ...entry.Range) Set { return Of(slices.Concat(s, ranges)...) }

// Minus is s without t.
func (s Set) Minus(t Set) Set {
	var rest Set
	for _, r := range s {
		for len(t) > 0 && t[0].Last < r.First {
			t = t[1:]
		}
		for _, cut := range t {
			if cut.First > r.Last {
				break
			}
			if cut.First > r.First {
				rest = append(rest, entry.Range{First: r.First, Last: cut.First - 1})
			}
			r.First = cut.Last + 1
		}
		if r.First <= r.Last {
			rest = append(rest, r)
		}
	}
	return rest
}

// Within is the part of s that t has too.
func (s Set) Within(t Set) Set { return s.Minus(s.Minus(t)) }

// UpTo is s without the numbers above last.
func (s Set) UpTo(last entry.Number) Set { return s.Minus(Set{{First: last + 1, Last: math.MaxInt64}}) }

// After is s without the numbers up to last.
func (s Set) After(last entry.Number) Set { return s.Minus(Set{{Last: last}}) }

// Covers reports whether s has all of r.
func (s Set) Covers(r entry.Range) bool {
	i := sort.Search(len(s), func(i int) bool { return s[i].Last >= r.Last })
	return i < len(s) && s[i].First <= r.First
}

// Size is how many numbers s has.
func (s Set) Size() (n entry.Number) {
	for _, r := range s {
		n += r.Last - r.First + 1
	}
	return n
}

// Prefix is how many numbers s has from 1 without a gap.
func (s Set) Prefix() entry.Number {
	if len(s) == 0 || s[0].First > 1 {
		return 0
	}
	return s[0].Last
}

// CountIn is how many entries of a range the set has.
func (s Set) CountIn(r entry.Range) (count entry.Number) {
	for _, own := range s[sort.Search(len(s), func(i int) bool { return s[i].Last >= r.First }):] {
		if own.First > r.Last {
			break
		}
		count += min(own.Last, r.Last) - max(own.First, r.First) + 1
	}
	return count
}

// Coarsen fills the highest gaps of s until it has at most limit ranges.
func (s Set) Coarsen(limit int) Set {
	if len(s) <= limit {
		return s
	}
	coarse := slices.Clone(s[:limit])
	coarse[limit-1].Last = s[len(s)-1].Last
	return coarse
}

// Append appends the number of ranges, then each one's gap and length.
func (s Set) Append(dst []byte) []byte {
	dst = wire.Uint(dst, len(s))
	next := entry.Number(1)
	for _, r := range s {
		dst = wire.Uint(wire.Uint(dst, r.First-next), r.Last-r.First)
		next = r.Last + 2
	}
	return dst
}

// Read reads what Append wrote.
func Read(r *wire.Reader) Set {
	const limit = math.MaxInt64 / 4 // so that no sum below can overflow
	var s Set
	next := entry.Number(1)
	for range r.Count() {
		first := next + entry.Number(r.Below(limit))
		last := first + entry.Number(r.Below(limit))
		if last >= limit {
			r.Fail()
			return nil
		}
		s, next = append(s, entry.Range{First: first, Last: last}), last+2
	}
	return s
}
