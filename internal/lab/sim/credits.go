package sim

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/lab/check"
	"meridian.example/meridian/internal/ledger"
)

// creditsRead is how many of an account's newest entries a read looks at. Under Load, they reach back a few seconds.
const creditsRead = 32

// readCredits shows the checker what an account's statement calls its newest credits from other outposts.
func (w *World) readCredits(l *ledger.Ledger, payee entry.Account, called int64) error {
	clock := l.Summary().Reading
	page, err := l.Statement(payee, ledger.Period{}, nil, creditsRead)
	if err != nil {
		return err
	}
	l.DateCredits(page.Rows, clock, 0)
	for _, row := range page.Rows {
		if row.Outpost != payee.Home() && !row.Dated() {
			w.Checker.SawCredit(check.CreditRead{
				ID: entry.ID{Stream: row.Outpost, Incarnation: row.Incarnation, Number: row.Number}, Payee: payee, Amount: row.Amount,
				Spendable: row.State >= ledger.StateSpendable, By: row.SpendableBy, Clock: clock, Called: called, Returned: w.tick(),
			})
		}
	}
	return nil
}
