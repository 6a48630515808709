package advising_test

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

func newConjunctionOnArrival(t *testing.T) *conjunction {
	all := NewFoundedOutposts(t)
	Must(t, all[Mars].Control(ledger.Control{Credit: entry.OnArrival}))
	Converge(all)
	return &conjunction{t, all[Earth], all[Mars], all[Ceres]}
}

func TestWhatWasSpentOnArrivalIsNotCalledAdvised(t *testing.T) {
	x := newConjunctionOnArrival(t)
	x.c.Pay(Account(Ceres, 1), miner, 30)
	x.pass()
	x.m.Hear(x.c)
	x.m.Pay(miner, Account(Mars, 2), OpeningBalance+20)
	Must(t, x.m.Control(ledger.Control{Credit: entry.OnceFinal}))
	x.wantMoney(0, 0, 20)
	page, err := x.m.Statement(miner, ledger.Period{}, nil, 1)
	Must(t, err)
	Want(t, "what the statement calls advised", page.Ahead.Total().Lo, 0)
}

// wageAndFee has an advice clear a wage of 100 that lies behind a gap. Ten minutes before it, a later fee from Ceres has cleared on arrival.
func wageAndFee(t *testing.T, fee entry.Amount) *conjunction {
	x := newConjunctionOnArrival(t)
	x.e.Pay(Account(Earth, 1), Account(Earth, 2), 1)
	advice := x.wages(100)
	x.pass()
	x.c.Pay(Account(Ceres, 1), miner, fee)
	x.pass()
	x.m.Hear(x.c)
	x.m.Step(x.e.Entries(AccountsEach + 2))
	Want(t, "the fee", x.m.Row(Ceres, AccountsEach+1).State, ledger.StateSpendable)
	x.m.Tick(10 * time.Minute)
	x.m.Step(advice)
	return x
}

func TestNoMoreIsCalledSpendableThanCanBeSpent(t *testing.T) {
	for _, fee := range []entry.Amount{30, 100, 300} {
		x := wageAndFee(t, fee)
		page, err := x.m.Statement(miner, ledger.Period{}, nil, 2)
		Must(t, err)
		var listed entry.Amount
		for _, row := range page.Rows {
			if row.State == ledger.StateSpendable {
				listed += row.Amount
			}
		}
		Want(t, "spending what is listed as spendable", x.m.Pay(miner, Account(Mars, 2), OpeningBalance+listed).Outcome, ledger.Accepted)
		Want(t, "the wage, whose payer is told that it has cleared", x.m.Row(Earth, AccountsEach+2).State, ledger.StateSpendable)
		Want(t, "what the statement calls advised", page.Ahead.Total().Lo, 100)
		x.end(100 + fee - listed)
	}
}

func TestACreditThatAnAdviceHidIsNotCalledSpendableSinceItsArrival(t *testing.T) {
	x := wageAndFee(t, 30)
	Want(t, "the fee", x.m.Row(Ceres, AccountsEach+1).State, ledger.StateIncoming)
	hidden := x.m.Clock
	x.end(OpeningBalance + 130)
	fee := []ledger.Row{x.m.Row(Ceres, AccountsEach+1)}
	if x.m.DateCredits(fee); fee[0].SpendableBy < hidden {
		t.Errorf("it was spendable by %v, but not at %v", fee[0].SpendableBy.UTC(), hidden.UTC())
	}
}

func TestKnownIssueAdvisedAndArrivedCreditsDoNotAddUp(t *testing.T) {
	ahead := wageAndFee(t, 30).m.BalanceOf(miner).Ahead.Unspent
	knowntest.ExpectFailure(t, ahead == 130, "credits of 30 and 100 have each been called spendable, and %d can be spent", ahead)
}
