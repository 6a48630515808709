package advising_test

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/advice"
	"meridian.example/meridian/internal/base/entry"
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
	x.promise()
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

func TestAnArrivedCreditStaysSpendableWhenAnAdviceComes(t *testing.T) {
	x := wageAndFee(t, 30)
	x.wantMoney(OpeningBalance+130, 130, 0)
	fee := []ledger.Row{x.m.Row(Ceres, AccountsEach+1)}
	Want(t, "the fee", fee[0].State, ledger.StateSpendable)
	if x.m.DateCredits(fee, x.m.Clock, 0); fee[0].SpendableBy == 0 || fee[0].SpendableBy > x.m.Clock.Add(-9*time.Minute) {
		t.Errorf("it arrived ten minutes before %v, and is called spendable by %v", x.m.Clock.UTC(), fee[0].SpendableBy.UTC())
	}
	x.end(OpeningBalance + 130)
}

func TestACreditThatArrivesIsAddedOnlyToAnAdviceThatLacksIt(t *testing.T) {
	x := newConjunctionOnArrival(t)
	x.c.Pay(Account(Ceres, 1), miner, 7)
	x.m.Step(x.wages(100))
	x.pass()
	x.c.Pay(Account(Ceres, 1), miner, 30)
	x.pass()
	x.m.Hear(x.c)
	x.wantMoney(OpeningBalance+137, 137, 0)
	x.m.UntilSnapshot()
	x.m.Crash()
	x.wantMoney(OpeningBalance+137, 137, 0)
	x.m.Step(x.wages(200))
	x.wantMoney(OpeningBalance+337, 337, 0)
	x.end(OpeningBalance + 337)
}

func TestAWithdrawalLeavesWhatWasSpentOfBothKinds(t *testing.T) {
	x := wageAndFee(t, 30)
	Want(t, "spending more than either", x.m.Pay(miner, Account(Mars, 2), OpeningBalance+120).Outcome, ledger.Accepted)
	Must(t, x.m.Control(ledger.Control{Credit: entry.OnceFinal}))
	x.m.Tick(time.Minute)
	x.wantMoney(10, 10, 120)
	x.promise()
	x.wantMoney(0, 0, 120)
}

// Otherwise the spent sum would be measured against the first advice, and the final history would seem to contradict that.
func TestALaterAdviceTakesOverWhatWasSpentOfBothKinds(t *testing.T) {
	x := wageAndFee(t, 30)
	x.m.Pay(miner, Account(Mars, 2), OpeningBalance+130)
	second := x.wages(50)
	x.m.Step(second)
	x.promise()
	x.wantMoney(0, 0, 130)
	h, _ := x.read(second)
	Want(t, "the stamp that a closing must keep", x.m.Summary().Answer.FinalStamp, h.Through)
}

func TestNothingIsAddedToAnAdviceFromAnotherBranch(t *testing.T) {
	for name, fork := range map[string]func(*advice.Header){
		"other entries": func(h *advice.Header) { h.Chains[Ceres][0]++ },
		"fewer entries": func(h *advice.Header) { h.Counts[Ceres]--; h.Chains = nil },
	} {
		x := newConjunctionOnArrival(t)
		h, credits := x.read(x.wages(100))
		x.pass()
		x.c.Pay(Account(Ceres, 1), miner, 30)
		x.pass()
		x.m.Hear(x.c)
		fork(h)
		x.m.Step(ledger.Step{Advices: [][]byte{advice.Cut(h, credits)[0].Encoded}})
		x.wantMoney(OpeningBalance, 0, 0)
		Want(t, "whether an advice of "+name+" is a fork", x.m.Summary().Fork != "", true)
	}
}
