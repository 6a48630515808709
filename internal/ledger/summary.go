package ledger

import (
	"meridian.example/meridian/internal/base/entry"
)

// Unpublished reports whether there are entries that the Summary doesn't show yet.
func (l *Ledger) Unpublished() bool { return l.own.Unpublished.Load() }

func (l *Ledger) publish(index uint64) *Summary {
	st := l.recovery
	s := &Summary{
		Index: index, Format: l.format.Get(), Reading: l.order.Reading, View: l.streams.View, Final: l.streams.Tip.Point,
		Watermark: entry.Watermark{Count: l.streams.OwnCount(), Time: l.order.Watermark},
		Usable:    l.order.Usable(l.Home), Heard: l.order.Heard, Room: l.order.Room,
		Lead: l.order.CurrentLead(), Plans: l.order.Plans, Fork: st.Fork, ForkEnding: st.ForkEnding(), Halted: st.Halted, LinkCursor: l.streams.LinkCursor,
		Closings: st.Closings, V1Restores: st.V1Restores, Restorations: st.Restorations, Stuck: l.own.Manager.Stuck(),
		Answer: l.restorer.Answer(), Recovering: l.recovery.Recovering(), CatchingUp: st.CatchingUp(), Rank: l.recovery.CurrentRank(), Fit: !l.recovery.Unfit(),
	}
	s.UnclaimedCount, s.Unclaimed = l.unclaimed.Advance(l.restorer)
	s.Contacts, s.Refuted, s.CommonFormat = l.contacts, l.streams.Refuted, l.streams.CommonFormat
	s.Accounts, s.Summary = l.accounts.Len(), l.adviser.Summary()
	s.HeldAtPromise, s.Excused, s.Unguarded = st.HeldAtPromise, st.Excused, l.keys.Unguarded()
	s.Revoked, s.Tallies, s.AwaitsRuling = st.Revoked, st.RevokedAt, st.AwaitsRuling()
	s.Remaking, s.Drops = st.Tail != nil, l.keys.Drops
	s.Keyless.Ranges, s.Keyless.Generation = l.keys.Keyless.Ranges, l.keys.Keyless.Generation
	s.Running, s.Doubts = l.order.Running, *l.streams.Doubts
	s.Credit, s.TermsBytes = *l.clearer.State, l.own.Holds.Bytes()+l.own.Manager.Bytes()
	s.Roster, s.Dropped = *l.Roster, len(l.keys.Drops) > 0
	s.Details = l.publishDetails()
	s.Unreadable = l.streams.DescribeUnreadable(l.format.Get())
	if l.order.Promise.Time > entry.Stamp(l.order.Reading) {
		s.Promise = l.order.Promise
	}
	for _, count := range st.Unchecked {
		s.Unchecked = append(s.Unchecked, count > 0)
	}
	if !s.Recovering {
		s.FinalThrough = max(l.reached, s.Final.Stamp-1, 0)
		s.Owed = l.clerk.Owed() // a copy may be older than a settlement, or than a leaver's last entry
	}
	s.Frontier, s.HeldBackBy = st.Frontier(l.order)
	l.own.Unpublished.Store(false)
	l.summary.Store(s)
	return s
}

// publishSettings shows an operator's change at once. The rest of the Summary
// stays as it was, because it describes the step whose work may still be running.
func (l *Ledger) publishSettings(index uint64) {
	s := *l.Summary()
	s.Index, s.Lead, s.Plans, s.Contacts = index, l.order.CurrentLead(), l.order.Plans, l.contacts
	s.Revoked, s.Tallies = l.recovery.Revoked, l.recovery.RevokedAt
	s.ControlReading, s.Credit = l.order.Reading, *l.clearer.State
	l.summary.Store(&s)
}
