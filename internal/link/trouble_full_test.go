//go:build long

package link

import (
	"fmt"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
)

// TestFullTrouble holds catch-ups on links that are not as stated to their true floors. The network
// file says 22 minutes, 2 Mbit/s and 2% loss.
func TestFullTrouble(t *testing.T) {
	t.Run("drawn", drawnTrouble)
	t.Run("relay", relayTrouble)
	t.Run("growing", growingTrouble)
	t.Run("targets", targetTrouble)
	const roundTrip = 2*marsLight + 2*time.Minute
	slow := func(by int64) func(*world) { return marsLinksBecome(0, 2e6/by) }
	dip := func(w *world) {
		w.after(10*time.Minute, func() { slow(10)(w) })
		w.after(40*time.Minute, func() { w.setRate(0, mars) })
	}
	flap := func(lit, dark time.Duration, way direction) func(*world) {
		return rhythm{lit: lit * time.Minute, dark: dark * time.Minute, way: way}.start
	}
	for _, test := range []struct {
		name  string
		c     conjunction
		limit float64
		live  time.Duration
	}{
		{"steady", conjunction{}, 1.1, time.Minute},
		{"two-links", conjunction{returning: []entry.Outpost{earth1, ceres}}, 1.15, time.Minute},
		{"half", conjunction{inBlackout: slow(2)}, 1.2, roundTrip},
		{"twentieth", conjunction{inBlackout: slow(20)}, 1.2, roundTrip},
		{"dip", conjunction{during: dip}, 1.2, roundTrip + 30*time.Minute},
		{"loss-5", conjunction{during: worsen(0.05)}, 1.2, roundTrip},
		{"loss-40", conjunction{during: worsen(0.4)}, 1.2, roundTrip},
		{"flap-4-2", conjunction{during: flap(4, 2, bothWays)}, 1.3, 10 * time.Minute},
		{"flap-4-2-forward", conjunction{during: flap(4, 2, forwardOnly)}, 1.3, 10 * time.Minute},
		{"flap-4-2-backward", conjunction{during: flap(4, 2, backwardOnly)}, 1.3, 10 * time.Minute},
		{"flap-30-14", conjunction{during: flap(30, 14, bothWays)}, 1.3, roundTrip + 14*time.Minute},
		{"flap-75-37-forward", conjunction{during: flap(75, 37, forwardOnly)}, 1.3, roundTrip + 37*time.Minute},
		{"return-dark", conjunction{during: outageAt(30*time.Minute, 90*time.Minute, backwardOnly)}, 1.25, time.Minute},
		{"return-late", conjunction{during: outageAt(0, 90*time.Minute, backwardOnly)}, 1.25, time.Minute},
	} {
		for _, payments := range []float64{60e6, fullConjunction} {
			t.Run(fmt.Sprintf("%s/%.0f-million", test.name, payments/1e6), func(t *testing.T) {
				t.Parallel()
				c := test.c
				c.shrink, c.loss, c.payments, c.lightTimes, c.farOnly = 1, 0.02, payments, 1.3, true
				o := c.run(t)
				t.Log(t.Name(), o)
				withinLimit(t, o.took, scale(o.trueFloor, test.limit))
				atMost(t, "the live p99", o.live, test.live)
			})
		}
	}
}
