package link

import (
	"testing"
	"time"
)

// The simulated outposts take 1 to 2 s to commit what they hear, which is far longer than real ones.
func TestShortLinksRecoverWithinSecondsAtSpeed1(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		outposts  int
		receivers bool
		// An outage that is over before the link counts as dark has to wait for a report.
		noticed, unnoticed time.Duration
	}{{2, true, 8, 13}, {2, false, 8, 13}, {3, true, 12, 17}} {
		w := production(t, c.outposts, time.Second, c.receivers, nil)
		for _, partition := range []time.Duration{20, 3, 20, 7, 100, 20} {
			w.run(31300 * time.Millisecond)
			w.setDark(true, earth1, earth2)
			w.run(partition * time.Second)
			w.setDark(false, earth1, earth2)
			took, limit := w.until(5*time.Minute, w.caughtUp()), c.noticed
			if partition < 10 {
				limit = c.unnoticed
			}
			t.Logf("%d outposts, receivers %v: %v after %d s", c.outposts, c.receivers, took, partition)
			if took > limit*time.Second {
				t.Errorf("that is over %d s", limit)
			}
		}
	}
}
