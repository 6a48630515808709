package sim_test

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/lab/sim"
)

// This test uses only what other packages can.
func TestAPaymentInTheDarkOutlivesItsLeader(t *testing.T) {
	w := sim.CalmWorld(t)
	stop := w.Load(10)
	w.Blackout(sim.Far, true)
	first := w.Settle(sim.Far)

	leader, _, _ := w.Roles(sim.Far)
	leader.Kill()
	leader.Wipe()
	second := w.Settle(sim.Far)
	w.Require(second > first, "the next leader gave out number %d after %d", second, first)

	w.Sim.Run(time.Second)
	stop()
	w.Finish()
}
