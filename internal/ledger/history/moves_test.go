package history

import (
	"maps"
	"math/rand/v2"
	"testing"

	"meridian.example/meridian/internal/base/entry"
)

// The first accounts use up the budget for rows, so the rest have moves.
func TestRowsAndMovesTogetherMatchAMap(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	accounts := make([]entry.Account, 3*mostRows/pageRows)
	before := book{of: map[entry.Account]entry.Amount{}}
	for i := range accounts {
		if accounts[i] = entry.NewAccount(entry.Outpost(i%2), 1+rng.Uint32N(1<<24)); i%3 > 0 {
			before.of[accounts[i]] = 1 << 40
		}
	}
	var fs listing
	fs.Begin(before, allAtOnce)
	for _, count := range []int{10, 50_000, 2_000_000} {
		want := maps.Clone(before.of)
		for range count {
			e := entry.Entry{From: accounts[rng.IntN(len(accounts))], To: accounts[rng.IntN(len(accounts))], Amount: entry.Amount(rng.Int64N(1000))}
			fs.Add(0, []entry.Entry{e})
			want[e.From] -= e.Amount
			want[e.To] += e.Amount
		}
		isZero := func(_ entry.Account, balance entry.Amount) bool { return balance == 0 }
		if maps.DeleteFunc(want, isZero); !maps.Equal(maps.Collect(fs.balances(before)), want) {
			t.Fatalf("the balances after %d entries are wrong", count)
		}
		if moves := fs.moves().Len(); moves == 0 || moves > 2*count || len(fs.sums) == 0 {
			t.Fatalf("%d entries have %d moves and %d rows", count, moves, len(fs.sums))
		}
		before.settle(fs.Take())
		if maps.DeleteFunc(before.of, isZero); !maps.Equal(before.of, want) {
			t.Fatalf("the flows of %d entries are wrong", count)
		}
	}
}

func TestOnlyAPaymentCountsAsDated(t *testing.T) {
	for _, kind := range []entry.Kind{entry.Payment, entry.Deposit} {
		e := entry.Entry{Kind: kind, From: entry.NewAccount(1, 1), To: entry.NewAccount(0, 1), Amount: 6, Extras: entry.Extra{Release: 1}.Pack()}
		var fs listing
		fs.Add(1, []entry.Entry{e})
		for _, f := range fs.Take() {
			if f.Account == e.To && (f.RemoteIn == entry.Total{}) != e.Dated() {
				t.Errorf("a %v with a release time has the flow %+v", kind, f)
			}
		}
	}
}
