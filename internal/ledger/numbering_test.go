package ledger_test

import (
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
)

func (o *outpost) openAccount(number uint32) ledger.Answer {
	o.t.Helper()
	return o.request(ledger.Request{Kind: entry.Open, To: account(o.home, number)})
}

func TestNumberingGoesOnAfterTheLastNumberIsTaken(t *testing.T) {
	o := newOutpost(t, ceres)
	o.openAccount(accountsEach + 2)
	o.openAccount(entry.MaxAccountNumber - 1)
	for _, number := range []uint32{entry.MaxAccountNumber, accountsEach + 1, accountsEach + 3, accountsEach + 4} {
		want(t, "the next account", o.openAccount(0).Account, account(ceres, number))
		o.crash()
	}
}

// A replica of the first release may be applying the same log.
func TestNumberingEndsAsItDidUntilFormat2(t *testing.T) {
	o := newOutpost(t, ceres)
	o.format = ledger.Format1
	o.openAccount(entry.MaxAccountNumber)
	want(t, "in format 1", o.openAccount(0).Reason, ledger.NoAccountNumbers)
	o.format = ledger.Format2
	o.tick(0)
	want(t, "in format 2", o.openAccount(0).Account, account(ceres, accountsEach+1))
}
