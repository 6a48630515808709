//go:build long

package link

import (
	"fmt"
	"testing"

	"meridian.example/meridian/internal/base/entry"
)

func TestFullHealthy(t *testing.T) {
	t.Run("shrink=1", func(t *testing.T) { healthyCatchUps(t, 1) })
}

func TestHealthyCatchUps(t *testing.T) { healthyCatchUps(t, 4) }

// healthyCatchUps brings the links back at several points of the senders' laps round the backlog.
func healthyCatchUps(t *testing.T, shrink float64) {
	number := 0
	for _, returning := range [][]entry.Outpost{{earth1}, {earth1, ceres}} {
		for _, payments := range []float64{200e6, fullConjunction} {
			for lightTimes := 1.3; lightTimes < 7; lightTimes, number = lightTimes+1, number+1 {
				t.Run(fmt.Sprint(number), func(t *testing.T) {
					t.Parallel()
					c, settle := conjunction{
						shrink: shrink, loss: 0.02, payments: payments, lightTimes: lightTimes, returning: returning, farOnly: true,
						options: Options{GroupBlocks: int(256 / shrink / shrink), Intake: Options{}.withDefaults().Intake / shrink},
					}.audit()
					a := settle(c.run(t))
					t.Logf("%d links, %.0f million, dark for %.1f: %v", len(returning), payments/1e6, lightTimes, a)
					if len(returning) == 1 && payments == fullConjunction {
						withinLimit(t, a.taken, scale(a.took, 1.01)) // or else entries waited behind a gap until the link was done
					} else if payments == fullConjunction {
						withinLimit(t, a.took, scale(a.trueFloor, 1.3))
					}
				})
			}
		}
	}
}
