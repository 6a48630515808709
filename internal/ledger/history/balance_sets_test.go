package history

import (
	"maps"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
)

func TestSetsOfBothFormatsGiveEveryBalance(t *testing.T) {
	longtest.Slow(t)
	a, err := OpenArchive(vfs.NewMem(), "/", Options{}, Tip{Point: Origin(1)})
	if err != nil {
		t.Fatal(err)
	}
	var set BalanceSet
	for _, count := range []int{0, 1, pageBalances + 1, runBalances, runBalances + 5000} {
		for _, paged := range []bool{false, true} {
			balances := map[entry.Account]entry.Amount{}
			for i := range count {
				balances[entry.Account(2*i+1)] = entry.Amount(i + 1)
			}
			if set, err = a.putBalances(set.Position+1, set, maps.All(balances), paged); err != nil {
				t.Fatal(err)
			}
			for id := entry.Account(2*count + 1); int32(id) >= 0; id -= entry.Account(count/50 | 1) {
				if got, err := a.balanceIn(set, id); got != balances[id] || err != nil {
					t.Fatalf("account %d of %d has %d, %v; paged is %v", id, count, got, err, paged)
				}
			}
		}
	}
}
