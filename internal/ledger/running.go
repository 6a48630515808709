package ledger

import (
	"time"

	"meridian.example/meridian/internal/base/entry"
)

// observe takes in a clock reading. Readers don't look at what it changes.
func (l *Ledger) observe(reading entry.Time) {
	last := l.order.Reading
	l.order.Observe(reading)
	l.recordRise(last)
}

// recordRise notes how far the reading has risen. A restore's jump is a leap like any other,
// since nothing tells for how much of it the outpost ran, or whether its backup's clock was behind. So is the time for which the restore waits.
func (l *Ledger) recordRise(last entry.Time) {
	if l.format.get() >= Format4 {
		l.order.Running.Record(last, l.order.Reading, l.genesis, !l.recovery.unfit())
	}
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
