package managing_test

import (
	"runtime"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

// Bytes stand for time here, since they don't depend on the machine.
func TestARewindSearchesAnAccountOnceForAllItsLostNames(t *testing.T) {
	allocated := func(renames int) uint64 {
		mars := NewFoundedOutposts(t)[Mars]
		for range 5000 {
			mars.Pay(leaver, neighbour, 1)
			mars.Pay(neighbour, leaver, 1)
		}
		kept := mars.Count(Mars)
		for range renames {
			mars.Request(ledger.Request{Kind: entry.Rename, From: leaver, Memo: "Lost"})
		}
		mars.Tick(time.Second)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		mars.CutMars(kept, 1)
		runtime.ReadMemStats(&after)
		Want(t, "the name", mars.BalanceOf(leaver).Name, "Café 1")
		return after.TotalAlloc - before.TotalAlloc
	}
	if one, many := allocated(1), allocated(200); many > 20*one {
		t.Errorf("undoing one rename allocated %d bytes, and undoing 200 allocated %d", one, many)
	}
}
