package link

import (
	"slices"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/link/spans"
)

// A stripe is the quickest way to send a few entries, but is worth nothing unless it arrives whole. So entries get
// stripes only for a little under a round trip. After that they are overdue, and go as groups however few they are. On a
// long link that includes all that a report shows to be lost, which a second stripe could lose for another round trip.

// agesPerRoundTrip is how finely the age of entries is known.
const agesPerRoundTrip = 8

// ages is what the outpost held at moments over most of the last round trip, oldest first and by stream. What a process
// finds at its start is overdue at once, so that restarts can't keep it young.
type ages struct {
	held [][]spans.Set
	next time.Duration
}

func (s *sender) noteHeld(now time.Duration) {
	if h := &s.ages; now >= h.next {
		h.held, h.next = append(h.held[len(h.held)/(agesPerRoundTrip-1):], s.held), now+s.roundTrip()/agesPerRoundTrip
	}
}

// overdueRuns is the runs of some entries that begin with an overdue one. It takes the set over.
func (s *sender) overdueRuns(stream entry.Outpost, entries spans.Set) spans.Set {
	overdue := s.ages.held[0][stream]
	if s.batch != nil && s.starved() { // a stripe would be likely to fail, and take twice the bytes
		overdue = s.batch[stream]
	}
	return slices.DeleteFunc(entries, func(r entry.Range) bool { return !overdue.Covers(entry.Range{First: r.First, Last: r.First}) })
}
