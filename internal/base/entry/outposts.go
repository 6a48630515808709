package entry

import (
	"iter"
	"math/bits"
	"slices"
)

// Outposts is a set of outposts.
type Outposts uint64

// FirstOutposts has the slots below n.
func FirstOutposts(n int) Outposts { return 1<<n - 1 }

// Has reports whether o is in the set.
func (s Outposts) Has(o Outpost) bool { return s&(1<<o) != 0 }

// All yields the outposts in order.
func (s Outposts) All() iter.Seq[Outpost] {
	return func(yield func(Outpost) bool) {
		for rest := uint64(s); rest != 0 && yield(Outpost(bits.TrailingZeros64(rest))); {
			rest &= rest - 1
		}
	}
}

// Fit gives a list that has a value for each outpost, for a roster of n. It cuts the list, or adds zero values to a copy. Nil stays nil.
func Fit[S ~[]E, E any](list S, n int) S {
	if list == nil || len(list) >= n {
		return list[:min(len(list), n)]
	}
	return append(slices.Clip(list), make(S, n-len(list))...)
}
