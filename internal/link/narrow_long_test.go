//go:build long

package link

import (
	"fmt"
	"testing"
	"time"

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
