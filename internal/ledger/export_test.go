package ledger

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/ledger/history"
)

// Rewind is rewind after the command at index, with its caller's duties: it
// forgets the watermarks of the streams that it cuts, and any fork.
func (l *Ledger) Rewind(index uint64, keep []entry.Number) error {
	if err := l.endStep(); err != nil {
		return err
	}
	if err := l.rewind(rewindTo{Keep: keep, Latest: history.Endless}); err != nil {
		return err
	}
	l.state.Fork, l.state.Suspects, l.state.Marks = "", 0, append([]marks(nil), l.state.Marks...)
	for s := range entry.Outpost(l.outposts) {
		if keep[s] != closing.Uncut {
			l.state.Marks[s] = marks{Usable: l.view.LastStamp(s)}
		}
	}
	l.publish(index)
	return nil
}

// Load gives a new ledger the streams, whole, and makes them final up to a position.
func (l *Ledger) Load(streams [][]entry.Entry, position entry.Position) error {
	for s := range entry.Outpost(l.outposts) {
		entries := streams[s][l.view.Count(s):]
		l.store.Append(s, entries)
		for i := range entries {
			if l.accounts.pend(&entries[i]); s == l.home {
				l.book(&entries[i])
			} else if entries[i].Kind == entry.Open {
				l.accounts.open(&entries[i])
			}
		}
	}
	l.view = l.store.View()
	final, err := l.finalizer.Advance(l.view, history.Endless, int(position-l.tip.Position))
	l.settle(final)
	l.publish(0)
	return err
}

// Deposited is all that the outpost has brought into the ledger.
func (l *Ledger) Deposited() entry.Amount { return l.state.Deposited }

// ComeBack gives the ledger entries of its own stream, as peers do after a restore.
func (l *Ledger) ComeBack(s Step) error {
	if err := l.install(); err != nil {
		return err
	}
	s.Limit = 1 << 20
	in := l.takeIn(&s, l.state.Marks)
	l.step.Store(&step{
		intake: func() intake { return in },
		final:  func() finality { return finality{Step: history.Step{Tip: l.tip}} },
	})
	defer l.step.Store(nil)
	return l.install()
}

// Restored notes a restore that has ended, and the closings that are decided.
func (l *Ledger) Restored(r Restoration, lineage closing.Lineage) {
	l.state.Restorations, l.state.Lineage = append(l.state.Restorations, r), lineage
}
