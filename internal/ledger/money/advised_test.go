package money

import (
	"math"
	"testing"

	"meridian.example/meridian/internal/base/advice"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/history"
)

func TestAdvisedCreditsAreExactBeyond64Bits(t *testing.T) {
	as, id := New(0), entry.NewAccount(0, 1)
	settle := func(in, out entry.Total) {
		as.Settle(history.MovesOf(history.Flow{Account: id, In: in, Out: out, RemoteIn: in}))
	}
	as.Open(&entry.Entry{Stamp: 1, To: id})
	turnover := entry.Total{Lo: math.MaxUint64 - 4}
	settle(turnover, turnover)
	as.Spend(id, 0, entry.Amount(turnover.Lo))

	as.Clear(&advice.Header{Through: 10}, []advice.Credit{{Account: id, Total: entry.Total{Hi: 1, Lo: 15}}})
	as.Book(&entry.Entry{Kind: entry.Withdrawal, From: id, Amount: 12})
	if got := as.Ahead(id); got != (Ahead{Unspent: 8, Spent: entry.Total{Lo: 12}, Through: 10}) || as.Relied == nil {
		t.Fatalf("got %+v, and it relied on %v", got, as.Relied)
	}
	settle(entry.Total{Lo: 21}, entry.Total{})
	as.Reached = 10
	if _, by := as.End(new(as.Judge()())); by != nil || as.Known(id).Available != 9 || as.Ahead(id) != (Ahead{}) || as.Relied != nil {
		t.Errorf("got %+v and %+v, refuting %v", as.Known(id), as.Ahead(id), by)
	}
}

func TestPayingOneselfReliesOnAnAdviceToo(t *testing.T) {
	as, id := New(0), entry.NewAccount(0, 1)
	as.Book(&entry.Entry{Kind: entry.Open, Stamp: 1, To: id, Amount: 5})
	as.Clear(&advice.Header{Through: 10}, []advice.Credit{{Account: id, Total: entry.Total{Lo: 3}}})
	for _, amount := range []entry.Amount{5, 6} {
		if as.Book(&entry.Entry{From: id, To: id, Amount: amount}); (as.Relied != nil) != (amount == 6) {
			t.Errorf("after paying %d it has relied on %v", amount, as.Relied)
		}
	}
}

func TestLaterCreditsCountOnlyForTheAdviceThatStands(t *testing.T) {
	as, id := New(0), entry.NewAccount(0, 1)
	taken, credit := &advice.Header{Through: 10}, advice.Credit{Account: id, Total: entry.Total{Lo: 1}}
	as.Clear(&advice.Header{Through: 10}, []advice.Credit{{Account: id + 1, Total: credit.Total}})
	as.Clear(taken, []advice.Credit{credit})
	as.AddLater(taken, credit, entry.Total{Lo: 20})
	as.AddLater(&advice.Header{Through: 9}, credit, entry.Total{Lo: 4000})
	as.AddLater(taken, advice.Credit{Account: id}, entry.Total{Lo: 50_000})
	standing, _ := as.StandingAdvice(id)
	as.AddLater(standing, credit, entry.Total{Lo: 300})
	if other, _ := as.StandingAdvice(id + 1); as.Ahead(id) != (Ahead{Unspent: 321, Through: 10}) || standing != other {
		t.Errorf("got %+v", as.Ahead(id))
	}
}
