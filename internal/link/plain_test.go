package link

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/storage/block"
)

// The far end can't read a block that has a model until the backlog before it has come, which here takes an hour.
func TestNewEntriesCanBeReadBehindABacklog(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	const delay = 2 * time.Minute
	for name, test := range map[string]struct {
		rate      float64 // entries a second at earth-1
		happening func(*world)
		limit     time.Duration
	}{
		"a stall ends in a burst":              {100, func(w *world) { w.outposts[earth1].owed += 5 * block.Size }, 40 * time.Second},
		"a stream fills a block in every tick": {1.1 * block.Size, func(*world) {}, time.Minute},
		"stripes are lost": {500, func(w *world) {
			w.model(earth1, earth2).Weather.Dark = true
			w.after(40*time.Second, func() { w.model(earth1, earth2).Weather.Dark = false })
		}, 2*delay + 4*time.Minute},
		"stripes are lost, and their sender dies": {500, func(w *world) {
			w.model(earth1, earth2).Weather.Dark = true
			w.after(40*time.Second, func() { w.model(earth1, earth2).Weather.Dark = false })
			w.after(2*time.Minute, func() { w.outposts[earth1].killLeader(failoverGap) })
		}, 2*delay + 4*time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, pair(delay, 1_000_000), 1, 1, Options{})
			near, far := w.outposts[earth1], w.outposts[earth2]
			near.replicas, far.share, w.rate = append(near.replicas, near.start()), 0, 0
			w.run(delay + time.Minute)
			w.grow(earth1, 1e8)
			w.run(delay)
			w.rate = test.rate / near.share
			w.run(delay)
			w.watch()
			test.happening(w)
			w.run(delay + test.limit + 2*time.Minute)
			atMost(t, "the worst wait beyond light time", far.lateness(far.seen, 1), test.limit)
		})
	}
}
