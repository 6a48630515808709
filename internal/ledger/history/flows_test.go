package history

import (
	"math"
	"math/rand/v2"
	"reflect"
	"testing"

	"meridian.example/meridian/internal/base/entry"
)

func TestFlowsAreExactBeyond64Bits(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	account := func() entry.Account { return entry.NewAccount(entry.Outpost(rng.IntN(3)), rng.Uint32N(40)*1000) }
	var fs Flows
	for range 5 {
		want, got := map[entry.Account]Flow{}, map[entry.Account]Flow{}
		add := func(sums map[entry.Account]Flow, f Flow) {
			if old := sums[f.Account]; !f.Account.None() {
				sums[f.Account] = Flow{f.Account, old.In.Plus(f.In), old.Out.Plus(f.Out), old.RemoteIn + f.RemoteIn}
			}
		}
		for range 1000 {
			e := entry.Entry{From: account(), To: account(), Amount: entry.Amount(rng.Int64N(math.MaxInt64))}
			fs.Add([]entry.Entry{e})
			credit := Flow{Account: e.To, In: entry.Total{Lo: uint64(e.Amount)}}
			if !e.From.None() && e.From.Home() != e.To.Home() {
				credit.RemoteIn = e.Amount
			}
			add(want, credit)
			add(want, Flow{Account: e.From, Out: credit.In})
		}
		for _, f := range fs.Take() {
			add(got, f)
		}
		if !reflect.DeepEqual(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
	}
}

func TestOverdraftStopsTheHistory(t *testing.T) {
	payer, payee := entry.NewAccount(0, 1), entry.NewAccount(0, 2)
	for amount, faulty := range map[entry.Amount]bool{5: false, 6: true, math.MaxInt64: true, -1: true} {
		balances := func(yield func(entry.Account, entry.Amount) bool) { yield(payer, 5) }
		f := NewFinalizer(nil, Tip{Point: Origin(1)}, balances, sequentially)
		if fault := f.settle([]Item{{Entry: &entry.Entry{From: payer, To: payee, Amount: amount}, Number: 1}}); (fault != "") != faulty {
			t.Errorf("paying %d out of 5 gave the fault %q", amount, fault)
		}
	}
}
