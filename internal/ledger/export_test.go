package ledger

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/ledger/history"
	"meridian.example/meridian/internal/ledger/order"
	"meridian.example/meridian/internal/ledger/part"
)

// AddPart lists one more part in every ledger of this package's tests.
func AddPart(k part.Kind) { parts = append(parts, k) }

// Rewind is rewind after the command at index, with its caller's duties: it
// forgets the watermarks of the streams that it cuts, and any fork.
func (l *Ledger) Rewind(index uint64, keep []entry.Number) error {
	if err := l.endStep(); err != nil {
		return err
	}
	if err := l.recoverer.rewind(rewindTo{Keep: keep, Latest: history.Endless}); err != nil {
		return err
	}
	l.recovery.Fork, l.recovery.Suspects, l.order.Heard = "", 0, append([]order.Heard(nil), l.order.Heard...)
	for s := range entry.Outpost(l.outposts) {
		if keep[s] != closing.Uncut {
			l.order.Heard[s] = order.Heard{Usable: l.streams.view.LastStamp(s)}
		}
	}
	l.publish(index)
	return nil
}

// Load gives a new ledger the streams, whole, and makes them final up to a position.
func (l *Ledger) Load(streams [][]entry.Entry, position entry.Position) error {
	for s := range entry.Outpost(l.outposts) {
		entries := streams[s][l.streams.view.Count(s):]
		l.streams.store.Append(s, entries)
		for i := range entries {
			if l.accounts.Pend(&entries[i]); s == l.home {
				l.own.book(&entries[i])
			} else if entries[i].Kind == entry.Open {
				l.accounts.Open(&entries[i])
			}
		}
	}
	l.streams.view = l.streams.store.View()
	final, err := l.streams.finalizer.Advance(l.streams.view, history.Endless, int(position-l.streams.tip.Position), 0)
	l.settle(final)
	l.publish(0)
	return err
}

// Deposited is all that the outpost has brought into the ledger.
func (l *Ledger) Deposited() entry.Amount { return l.accounts.Deposited }

// ComeBack gives the ledger entries of its own stream, as peers do after a restore.
func (l *Ledger) ComeBack(s Step) error {
	if err := l.install(); err != nil {
		return err
	}
	s.Limit = 1 << 20
	in := l.ingester.ingest(&s, l.order.Heard)
	l.step.Store(&step{
		ingest: func() ingestResult { return in },
		final:  func() finality { return finality{Step: history.Step{Tip: l.streams.tip}} },
	})
	defer l.step.Store(nil)
	return l.install()
}

// Restored notes a restore that has ended, and the closings that are decided.
func (l *Ledger) Restored(r Restoration, lineage closing.Lineage) {
	l.recovery.Restorations, l.recovery.Lineage = append(l.recovery.Restorations, r), lineage
}

// BeginRead takes the moment of a read about an account. The result ends that read, with one entry as its page.
func (l *Ledger) BeginRead(id entry.Account, s entry.Outpost, n entry.Number) func() (Row, error) {
	_, at, err := l.about(id)
	return func() (Row, error) {
		if err != nil {
			return Row{}, err
		}
		found, err := l.paymentAt(at, s, n)
		return found.Row, err
	}
}
