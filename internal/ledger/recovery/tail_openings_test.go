package recovery_test

import (
	"runtime"
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/recovery"
)

// Bytes stand for time here, since they don't depend on the machine.
func TestAnOpeningOfATailCopiesNoEarlierOnes(t *testing.T) {
	const openings = 10_000
	var before, after runtime.MemStats
	tail := recovery.TailState{Noting: true}
	runtime.ReadMemStats(&before)
	for range openings {
		tail.NoteNumbered(entry.NewAccount(0, 1))
	}
	runtime.ReadMemStats(&after)
	if each := (after.TotalAlloc - before.TotalAlloc) / openings; each >= 1000 {
		t.Errorf("each of %d openings copies %d bytes", openings, each)
	}
}
