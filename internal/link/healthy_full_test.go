//go:build long

package link

import (
	"fmt"
	"testing"

	"meridian.example/meridian/internal/base/entry"
)

// TestFullHealthy brings the links back at several points of the senders' laps round the backlog.
func TestFullHealthy(t *testing.T) {
	for _, shrink := range []float64{1, 4} {
		for _, returning := range [][]entry.Outpost{{earth1}, {earth1, ceres}} {
			for _, payments := range []float64{200e6, fullConjunction} {
				for lightTimes := 1.3; lightTimes < 7; lightTimes++ {
					t.Run(fmt.Sprintf("shrink=%v/links=%d/%.0f-million/dark=%.1f", shrink, len(returning), payments/1e6, lightTimes), func(t *testing.T) {
						t.Parallel()
						c, settle := conjunction{
							shrink: shrink, loss: 0.02, payments: payments, lightTimes: lightTimes, returning: returning, farOnly: true,
							options: Options{GroupBlocks: int(256 / shrink / shrink), Intake: Options{}.withDefaults().Intake / shrink},
						}.audit()
						a := settle(c.run(t))
						if t.Log(t.Name(), a); len(returning) == 1 && payments == fullConjunction {
							withinLimit(t, a.taken, scale(a.took, 1.01)) // or else entries waited behind a gap until the link was done
						} else if payments == fullConjunction {
							withinLimit(t, a.took, scale(a.trueFloor, 1.3))
						}
					})
				}
			}
		}
	}
}
