package ledger

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
)

// A cut can drop an account's opening after a survivor has paid that account.
// The payment was acknowledged, so it stands. The account's home opens the
// account again before it serves, so that its number can go to nobody else and
// its money shows in balances and statements.

// reopenUnclaimed opens each of this outpost's accounts that has been paid and
// has no opening. The outpost must hold all that its closing needs. It needs the lock.
func (l *Ledger) reopenUnclaimed() {
	var paid []entry.Account
	for id, a := range l.accounts.All() {
		if id.Home() == l.home && a.opened == 0 && a.hasMoney() {
			paid = append(paid, id)
		}
	}
	slices.Sort(paid) // the table's order differs between replicas
	for _, id := range paid {
		l.appendEntry(&Request{Kind: entry.Open, To: id, Memo: entry.UnclaimedName})
		l.log.Warn("an account that was paid has lost its opening, and is opened again", "account", id.Number())
	}
	l.flush()
}

// hasMoney reports whether one of the outpost's own accounts has money to spend or on its way.
func (a *account) hasMoney() bool { return a.available != 0 || a.in != entry.Total{} }

// noteReopened follows an opening of the outpost's own stream, be it new or back from its peers.
func (s *state) noteReopened(opening *entry.Entry) {
	if s.Format >= Format2 && opening.Memo == entry.UnclaimedName && !slices.Contains(s.Reopened, opening.To) {
		s.Reopened = append(slices.Clone(s.Reopened), opening.To)
	}
}

// unclaimed lists the reopened accounts that still have money.
func (l *Ledger) unclaimed() (ids []entry.Account) {
	for _, id := range l.state.Reopened {
		if a := l.accounts.known(id); a != nil && a.hasMoney() && l.accounts.names[a.name] == entry.UnclaimedName {
			ids = append(ids, id)
		}
	}
	return ids
}
