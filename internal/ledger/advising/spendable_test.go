package advising_test

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

func TestAStatementSaysWhenEachCreditBecameSpendable(t *testing.T) {
	x := newConjunction(t)
	wait := func() {
		for range 10 {
			x.pass()
		}
	}
	advice := x.wages(300)
	wait()
	x.m.Step(advice)
	want := map[entry.Amount]entry.Time{300: x.m.Clock}
	x.wages(200) // its advice is lost
	wait()
	x.m.Pay(Account(Mars, 2), miner, 100)
	want[100] = x.m.Clock
	x.m.Pay(miner, Account(Earth, 1), 50)
	x.m.UntilSnapshot()
	x.m.Crash()
	wait()
	want[200] = x.m.Clock
	x.end(OpeningBalance + 550)
	wait()

	page, err := x.m.Statement(miner, ledger.Period{}, nil, 4)
	Must(t, err)
	x.m.DateCredits(page.Rows, x.m.Clock, 0)
	for _, row := range page.Rows {
		if late := row.SpendableBy.Sub(want[row.Amount]); late < -time.Second || late > time.Minute {
			t.Errorf("the entry of %d was spendable by %v, want %v", row.Amount, row.SpendableBy.UTC(), want[row.Amount].UTC())
		}
	}
	Want(t, "the rows", len(page.Rows), 4)
	atPayer := []ledger.Row{x.e.Row(Earth, AccountsEach+1)}
	x.e.DateCredits(atPayer, x.e.Clock, 0)
	Want(t, "the time at the payer's home", atPayer[0].SpendableBy, 0)
}
