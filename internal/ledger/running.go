package ledger

import (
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
	if l.format.Get() >= Format4 {
		l.order.Running.Record(last, l.order.Reading, l.Genesis, !l.recovery.Unfit())
	}
}
