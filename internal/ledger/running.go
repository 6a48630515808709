package ledger

import (
	"meridian.example/meridian/internal/base/entry"
)

// observeCommand is observe for a caller without the lock. Few commands move the reading, so the rest don't wait for readers.
func (l *Ledger) observeCommand(reading entry.Time) {
	if reading > l.order.Reading {
		l.mu.Lock()
		defer l.mu.Unlock()
	}
	l.observe(reading)
}

// observe takes in a clock reading. It needs the lock if that is a later one.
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
