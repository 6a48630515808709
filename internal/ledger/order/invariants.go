package order

import (
	"fmt"

	"meridian.example/meridian/internal/base/entry"
)

// Digests can't catch a bug that every replica shares. So a broken invariant stops the replica, before anyone has seen its effect.

// MustFollow requires that the stamp of a new entry is above all that the outpost has advertised or made final.
func (s *Stamps) MustFollow(next, final entry.Stamp) {
	if next <= s.Watermark || next <= s.Promise.Time || next <= final {
		panic(fmt.Sprintf("order: the stamp %d is not above the watermark %d, the promise %d and the final stamp %d", next, s.Watermark, s.Promise.Time, final))
	}
}

// MustExtend requires that a step has only added to the final history, and only up to the frontier.
func MustExtend(before, after, frontier entry.Stamp) {
	if after < before || after > max(before, frontier) {
		panic(fmt.Sprintf("order: the final history went from the stamp %d to %d, with the frontier at %d", before, after, frontier))
	}
}

func mustRise(waiting []entry.Watermark) {
	for i := 1; i < len(waiting); i++ {
		if a, b := waiting[i-1], waiting[i]; a.Count >= b.Count || a.Time >= b.Time {
			panic(fmt.Sprintf("order: the watermark %v waits before %v", a, b))
		}
	}
}
