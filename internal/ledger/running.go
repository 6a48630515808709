package ledger

import (
	"time"

	"meridian.example/meridian/internal/base/entry"
)

// observe takes in a clock reading. Readers don't look at what it changes.
//
// A restore's jump from its backup's time is no leap, since the outpost ran for some of it. Its closing says how much: see closeOwn.
func (l *Ledger) observe(reading entry.Time, restores bool) {
	if l.format.get() >= Format4 && !restores && !l.recovery.recovering() {
		l.order.Running.Record(l.order.Reading, reading, l.genesis)
	}
	l.order.Observe(reading)
}

// Skipped is the sum of the clock's leaps.
func (s *Summary) Skipped() time.Duration { return s.running.Skipped() }

// Recent makes a search cover all that may have been accepted in a span of time before now.
func (qs *Queries) Recent(q *Search, now entry.Time, span time.Duration) {
	s := qs.Summary()
	if s.Reading > qs.genesis { // the clock may have made a leap that is not committed yet
		now = min(now, s.Reading)
	}
	q.Since = s.running.Back(now, span)
	q.undatedAreOld = q.Stream == qs.home && s.running.Dated != 0 && s.running.Dated < q.Since
}
