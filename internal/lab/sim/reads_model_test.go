package sim

import (
	"cmp"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
)

// readModel is the entries that one outpost holds, as a plain list. Every figure is worked out by going through all of it.
type readModel struct {
	home entry.Outpost
	now  entry.Time
	// rows are in final order. Only their entries and ids are used.
	rows []*ledger.Row
	// final and unbroken count each stream's entries that are final, and those before its first gap.
	final, unbroken []entry.Number
	// reach is that of the outpost's last release, and leaving says that it has begun to retire.
	reach   entry.Reach
	leaving bool
}

func byStamp(a, b *ledger.Row) int {
	return cmp.Or(cmp.Compare(a.Stamp, b.Stamp), cmp.Compare(a.Outpost, b.Outpost))
}

func byAcceptance(a, b *ledger.Row) int {
	return cmp.Or(cmp.Compare(a.AcceptedAt, b.AcceptedAt), cmp.Compare(a.Outpost, b.Outpost), cmp.Compare(a.Number, b.Number))
}

func (m *readModel) where(wanted func(*ledger.Row) bool) *readModel {
	part := *m
	part.rows = nil
	for _, r := range m.rows {
		if wanted(r) {
			part.rows = append(part.rows, r)
		}
	}
	return &part
}

func (m *readModel) of(id entry.Account) *readModel {
	return m.where(func(r *ledger.Row) bool { return r.From == id || r.To == id })
}

// listed is the entries that an account's lists have. Behind a gap, those are only the ones to an account of this outpost.
func (m *readModel) listed(id entry.Account) *readModel {
	return m.of(id).where(func(r *ledger.Row) bool { return m.isUnbroken(r) || r.To == id && id.Home() == m.home })
}

func (m *readModel) isFinal(r *ledger.Row) bool    { return r.Number <= m.final[r.Outpost] }
func (m *readModel) isUnbroken(r *ledger.Row) bool { return r.Number <= m.unbroken[r.Outpost] }

// locked reports whether a dated credit's money is kept from its payee here.
func (m *readModel) locked(r *ledger.Row) bool {
	own := r.Outpost == m.home
	return r.Dated() && r.To.Home() == m.home && (!own && !m.isFinal(r) || !m.reach.Releases(r.ReleaseAt(), r.Stamp, own))
}

// unreleased is locked as reads show it. A leaver unlocks a credit early only to forward it with its date.
func (m *readModel) unreleased(r *ledger.Row) bool {
	return m.locked(r) || m.leaving && r.Dated() && r.To.Home() == m.home && r.ReleaseAt() > m.now
}

func (m *readModel) sum(id entry.Account) (sum entry.Amount) {
	for _, r := range m.rows {
		sum += r.Change(id)
	}
	return sum
}

// sequelsOf gives the entries that end a hold, or pay a payment back.
func (m *readModel) sequelsOf(id entry.ID) *readModel {
	return m.where(func(r *ledger.Row) bool { return !r.Extras.None() && r.Extras.Fields().Other == id })
}

// unended gives the outpost's own holds that no entry has ended.
func (m *readModel) unended() *readModel {
	return m.where(func(r *ledger.Row) bool {
		return r.Kind == entry.Hold && r.Outpost == m.home && len(m.sequelsOf(r.ID()).rows) == 0
	})
}

// balance takes from the ledger only what has cleared ahead, since advices are in no history.
func (m *readModel) balance(id entry.Account, clearedAhead entry.Amount) ledger.Balance {
	b := ledger.Balance{AtHome: id.Home() == m.home, Available: clearedAhead}
	for _, r := range m.rows {
		if m.isFinal(r) {
			b.Final += r.Change(id)
		} else {
			if r.To == id {
				b.PendingIn.Lo += uint64(r.Amount)
			}
			if r.From == id {
				b.PendingOut.Lo += uint64(r.Amount)
			}
		}
		if r.Outpost != m.home && !m.isFinal(r) {
			continue
		}
		if b.Available += r.Change(id); r.To == id && m.locked(r) {
			b.DatedIn += r.Amount
		}
		if r.Kind == entry.Freeze || r.Kind == entry.Unfreeze {
			b.Frozen = r.Kind == entry.Freeze
		}
	}
	for _, hold := range m.unended().rows {
		if hold.From == id {
			b.Held += hold.Extras.Fields().Sum
		}
	}
	b.Available -= b.DatedIn + b.Held
	return b
}

// stateOf names the state that a row's money is in, for the count of what a run has seen.
func (m *readModel) stateOf(r *ledger.Row) string {
	switch {
	case r.Kind == entry.Cover, r.Kind == entry.Hold:
		return r.Kind.String()
	case unasked(&r.Entry) && r.Kind == entry.Payment:
		return "forwarded"
	case r.Unreleased:
		return "dated"
	case m.leaving:
		return "at a leaver"
	case r.State == ledger.StateSpendable && r.Outpost != m.home:
		return "cleared"
	case !m.isUnbroken(r):
		return "behind a gap"
	case r.Incarnation != 0:
		return "after a restore"
	}
	return r.State.String()
}
