package link

import (
	"testing"
	"time"
)

func TestATallyReachesTheSenderOfABacklog(t *testing.T) {
	t.Parallel()
	w := newWorld(t, pair(time.Minute, 100_000), 1, 1, Options{GroupBlocks: 32})
	w.rate = 0
	w.run(5 * time.Minute)
	w.grow(earth1, 200_000, earth1)
	for range 60 {
		if w.run(10 * time.Second); w.outposts[earth1].leader.announcer.reports[earth2].tally != (tally{}) {
			return
		}
	}
	t.Error("no tally was sent")
}
