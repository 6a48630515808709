//go:build long

package link

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

// drawnTrouble draws each conjunction's size, and its rhythm or its true rate, so that no rule is tuned to the listed cases.
func drawnTrouble(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		r := rand.New(rand.NewPCG(seed, 2))
		c := conjunction{shrink: 1, loss: 0.02, seed: seed, payments: fullConjunction * (0.5 + r.Float64()/2), lightTimes: 1.3 + r.Float64(), farOnly: true}
		trouble, limit := "", 1.15
		if seed%3 == 2 {
			rate := 2e6 / (2 + 3*r.Float64())
			c.payments, limit = c.payments/2, 1.12
			c.inBlackout, trouble = marsLinksBecome(0, int64(rate)), fmt.Sprintf("%.0f bit/s", rate)
		} else {
			lit := scale(time.Minute, 2+58*r.Float64()*r.Float64()).Round(time.Second)
			flap := rhythm{lit, scale(lit, 0.1+0.7*r.Float64()).Round(time.Second), []direction{bothWays, forwardOnly}[seed%3]}
			c.during, trouble = flap.start, fmt.Sprintf("lit for %v and dark for %v, %s", flap.lit, flap.dark, flap.way)
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			o := c.run(t)
			t.Logf("%s: %.0f million, %s: %v", t.Name(), c.payments/1e6, trouble, o)
			withinLimit(t, o.took, scale(o.trueFloor, limit))
		})
	}
}

// relayTrouble gives Mars 0.5 Mbit/s from Earth for 10.5 hours a day, and 124 kbit/s through Ceres all day. The floor is that of both paths together.
func relayTrouble(t *testing.T) {
	t.Parallel()
	const direct, relayed, lit, day = 500_000, 124_000, 630 * time.Minute, 24 * time.Hour
	for _, left := range []time.Duration{lit, 3 * time.Hour} { // of the pass in which the conjunction ends
		for _, planned := range []bool{true, false} {
			t.Run(fmt.Sprintf("left=%v/planned=%t", left, planned), func(t *testing.T) {
				t.Parallel()
				c := conjunction{shrink: 1, loss: 0.02, rate: relayed, lightTimes: 2.4, farOnly: true, returning: []entry.Outpost{earth1, ceres}}
				c.file = func(n *network.Network) {
					for i := range n.Links {
						if l := &n.Links[i]; isLong(*l) && l.From+l.To == earth1+mars {
							l.Rate = direct
						}
					}
				}
				c.during = func(w *world) {
					var plan []contacts.Contact
					for end := left; end < 4*day; end += day {
						outageAt(end, day-lit, bothWays)(w)
						for _, pass := range twoWay(earth1, mars, max(end-lit, 0).Minutes(), end.Minutes()) {
							pass.Rate, pass.Delay = direct, marsLight
							plan = append(plan, pass)
						}
					}
					if planned {
						w.announce(shifted(plan, w.now()))
					}
				}
				o := c.run(t)
				t.Log(t.Name(), o)
				withinLimit(t, o.took, scale(o.trueFloor, 1.1))
			})
		}
	}
}
