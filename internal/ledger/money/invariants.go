package money

import (
	"fmt"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/history"
)

// Digests can't catch a bug that every replica shares. So a broken invariant stops the replica, before anyone has seen its effect.
// Logs from before format 7 are not judged, since they must replay to the answers that they gave.

// mustHavePaid requires that a new entry has moved only money that an own account could spend.
func (as *Accounts) mustHavePaid(e *entry.Entry, payer *Account) {
	if broken := e.Amount < 0 || payer != nil && (e.From.Home() != as.home || e.Amount > 0 && payer.Available < 0); broken && as.Format.Get() >= formats.V7 {
		panic(fmt.Sprintf("money: an entry of %d from account %d was made without the money for it", e.Amount, e.From))
	}
}

// mustSettle requires that only pending money becomes final, and that no debit leaves a final balance below zero. The row has the move's balance already.
func (as *Accounts) mustSettle(id entry.Account, a *Account, pending entry.Total, m history.Move) {
	_, last := m.Small()
	if broken := pending.Less(m.Amount()) || m.Kind() == history.Debit && last && a.Final < 0; broken && as.Format.Get() >= formats.V7 {
		panic(fmt.Sprintf("money: account %d has %v pending, and can't settle %v of kind %d, which leaves it %d", id, pending, m.Amount(), m.Kind(), a.Final))
	}
}
