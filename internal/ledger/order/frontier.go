package order

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
)

// Usable gives each stream's usable watermark, at the outpost home.
func (s *State) Usable(home entry.Outpost) []entry.Stamp {
	usable := make([]entry.Stamp, len(s.Heard))
	for i, h := range s.Heard {
		usable[i] = h.Usable
	}
	usable[home] = s.Watermark
	return usable
}

// Frontier gives the lowest usable watermark, and whose it is. Entries at or below
// it are final. Every outpost counts, however long it has been silent (R3).
func Frontier(usable []entry.Stamp) (entry.Stamp, entry.Outpost) {
	lowest := slices.Min(usable)
	return lowest, entry.Outpost(slices.Index(usable, lowest))
}
