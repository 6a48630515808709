package money

import (
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/advice"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/memory"
	"meridian.example/meridian/internal/ledger/history"
	"meridian.example/meridian/internal/storage/spill"
)

func TestAdvisedCreditsAreExactBeyond64Bits(t *testing.T) {
	as, id := New(0), entry.NewAccount(0, 1)
	settle := func(in, out entry.Total) {
		as.Settle([]history.Flow{{Account: id, In: in, Out: out, RemoteIn: in}})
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
	if _, by := as.Confirm(10); by != nil || as.Known(id).Available != 9 || as.Ahead(id) != (Ahead{}) || as.Relied != nil {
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

func TestLaterCreditsCountOnlyForTheChunkThatWasTaken(t *testing.T) {
	as, id := New(0), entry.NewAccount(0, 1)
	repeat, taken, one := &advice.Header{Through: 10}, &advice.Header{Through: 10}, entry.Total{Lo: 1}
	as.Clear(repeat, []advice.Credit{{Account: id + 1, Total: one}})
	as.Clear(taken, []advice.Credit{{Account: id, Total: one}})
	as.AddLater(id, taken, entry.Total{Lo: 20})
	as.AddLater(id, repeat, entry.Total{Lo: 20})
	as.MergeHeaders()
	as.AddLater(id, as.StandingAdvice(id), entry.Total{Lo: 300})
	if got := as.Ahead(id); got != (Ahead{Unspent: 321, Through: 10}) || as.StandingAdvice(id) != as.StandingAdvice(id+1) {
		t.Errorf("got %+v", got)
	}
}

func TestAdvisedCreditsThatCannotBeReadAreAnError(t *testing.T) {
	as, store := New(0), spill.New(vfs.NewMem(), "spill", (*memory.Budget)(nil).Share(new(memory.Part)))
	as.SpillTo(store)
	as.Clear(&advice.Header{Through: 10}, []advice.Credit{{Account: 1, Total: entry.Total{Lo: 3}}, {Account: 10_000, Total: entry.Total{Lo: 4}}})
	store.Close()
	if as.Ahead(1); as.Err() == nil {
		t.Error("the account seems to have no advice")
	}
}
