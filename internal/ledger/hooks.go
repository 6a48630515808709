package ledger

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/ledger/history"
	"meridian.example/meridian/internal/ledger/order"
	"meridian.example/meridian/internal/ledger/restoring"
)

// Hooks change a ledger with no command, which breaks R13. They are only for tests, and
// are not in a test file because the tests of the packages below this one need them too.
type Hooks struct{ l *Ledger }

// Hooks gives the ledger's hooks for tests.
func (l *Ledger) Hooks() Hooks { return Hooks{l} }

// Reading is the clock as of the last command, which may be later than the summary's.
func (h Hooks) Reading() entry.Time { return h.l.order.Reading }

// AddInMemory changes an account's available balance, as bad memory would.
func (h Hooks) AddInMemory(id entry.Account, amount entry.Amount) {
	h.l.mu.Lock()
	defer h.l.mu.Unlock()
	h.l.accounts.Known(id).Available += amount
}

// Rewind is rewind after the command at index, with its caller's duties: it
// forgets the watermarks of the streams that it cuts, and any fork.
func (h Hooks) Rewind(index uint64, keep []entry.Number) error {
	l := h.l
	if err := l.endStep(); err != nil {
		return err
	}
	if err := l.restorer.Rewind(restoring.RewindTo{Keep: keep, Latest: history.Endless}); err != nil {
		return err
	}
	l.recovery.Fork, l.recovery.Suspects, l.order.Heard = "", 0, append([]order.Heard(nil), l.order.Heard...)
	for s := range entry.Outpost(l.Outposts) {
		if keep[s] != closing.Uncut {
			l.order.Heard[s] = order.Heard{Usable: l.streams.View.LastStamp(s)}
		}
	}
	l.publish(index)
	return nil
}

// Load gives a new ledger the streams, whole, and makes them final up to a position.
func (h Hooks) Load(streams [][]entry.Entry, position entry.Position) error {
	l := h.l
	for s := range entry.Outpost(l.Outposts) {
		held := l.streams.View.Count(s)
		entries := streams[s][held:]
		l.streams.Store.Append(s, entries)
		for i := range entries {
			if l.accounts.Pend(&entries[i]); s == l.Home {
				l.own.Book(held+entry.Number(i+1), &entries[i])
			} else if entries[i].Kind == entry.Open {
				l.accounts.Open(&entries[i])
			}
		}
	}
	l.streams.View = l.streams.Store.View()
	final, err := l.streams.Finalizer.Advance(l.streams.View, history.Endless, int(position-l.streams.Tip.Position), 0)
	l.settle(final)
	l.publish(0)
	return err
}

// Deposited is all that the outpost has brought into the ledger.
func (h Hooks) Deposited() entry.Amount { return h.l.accounts.Deposited }

// ComeBack gives the ledger entries of its own stream, as peers do after a restore.
func (h Hooks) ComeBack(s Step) error {
	l := h.l
	if err := l.install(); err != nil {
		return err
	}
	s.Limit = 1 << 20
	in := l.ingester.Ingest(&s, l.order.Heard)
	l.step.Store(&step{
		ingest: func() arrival { return arrival{Result: in, prepared: l.accounts.PreparePending(in.Moves)} },
		final:  func() finality { return finality{Step: history.Step{Tip: l.streams.Tip}} },
	})
	defer l.step.Store(nil)
	defer l.accounts.Complete()
	return l.install()
}

// Restored notes a restore that has ended, and the closings that are decided.
func (h Hooks) Restored(r Restoration, closings closing.Closings) {
	h.l.mu.Lock()
	defer h.l.mu.Unlock()
	h.l.recovery.Restorations, h.l.recovery.Closings = append(h.l.recovery.Restorations, r), closings
}
