package history

import (
	"runtime"
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/base/memory"
)

// A rehearsal has no share of the budget, so it should take no more for many accounts than a scratch buffer.
func TestKnownIssueARehearsalTakesMemoryForEveryAccount(t *testing.T) {
	const accounts = 600_000
	live := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	var loaded int64
	live() // a pool is emptied only by the second collection
	before := live()
	_, err := Rehearsal{Counts: []entry.Number{0}}.Play(make(plainStreams, 1), Origin(1), func(yield func(entry.Account, entry.Amount) bool) {
		for n := uint32(1); n <= accounts && yield(entry.NewAccount(0, n), 1); n++ {
			if n == accounts {
				loaded = live()
			}
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	knowntest.ExpectFailure(t, loaded-before <= memory.MiB, "it takes %d bytes for each account", (loaded-before)/accounts)
}
