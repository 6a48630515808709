package closing

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
)

// Name gives the id of the entry that has, or will have, a stream's number n.
func (l Closings) Name(stream entry.Outpost, n entry.Number) entry.ID {
	return entry.ID{Stream: stream, Number: n, Incarnation: l.Incarnation(stream, n)}
}

// Lost reports whether an id lies beyond the cut that ended its incarnation.
// An id of an incarnation that l doesn't know yet is not lost.
func (l Closings) Lost(id entry.ID) bool {
	if l.Name(id.Stream, id.Number) == id {
		return false
	}
	return id.Incarnation == 0 || slices.ContainsFunc(l, func(c Closing) bool {
		cut, ok := c.Cut(id.Stream)
		return ok && cut.Opens == id.Incarnation && cut.Count < id.Number
	})
}

// FirstIDs gives the first id of each incarnation that l opens, oldest first.
func (l Closings) FirstIDs() (firsts []entry.ID) {
	for _, c := range l {
		for _, cut := range c.Cuts {
			firsts = append(firsts, entry.ID{Stream: cut.Stream, Number: cut.Count + 1, Incarnation: cut.Opens})
		}
	}
	return firsts
}

// FromFirstIDs gives closings that name entries as the ones with those FirstIDs do.
// It is for clients, and is good for nothing else.
func FromFirstIDs(firsts []entry.ID) (l Closings) {
	for _, id := range firsts {
		l = append(l, Closing{Cuts: []Cut{{Stream: id.Stream, Count: id.Number - 1, Opens: id.Incarnation}}})
	}
	return l
}

// MayBeRemade reports whether a lost id may have been that of an entry which a later incarnation made again from a tail.
func (l Closings) MayBeRemade(id entry.ID) bool {
	ended, covers := id.Incarnation == 0, entry.Number(0)
	for i := range l {
		cut, ok := l[i].Cut(id.Stream)
		if ok && ended && cut.Remade != 0 && cut.Count < id.Number && id.Number <= cut.Count+cut.Remade+covers {
			return true
		}
		if ok && cut.Opens == id.Incarnation { // its covers moved the tail's numbers on
			ended, covers = true, cut.Covers
		}
	}
	return false
}
