//go:build long

package link

import (
	"fmt"
	"testing"
	"time"
)

// catchUps are the full conjunction, and its quicker stand-in on the narrow channel.
var catchUps = []struct {
	name string
	loss float64
	run  func(t testing.TB, during func(*world)) time.Duration
}{
	{"narrow", narrowLoss, func(t testing.TB, during func(*world)) time.Duration { return narrowCatchUp(t, fullSending, during) }},
	{"reference", 0.02, func(t testing.TB, during func(*world)) time.Duration {
		o := conjunction{shrink: 1, loss: 0.02, during: during}.run(t)
		t.Log(o)
		return o.took
	}},
}

func TestFullFlap(t *testing.T) {
	for _, c := range catchUps {
		for _, way := range []direction{bothWays, forwardOnly, backwardOnly} {
			for _, minutes := range [][2]time.Duration{{4, 2}, {7, 4}, {15, 7}, {22, 11}, {30, 14}, {44, 22}, {60, 30}, {75, 37}} {
				t.Run(fmt.Sprintf("%s/%v/lit=%d,dark=%d", c.name, way, minutes[0], minutes[1]), func(t *testing.T) {
					t.Parallel()
					r := rhythm{lit: minutes[0] * time.Minute, dark: minutes[1] * time.Minute, way: way}
					took, floor := c.run(t, r.start), r.floor(marsLight, fullSending, c.loss)
					t.Logf("%s takes %.1f min, %.3f times the floor of %.1f", t.Name(), took.Minutes(), float64(took)/float64(floor), floor.Minutes())
					limit := scale(floor, 1.3)
					if way == backwardOnly { // the first outage can't be told from one of both links
						limit = max(limit, scale(floor, 1.15)+r.dark)
					}
					withinLimit(t, took, limit)
				})
			}
		}
	}
}

// TestFullOutage starts each outage some time before the moment when an undisturbed catch-up sends
// the last of its backlog.
func TestFullOutage(t *testing.T) {
	for _, c := range catchUps {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			plain := c.run(t, nil)
			t.Logf("undisturbed: %.1f min", plain.Minutes())
			for _, test := range []struct{ lasting, limit time.Duration }{
				{5 * time.Second, 5 * time.Minute},
				{30 * time.Second, 5 * time.Minute},
				{2 * time.Minute, 10 * time.Minute},
				{5 * time.Minute, 20 * time.Minute},
				{15 * time.Minute, 50 * time.Minute},
				{time.Hour, 105 * time.Minute},
			} {
				for _, way := range []direction{bothWays, forwardOnly} {
					for _, before := range []time.Duration{140 * time.Minute, time.Hour, 30 * time.Minute, 11 * time.Minute, time.Minute, 20 * time.Second} {
						t.Run(fmt.Sprintf("for=%v/%v/before=%v", test.lasting, way, before), func(t *testing.T) {
							t.Parallel()
							cost := c.run(t, outageAt(plain-marsLight-before, test.lasting, way)) - plain
							t.Logf("%s costs %.1f min", t.Name(), cost.Minutes())
							withinLimit(t, cost, test.limit)
						})
					}
				}
			}
		})
	}
}
