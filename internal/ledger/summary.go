package ledger

import (
	"meridian.example/meridian/internal/base/entry"
)

// Unpublished reports whether there are entries that the Summary doesn't show yet.
func (l *Ledger) Unpublished() bool { return l.own.unpublished.Load() }

func (l *Ledger) publish(index uint64) *Summary {
	st := l.recovery
	s := &Summary{
		Index: index, Format: l.format.get(), Reading: l.order.Reading, View: l.streams.view, Final: l.streams.tip.Point,
		Watermark: entry.Watermark{Count: l.streams.ownCount(), Time: l.order.Watermark},
		Usable:    l.order.Usable(l.home), Heard: l.order.Heard,
		Lead: l.order.CurrentLead(), Plans: l.order.Plans, Fork: st.Fork, ForkEnding: st.forkEnding(), Halted: st.Halted, LinkCursor: l.streams.linkCursor,
		Lineage: st.Lineage, V1Restores: st.V1Restores, Restorations: st.Restorations, Unclaimed: l.recoverer.unclaimed(),
		Answer: l.recoverer.answer(), Recovering: l.recovery.recovering(), CatchingUp: st.catchingUp(), Rank: l.recovery.rank(), serves: !l.recovery.unfit(),
	}
	s.Contacts, s.Refuted, s.CommonFormat = l.contacts, l.streams.refuted, l.streams.commonFormat
	s.Accounts, s.NameBytes, s.Advising = l.accounts.Len(), l.accounts.NameBytes(), l.adviser.summary()
	s.Owed, s.HeldAtPromise = l.accounts.Covered-l.accounts.Settled, st.HeldAtPromise
	s.Revoked, s.revokedAt = st.Revoked, st.RevokedAt
	s.running = l.order.Running
	s.Unreadable = l.streams.describeUnreadable(l.format.get())
	if l.order.Promise.Time > entry.Stamp(l.order.Reading) {
		s.Promise = l.order.Promise
	}
	for _, count := range st.Unchecked {
		s.Unchecked = append(s.Unchecked, count > 0)
	}
	if !s.Recovering {
		s.FinalThrough = max(l.reached, s.Final.Stamp-1, 0)
	}
	s.Frontier, s.HeldBackBy = st.frontier(l.order)
	l.own.unpublished.Store(false)
	l.summary.Store(s)
	return s
}

// publishSettings shows an operator's change at once. The rest of the Summary
// stays as it was, because it describes the step whose work may still be running.
func (l *Ledger) publishSettings(index uint64) {
	s := *l.Summary()
	s.Index, s.Lead, s.Plans, s.Contacts = index, l.order.CurrentLead(), l.order.Plans, l.contacts
	s.Revoked, s.revokedAt = l.recovery.Revoked, l.recovery.RevokedAt
	s.ControlReading = l.order.Reading
	l.summary.Store(&s)
}
