// Package booking keeps the days that an outpost has closed (R30).
//
// A close is entries of the outpost's own stream, which say how far each stream is booked. So the days follow from that stream
// alone: the caller must Note each such entry, and Cut those that a restore takes out. A day books the entries between the
// last close before it that stands and its own. The closes that stand never book less than their predecessors.
package booking

import (
	"cmp"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/ledger/part"
)

// Part is the days' part of the ledger.
var Part = part.Define[State, struct{}]("days")

// State has the own stream's entries of the kind DayClose.
type State struct{ part.List[Line] }

// Line is one of them.
type Line struct {
	Number entry.Number
	At     entry.Time
	entry.Booking
}

// Note follows the own stream's entry n, which is of that kind.
func (s *State) Note(n entry.Number, e *entry.Entry) error {
	b, err := entry.ParseBooking(e.Memo)
	if err == nil {
		s.Add(Line{n, e.AcceptedAt, b})
	}
	return err
}

// Cut forgets the entries after kept.
func (s *State) Cut(kept entry.Number) { s.Drop(func(l Line) bool { return l.Number > kept }) }

// Days is an outpost's closes at one moment. It needs no lock.
type Days struct {
	lines    []Line
	home     entry.Outpost
	closings closing.Closings
}

// At gives the closes as they stand after some restores.
func (s *State) At(home entry.Outpost, closings closing.Closings) Days {
	return Days{s.Items(), home, closings}
}

// Close is one day's close. The zero Close is day 0, which books nothing.
type Close struct {
	Day uint64
	// ID and At are those of its last entry.
	ID entry.ID
	At entry.Time
	// Superseded says that a restore has lost entries that it books.
	Superseded bool
	// Books has a booking for each stream that had entries, in order of stream.
	Books []entry.Booking
}

// Of gives the close's booking of a stream, which is zero if it books none of it.
func (c *Close) Of(s entry.Outpost) entry.Booking {
	if i := slices.IndexFunc(c.Books, func(b entry.Booking) bool { return b.UpTo.Stream == s }); i >= 0 {
		return c.Books[i]
	}
	return entry.Booking{}
}

// Counts says how many entries of each of so many streams are booked. Those must include all that it books.
func (c *Close) Counts(streams int) []entry.Number {
	counts := make([]entry.Number, streams)
	for _, b := range c.Books {
		counts[b.UpTo.Stream] = b.UpTo.Number
	}
	return counts
}

// UpTo gives the close of a day, or else the last before it.
func (d Days) UpTo(day uint64) (c Close) {
	end, _ := slices.BinarySearchFunc(d.lines, day, func(l Line, day uint64) int { return cmp.Or(cmp.Compare(l.Day, day), -1) })
	for end > 0 && d.lines[end-1].UpTo.Stream != d.home { // a restore has cut that close short
		end--
	}
	if end == 0 {
		return c
	}
	last := d.lines[end-1]
	c = Close{Day: last.Day, ID: d.closings.Name(d.home, last.Number), At: last.At}
	// The close books the own stream up to just before its first entry, so an attempt that was cut short is not taken for part of it.
	for i := end - 1; i >= 0 && d.lines[i].Day == c.Day && d.lines[i].Number > last.UpTo.Number; i-- {
		b := d.lines[i].Booking
		c.Books, c.Superseded = append(c.Books, b), c.Superseded || d.closings.Name(b.UpTo.Stream, b.UpTo.Number) != b.UpTo
	}
	slices.SortFunc(c.Books, func(a, b entry.Booking) int { return cmp.Compare(a.UpTo.Stream, b.UpTo.Stream) })
	return c
}

// Last gives the newest close.
func (d Days) Last() Close { return d.UpTo(^uint64(0)) }

// Before gives the last close before a day that is not superseded. The day opens with its balances.
func (d Days) Before(day uint64) Close {
	c := d.UpTo(day - 1)
	for c.Superseded {
		c = d.UpTo(c.Day - 1)
	}
	return c
}

// InTransit is the money that an account has spent ahead of its entries, given the sum of those that are booked.
// A statement shows it as one line, so that no booked balance is negative.
func InTransit(booked entry.Amount) entry.Amount { return max(-booked, 0) }
