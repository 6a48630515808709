package ledger

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/intake"
)

// WithDoubt marks the reading of a command of batches or of a step as one that may be behind the true time, if
// inDoubt is set and the command's format can say so. It changes the command in place.
func WithDoubt(command []byte, inDoubt bool) []byte {
	if inDoubt && Format(command[0]) >= Format5 {
		command[1] |= formats.InDoubt
	}
	return command
}

// followOwnDoubt begins or ends the outpost's own span of doubt, by a command of batches or a step whose reading has been observed.
func (l *Ledger) followOwnDoubt(c *command) {
	spans := l.streams.Doubts
	// A reading that a later one has overtaken on its way to the log ends nothing.
	if spans.Lasts(l.Home) != c.inDoubt && c.format >= Format5 && (c.inDoubt || c.reading == l.order.Reading) {
		l.mu.Lock()
		defer l.mu.Unlock()
		if c.inDoubt {
			l.own.BeginDoubt()
		} else {
			spans.End(l.Home, l.order.Reading)
		}
	}
	l.own.InDoubt = spans.Lasts(l.Home)
}

// followHeardDoubts takes in the marks and the clock readings that a step has brought. It needs the lock.
func (l *Ledger) followHeardDoubts(in *intake.Result) {
	spans := l.streams.Doubts
	for _, run := range in.Held {
		if run.Flags&entry.FlagInDoubt != 0 || spans.Lasts(run.Stream) {
			spans.Follow(run.Stream, run.First, run.Entries)
		}
	}
	for _, span := range spans.Spans {
		if span.Until == 0 && span.Stream != l.Home {
			spans.Trust(span.Stream, in.Heard[span.Stream].Clock)
		}
	}
}
