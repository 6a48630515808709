package replica

import (
	"testing"
	"time"
)

// If it did, more commands would take more CPU, and the machines would seem more distant still.
func TestALittleDistanceDoesNotHurrySlowMachines(t *testing.T) {
	var p pace
	for range 100 {
		p.inFlight++
		p.ended(20*time.Millisecond, 600*time.Microsecond)
	}
	if p.gap() < longestGap*3/4 {
		t.Errorf("commands that take 20 ms leave every %v", p.gap())
	}
}
