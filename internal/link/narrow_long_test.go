//go:build long

package link

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

// The entries need about 14 kbit/s. Parity that outlasts nearly every burst would need ten times that.
func TestFinalityKeepsUpOnANarrowLinkWithBurstsOfLoss(t *testing.T) {
	t.Parallel()
	for _, c := range []network.Link{
		{Rate: 40_000, Delay: 1300 * time.Millisecond, Loss: 0.1, Burst: 20},
		{Rate: 64_000, Delay: 1300 * time.Millisecond, Loss: 0.1, Burst: 20},
		{Rate: 64_000, Delay: 2 * time.Minute, Loss: 0.3, Burst: 16},
		{Rate: 40_000, Delay: 2 * time.Minute, Loss: 0.1, Burst: 20},
	} {
		t.Run(fmt.Sprint(c.Rate, c.Delay), func(t *testing.T) {
			t.Parallel()
			w := production(t, 2, c.Delay, true, func(l *network.Link) { l.Rate, l.Loss, l.Burst = c.Rate, c.Loss, c.Burst })
			w.rate, w.outposts[earth1].share, w.outposts[earth2].share = 14_000/8/plainBytes, 1, 0
			w.run(2 * time.Hour)
			far := w.outposts[earth2]
			final, live := far.lateness(far.usable, 1), far.lateness(far.seen, 0.5)
			t.Logf("finality was up to %v late, and half of the entries showed within %v", final, live)
			if final > 8*time.Minute+4*c.Delay || live > 2*time.Minute {
				t.Error("that is too late")
			}
		})
	}
}

// standstillLimit is a little more than a weave takes.
const standstillLimit = 10 * time.Minute

// narrowGains is the times after the return of two narrow links at which Mars gained some of earth-1's entries in order.
// Two tests share the one run.
var narrowGains struct {
	sync.Once
	at  []time.Duration
	lag time.Duration
}

// longestStandstillOnTwoNarrowLinks is the longest that Mars gains none of earth-1's entries in order, from some time
// after the links' return until the catch-up ends.
func longestStandstillOnTwoNarrowLinks(t *testing.T, from time.Duration) (longest time.Duration) {
	narrowGains.Do(func() {
		var gains []time.Duration
		c := conjunction{shrink: 1, loss: 0.02, rate: 250_000, payments: 60e6, lightTimes: 1.3, farOnly: true, returning: []entry.Outpost{earth1, ceres}}
		c.inBlackout = func(w *world) { w.advise(earth1, mars, 1<<40, marsAccounts) }
		c.during = func(w *world) {
			w.rate = peakRate / 20
			inOrder, start := w.outposts[mars].streams().Count(earth1), w.now()
			var each func()
			each = func() {
				if n := w.outposts[mars].streams().Count(earth1); n > inOrder {
					inOrder, gains = n, append(gains, w.now()-start)
				}
				w.after(time.Second, each)
			}
			each()
		}
		narrowGains.lag = c.run(t).lag
		narrowGains.at = gains
	})
	if len(narrowGains.at) == 0 {
		t.Fatal("the catch-up did not end")
	}
	for _, at := range narrowGains.at {
		longest, from = max(longest, at-from), max(at, from)
	}
	return longest
}

// The senders hear of the return after one light time, and what they then send arrives after another.
func TestFinalityKeepsMovingOnTwoNarrowLinks(t *testing.T) {
	t.Parallel()
	atMost(t, "the longest standstill", longestStandstillOnTwoNarrowLinks(t, 2*marsLight), standstillLimit)
}
