package bench

import (
	"math"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/longtest"
)

func TestPeak(t *testing.T) {
	longtest.Only(t)
	o := small(t, 1, 3)
	o.Duration = shortestFailover
	report, err := Peak(t.Context(), o)
	got := fields(t, report, err, "calm_p50_ms", "kill_wait_ms", "pause_wait_ms", "resent_per_s")
	// Followers wait 400 ms for a silent leader, however quick the machine is.
	if got["pause_wait_ms"].(float64) < 300 || got["resent_per_s"].(float64) == 0 {
		t.Errorf("the pause or the old payments left no trace: %v", got)
	}
}

func TestPeakInThreeBuildings(t *testing.T) {
	longtest.Only(t)
	o := small(t, 1, 0)
	o.Duration, o.Buildings, o.Distance = shortestFailover, []string{"a", "b", "c"}, 10*time.Millisecond
	report, err := Peak(t.Context(), o)
	got := fields(t, report, err, "floor_ms", "calm_p50_ms", "pause_wait_ms")
	if got["calm_p50_ms"].(float64) < 10 || got["pause_wait_ms"].(float64) < 300 {
		t.Errorf("the distance or the pause left no trace: %v", got)
	}
}

func TestRecoveryLastsUntilTheLastSlowWindowHasEnded(t *testing.T) {
	quick, slow := []time.Duration{1, 900, 1}, []time.Duration{1, 50, 50}
	if longest, recovery := disturbance([][]time.Duration{quick, slow, quick, slow, quick}, 2); longest != 900 || recovery != 750 {
		t.Errorf("the longest wait is %d, and the recovery took %v ms", longest, recovery)
	}
	if _, recovery := disturbance([][]time.Duration{quick, quick, slow}, 2); !math.IsNaN(recovery) {
		t.Errorf("a run that ended slow recovered in %v ms", recovery)
	}
}
