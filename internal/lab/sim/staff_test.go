package sim

import (
	"testing"

	"meridian.example/meridian/internal/base/longtest"
)

// TestRandomStaff has every kind of fault, while operators ask for approvals, give them, and try to do without them.
func TestRandomStaff(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	eachPeerSeed(t, func(t *testing.T, v Variant) {
		if v.Staff = v.Seed%3 > 0; v.Staff {
			RunStorm(t, v, []func(*Storm, *Machine) []Fault{(*Storm).roughFaults, (*Storm).diskErrors}[v.Seed%2])
		} else {
			runLosses(t, v, nil, func(w *World) { w.AddStaff(true) })
		}
	})
}
