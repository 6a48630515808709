package managing

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/money"
	"meridian.example/meridian/internal/ledger/request"
	"meridian.example/meridian/internal/ledger/roster"
	"meridian.example/meridian/internal/storage/streamstore"
)

// Manager gives those settings their effect.
type Manager struct {
	*State
	Home     entry.Outpost
	Accounts *money.Accounts
	// Standing says which outposts are leaving.
	Standing *roster.Standing
	// Common is the format that every outpost reads.
	Common *formats.Format
}

// Used reports whether Refuse can refuse anything.
func (m *Manager) Used() bool { return m.State.Used() || m.Standing.Leaving != 0 }

// Receives reports whether an account is neither closed, nor at another outpost that is leaving (R22).
func (m *Manager) Receives(id entry.Account) bool {
	return m.ClosedInto(id).None() && (id.None() || id.Home() == m.Home || !m.Standing.Leaving.Has(id.Home()))
}

// Heir is the account to which the payers of a closed one are sent. There is none if a restore has lost
// that account, and its number has been opened anew. No replicated state depends on the answer.
func (s *State) Heir(closed entry.Account, accounts *money.Accounts, held *streamstore.View, closings closing.Closings) (none entry.Account, _ error) {
	c := s.closed.Get(closed)
	if c.into.None() || closings.Current(c.into.Home()) == 0 || accounts.Known(c.into) == nil {
		return c.into, nil
	}
	before, err := held.CountAt(closed.Home(), c.stamp-1)
	if err != nil || closings.Reopened(c.into, accounts.Known(c.into).Opened, closed.Home(), before+1, c.stamp) {
		return none, err
	}
	return c.into, nil
}

// Refuse gives the reason, if any, why a closed account or a limit forbids a new entry. tried is what its payer pays earlier in the same atomic batch.
func (m *Manager) Refuse(e *entry.Entry, tried entry.Amount, now entry.Time) request.Reason {
	// A hold is a promise to its payee, so it can still end once its payer is closed. A freeze stops its capture, so that can still be set and lifted.
	closed := func(id entry.Account) bool { return !m.ClosedInto(id).None() }
	freezes := e.Kind == entry.Freeze || e.Kind == entry.Unfreeze && closed(e.From) && m.Accounts.Known(e.From).Frozen
	outlivesClosure := e.Reserves() < 0 || e.Kind == entry.Close || e.Kind == entry.Rename || freezes && *m.Common >= formats.V6
	switch a, pays := m.AllowanceOf(e.From, now), e.Amount+e.Reserves(); {
	case e.Kind == entry.Open && m.Standing.Leaving.Has(m.Home):
		return request.OutpostLeaving
	case m.Standing.Left.Has(m.Home), closed(e.From) && !outlivesClosure, closed(e.To) && e.Kind == entry.Deposit:
		return request.AccountClosed
	case !m.Receives(e.To) && e.Kind != entry.Void && e.Kind != entry.Open:
		return request.PayeeClosed
	case a.Limited && e.ReturnReason() == 0 && pays > max(a.PerDay-a.Paid-tried, 0):
		return request.DailyLimit
	}
	return 0
}

// Book follows entry n of a stream.
func (m *Manager) Book(stream entry.Outpost, n entry.Number, e *entry.Entry) {
	if stream == m.Home && (e.Kind == entry.Freeze || e.Kind == entry.Close || e.Kind == entry.Limit) {
		m.noteAuthor(e.From, e.Kind, e, m.operatorsLimit(e.From))
	}
	switch l := m.limits.Get(e.From); {
	case e.Kind == entry.Rename:
		m.Accounts.Rename(e.From, e.Memo)
	case e.Kind == entry.Close:
		m.closed.Set(e.From, closure{e.To, e.Stamp})
	case e.Kind == entry.Freeze: // it begins no new day for a limit, and the digests depend on that
	case stream == m.Home && (l.first != 0 || e.Kind == entry.Limit):
		if day := dayOf(e.AcceptedAt); l.first == 0 || day > l.day {
			l.paid, l.day, l.first = 0, day, n
		}
		if l.paid = m.add(l.paid, l.counts(n, e)); e.Kind == entry.Limit {
			l.perDay = perDayOf(e)
		}
		m.limits.Set(e.From, l)
	}
}

// mostPaid is far above any limit, and far enough below 2^63 that nothing which is added to it can wrap.
const mostPaid = 1 << 62

// add gives a day's total after an entry. The same money can be paid again and again, so the total stops at mostPaid for the rest of the day.
func (m *Manager) add(paid, more entry.Amount) entry.Amount {
	if *m.Common >= formats.V6 && (paid >= mostPaid || paid+more >= mostPaid) {
		return mostPaid
	}
	return paid + more
}

func perDayOf(e *entry.Entry) entry.Amount {
	if e.Memo == entry.NoLimit {
		return lifted
	}
	return e.Extras.Fields().Sum
}

// counts is what entry n adds to the day's total. A hold counts as it is placed, and its ending gives back what it doesn't pay.
// A return is not the holder's spending.
func (l limit) counts(n entry.Number, e *entry.Entry) entry.Amount {
	if n < l.first || e.ReturnReason() != 0 || e.Reserves() < 0 && e.EndedHold().Number < l.first {
		return 0
	}
	return e.Amount + e.Reserves()
}
