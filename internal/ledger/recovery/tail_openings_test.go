package recovery_test

import (
	"runtime"
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/ledger/recovery"
)

// Bytes stand for time here, since they don't depend on the machine.
func TestKnownIssueEachOpeningOfATailCopiesAllEarlierOnes(t *testing.T) {
	const openings = 10_000
	var before, after runtime.MemStats
	tail := recovery.TailState{Noting: true}
	runtime.ReadMemStats(&before)
	for range openings {
		tail.NoteNumbered(entry.NewAccount(0, 1))
	}
	runtime.ReadMemStats(&after)
	each := (after.TotalAlloc - before.TotalAlloc) / openings
	knowntest.ExpectFailure(t, each < 1000, "each of %d openings copies %d bytes", openings, each)
}
