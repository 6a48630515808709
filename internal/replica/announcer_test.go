package replica

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/ledger"
)

func TestATaskWaitsForItsSummaryToBePublished(t *testing.T) {
	a := &announcer{state: new(state), now: func() time.Duration { return 0 }}
	runs := 0
	a.afterPublishing(2, func() { runs++ })
	for index, want := range []int{0, 0, 1, 1} {
		if a.publish(&ledger.Summary{Index: uint64(index)}); runs != want {
			t.Fatalf("after summary %d the task had run %d times, want %d", index, runs, want)
		}
	}
	if a.afterPublishing(3, func() { runs++ }); runs != 2 {
		t.Fatal("a task waited for a summary that was already published")
	}
}
