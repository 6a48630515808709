package link

import (
	"fmt"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/network"
)

func TestPassesOfASecondKeepFinalityMoving(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	const second = 1.0 / 60
	plan := every(1, pass(earth1, mars, 0, second), pass(mars, earth1, 0.5, 0.5+second))
	w, ideal := passWorld(t, plan, plan, earth1)
	w.rate = 1 // one pass could carry an hour of this
	late := w.recordFinality(40*time.Minute, time.Hour).beyond(ideal)[mars].quantile(0.95)
	atMost(t, "finality beyond what the contacts allow", late, soon)
}

// Each direction has one pass a minute. A backlog that fills ten must cross in twenty.
func TestABacklogCrossesInPassesShorterThanATick(t *testing.T) {
	t.Parallel()
	const rate, passes = 2_000_000, 10
	for _, c := range []struct{ planned, actual time.Duration }{
		{time.Second, time.Second},
		{200 * time.Millisecond, 200 * time.Millisecond},
		{time.Second, 400 * time.Millisecond},
	} {
		for _, start := range []time.Duration{100 * time.Millisecond, 600 * time.Millisecond} {
			t.Run(fmt.Sprint(c, start), func(t *testing.T) {
				t.Parallel()
				plan := func(length time.Duration) []contacts.Contact {
					from, to := start.Minutes(), (start + length).Minutes()
					list := every(1, pass(earth1, earth2, from, to), pass(earth2, earth1, 0.5+from, 0.5+to))
					for i := range list {
						list[i].Rate, list[i].Delay = rate, time.Second
					}
					return list
				}
				net := network.Scaled(2, 1)
				for i := range net.Links {
					net.Links[i].Rate, net.Links[i].Delay = rate, time.Second
				}
				w := newWorld(t, net, 1, 0, Options{})
				w.rate = 0
				w.follow(newPlan(t, 0, plan(c.actual)))
				w.announce(plan(c.planned))
				w.run(2*time.Minute + 10*time.Second)
				w.grow(earth1, passes*c.actual.Seconds()*rate/8/blockBytes)
				atMost(t, "catch-up", w.until(3*time.Hour, w.caughtUp()), 2*passes*time.Minute)
			})
		}
	}
}
