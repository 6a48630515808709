package advising_test

import (
	"testing"

	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

func TestADatedCreditStaysIncomingWhileLaterOnesClear(t *testing.T) {
	x := newConjunctionOnArrival(t)
	dated := x.c.Request(ledger.Request{From: Account(Ceres, 1), To: miner, Amount: 5, Release: ledger.ReleaseAfter(Day)})
	paid := x.c.Pay(Account(Ceres, 1), miner, 7)
	x.pass()
	x.m.Hear(x.c)
	Want(t, "the later payment", x.m.Row(Ceres, paid.Number).State, ledger.StateSpendable)
	page, err := x.m.Incoming(miner, 10, false)
	Must(t, err)
	Want(t, "the payments that are left out", page.UnreleasedLeftOut, 1)
	page, err = x.m.Incoming(miner, 10, true)
	Must(t, err)
	Want(t, "whether just the dated one is listed", len(page.Rows) == 1 && page.Rows[0].Number == dated.Number, true)
}

func TestACreditThatClearedBehindAGapIsAnArrival(t *testing.T) {
	x := newConjunction(t)
	x.e.Pay(Account(Earth, 1), Account(Earth, 2), 1)
	advice := x.wages(100)
	x.pass()
	x.e.Pay(Account(Earth, 1), miner, 7) // it shares the wage's piece, and is later than the advice
	x.pass()
	x.m.Step(x.e.Entries(AccountsEach + 2))
	x.m.Step(advice)
	page, err := x.m.Arrivals(miner, 10)
	Must(t, err)
	Want(t, "whether just the wage is listed", len(page.Rows) == 1 && page.Rows[0].Amount == 100, true)
}
