package link

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
)

// small is the reference conjunction at a size that takes a second or two. Its
// stripes are too small for thin parity, and its fixed waits loom larger, so its
// limits are looser than those of the full size in figures_test.go.
var small = conjunction{shrink: 8, loss: 0.02, options: Options{GroupBlocks: 8}}

func atMost(t *testing.T, what string, got, limit time.Duration) {
	t.Helper()
	if t.Log(what, got); got > limit {
		t.Errorf("%s is %v, want at most %v", what, got, limit)
	}
}

func scale(d time.Duration, by float64) time.Duration { return time.Duration(float64(d) * by) }

func TestCatchUp(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	plain := small.run(t)
	t.Log(plain)
	atMost(t, "catch-up", plain.took, scale(plain.floor, 1.4))
	atMost(t, "live p99", plain.live, time.Minute)

	light := shrunk(small.shrink, 0, 0).LightTime(earth1, mars)
	for name, test := range map[string]struct {
		during    func(*world)
		returning []entry.Outpost
		limit     time.Duration
	}{
		"both leaders killed": {during: func(w *world) { killAt(earth1, 3)(w); killAt(mars, 4)(w) }, limit: scale(plain.took, 1.05) + failoverGap},
		"second blackout":     {during: blackoutAt(3, 2), limit: scale(plain.took, 1.05) + 2*light},
		"both links":          {returning: []entry.Outpost{earth1, ceres}, limit: scale(plain.took, 1/1.6)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := small
			c.during, c.returning = test.during, test.returning
			atMost(t, "catch-up", c.run(t).took, test.limit)
		})
	}
}
