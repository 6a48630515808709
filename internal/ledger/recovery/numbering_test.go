package recovery_test

import (
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

func openAccount(o *Outpost, number uint32) ledger.Answer {
	o.T.Helper()
	return o.Request(ledger.Request{Kind: entry.Open, To: Account(o.Self, number)})
}

func TestNumberingGoesOnAfterTheLastNumberIsTaken(t *testing.T) {
	o := NewOutpost(t, Ceres)
	openAccount(o, AccountsEach+2)
	openAccount(o, entry.MaxAccountNumber-1)
	for _, number := range []uint32{entry.MaxAccountNumber, AccountsEach + 1, AccountsEach + 3, AccountsEach + 4} {
		Want(t, "the next account", openAccount(o, 0).Account, Account(Ceres, number))
		o.Crash()
	}
}

// A replica of the first release may be applying the same log.
func TestNumberingEndsAsItDidUntilFormat2(t *testing.T) {
	o := NewOutpost(t, Ceres)
	o.Writes = ledger.Format1
	openAccount(o, entry.MaxAccountNumber)
	Want(t, "in format 1", openAccount(o, 0).Reason, ledger.NoAccountNumbers)
	o.Writes = ledger.Format2
	o.Tick(0)
	Want(t, "in format 2", openAccount(o, 0).Account, Account(Ceres, AccountsEach+1))
}
