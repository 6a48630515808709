package advising_test

import (
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/advice"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

// hearWatermarks gives Mars the others' watermarks, and none of their entries.
func (x *conjunction) hearWatermarks(of ...*Outpost) {
	for _, o := range of {
		x.m.Step(o.Watermark())
	}
	x.m.Tick(time.Millisecond)
}

func TestNewEntriesCarryAnAdviceOn(t *testing.T) {
	x := newConjunction(t)
	x.m.Step(x.wages(100)) // its entry stays in the backlog
	overtaken := x.wages(20)
	x.wages(3)
	x.m.Step(x.e.Entries(AccountsEach + 2))
	x.hearWatermarks(x.e)
	x.wantMoney(OpeningBalance+100, 100, 0) // Ceres is silent

	x.hearWatermarks(x.c)
	x.wantMoney(OpeningBalance+123, 123, 0)
	Want(t, "the last wage", x.m.Row(Earth, AccountsEach+3).State, ledger.StateSpendable)
	x.m.Step(overtaken)
	x.m.Pay(miner, Account(Ceres, 1), OpeningBalance+121)
	x.m.UntilSnapshot()
	x.m.Crash()
	x.wantMoney(2, 2, 121)

	x.promise()
	x.wantMoney(0, 0, 121)
	Want(t, "the entries that a closing must keep", x.m.Summary().Answer.Final[Earth], AccountsEach+3)
}

func TestACreditThatALaterAdviceHasClearedIsNotAddedAgain(t *testing.T) {
	x := newConjunction(t)
	x.m.Step(x.wages(100))
	h, credits := x.read(x.wages(20))
	withoutBase := advice.CutSince(h, h.Through-1, 1, func(int) advice.Credit { return credits[0] })
	x.m.Step(ledger.Step{Advices: [][]byte{withoutBase[0].Encoded}})
	x.wages(3)
	x.m.Step(x.e.Entries(AccountsEach + 2))
	x.hearWatermarks(x.e, x.c)
	x.wantMoney(OpeningBalance+123, 123, 0)
	x.end(OpeningBalance + 123)
}

func TestAnAdviceIsNotCarriedOn(t *testing.T) {
	for name, arrive := range map[string]func(*conjunction){
		"over a gap": func(x *conjunction) { x.m.Step(x.e.Entries(AccountsEach + 3)) },
		"in a closing": func(x *conjunction) {
			x.promise()
			x.m.Step(x.e.Entries(AccountsEach + 2))
		},
	} {
		t.Run(name, func(t *testing.T) {
			x := newConjunction(t)
			x.m.Step(x.wages(100))
			x.m.Pay(miner, Account(Ceres, 1), OpeningBalance+100)
			x.wages(20)
			x.wages(3)
			arrive(x)
			x.hearWatermarks(x.e, x.c)
			x.wantMoney(0, 0, 100)
			if through := x.m.BalanceOf(miner).Ahead.Through; through >= x.e.Row(Earth, AccountsEach+2).Stamp {
				t.Errorf("all up to %d is said to have cleared", through)
			}
		})
	}
}

func TestAnAdviceIsCarriedOnOnlyToTheReceiversClock(t *testing.T) {
	x := newConjunction(t)
	x.m.Step(x.wages(100))
	for _, o := range []*Outpost{x.e, x.c} {
		Must(t, o.Control(ledger.Control{Lead: new(time.Hour)}))
	}
	x.wages(20)
	x.m.Step(x.e.Entries(AccountsEach + 2))
	x.hearWatermarks(x.e, x.c)
	x.wantMoney(OpeningBalance+100, 100, 0)
	x.m.Tick(2 * time.Hour)
	x.wantMoney(OpeningBalance+120, 120, 0)
	x.end(OpeningBalance + 120)
}

func TestNoCreditCountsTwiceAsTheBacklogOvertakesAnAdviceThatIsCarriedOn(t *testing.T) {
	x := newConjunction(t)
	x.m.Step(x.wages(100))
	for n := range entry.Number(6) {
		x.wages(1)
		s := x.e.Entries(AccountsEach + 2 + n)
		if n == 3 {
			s = x.e.Entries(AccountsEach + 1)
		}
		s.Watermarks = slices.Concat(x.e.Watermark().Watermarks, x.c.Watermark().Watermarks)
		x.m.Step(s)
		x.hearWatermarks()
		Want(t, "what is available", x.m.BalanceOf(miner).Available, OpeningBalance+101+entry.Amount(n))
	}
	x.end(OpeningBalance + 106)
}
