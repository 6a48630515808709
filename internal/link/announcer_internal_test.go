package link

import (
	"fmt"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/spans"
)

func TestOnlyNewsThatKeepsComingEndsASilence(t *testing.T) {
	const direct, detour = 20 * time.Minute, 45 * time.Minute
	// News counts once it covers a tenth of the silence. A first report may be old, so it ends none.
	for name, c := range map[string]struct{ first, every, silence time.Duration }{
		"after an hour of news": {0, 5 * time.Second, detour - direct},
		"just after a start":    {time.Hour - time.Second, time.Second, detour},
	} {
		a := newAnnouncer(1)
		hear := func(made, delay time.Duration) (quiet time.Duration) {
			a.hearReport(&report{seq: uint64(made), made: made, status: fmt.Append(nil, made), held: make([]spans.Set, 1)}, made+delay)
			return made + delay - a.renewed[0]
		}
		for made := c.first; made <= time.Hour; made += c.every {
			hear(made, direct)
		}
		if quiet := hear(time.Hour+5*time.Second, detour); quiet < c.silence {
			t.Errorf("%s, the last report before a blackout came by a detour, and cut the silence to %v", name, quiet)
		}
		for made := time.Hour + c.silence/9 + time.Second; made < 2*time.Hour; made += 5 * time.Second {
			if quiet := hear(made, detour); quiet != 0 {
				t.Fatalf("%s, reports keep coming by a detour, and the outpost has been quiet for %v", name, quiet)
			}
		}
	}
}
