package link

import (
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/spans"
	"meridian.example/meridian/internal/link/pace"
	"meridian.example/meridian/internal/storage/block"
)

// When new entries don't all fit beside a backlog, neither may starve. The live lane then takes them in turns, for a
// third of the link, and passes the rest over to the backlog. Each turn leaves a gap at the far end, so turns are long (journal/bugs/K49.md).

// turnShare is the part of what a link delivers that the turns' entries get. With framing and parity it makes a third.
const turnShare = 0.31

// turns is which new entries an overloaded link carries at once.
type turns struct {
	// paidAt is when the lane's share will have paid for all that it has taken. No turn begins before nextTurn.
	paidAt, nextTurn time.Duration
	// unreported is the bytes taken since a report came at reportedAt.
	unreported int64
	reportedAt time.Duration
	passedOver [entry.MaxOutposts]spans.Set
}

// admits reports whether a new piece of some bytes goes ahead of the backlog.
func (s *liveLane) admits(p block.Piece, bytes int, now time.Duration) bool {
	if !s.overloaded {
		return true
	}
	if heard := s.announcer.arrived[s.link.To]; heard != s.reportedAt {
		s.unreported, s.reportedAt = 0, heard
	}
	if now < s.nextTurn || s.unreported+s.behindGaps > s.Options.AheadBytes {
		s.passedOver[p.Stream] = s.passedOver[p.Stream].With(p.Range())
		return false
	}
	rate := turnShare * s.paced.Rate() * (1 - s.loss().Clamp().Rate)
	period := min(s.timing.flood, pace.Transmission(int(s.liveShare.Limit()/2), rate)) // a turn must fit the queue
	s.unreported += int64(bytes)
	if s.paidAt = max(s.paidAt, now-period-s.timing.report) + pace.Transmission(bytes, rate); s.paidAt > now {
		s.nextTurn = s.paidAt + period
	}
	return true
}

// carriedAfter is the entries of a stream, after some number, that should go ahead of the backlog. It forgets those before.
// Once an overload is over there is room for what it passed over, which may have been only a burst.
func (s *liveLane) carriedAfter(stream entry.Outpost, n entry.Number) spans.Set {
	carried := s.source.flooded[stream].After(n)
	if s.passedOver[stream] = s.passedOver[stream].After(n); s.overloaded {
		return carried.Minus(s.passedOver[stream])
	}
	return carried
}

// behindGaps is how many entries the report's outpost holds but can't yet put in order. A nil report shows none.
func (r *report) behindGaps() (entries uint64) {
	if r == nil {
		return 0
	}
	for _, held := range r.held {
		entries += uint64(held.Size() - held.Prefix())
	}
	return entries - min(r.tally.unlisted, entries)
}
