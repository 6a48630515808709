package link

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
)

// direction is which links of a channel from earth-1 go dark.
type direction string

const (
	bothWays     direction = "both"
	forwardOnly  direction = "forward"
	backwardOnly direction = "backward"
)

// setChannelDark darkens the Mars channel, or its stand-in in a pair.
func (w *world) setChannelDark(way direction, dark bool) {
	far := min(mars, entry.Outpost(len(w.outposts)-1))
	w.model(earth1, far).Weather.Dark = dark && way != backwardOnly
	w.model(far, earth1).Weather.Dark = dark && way != forwardOnly
}

func outageAt(start, lasting time.Duration, way direction) func(*world) {
	return func(w *world) {
		w.after(start, func() { w.setChannelDark(way, true) })
		w.after(start+lasting, func() { w.setChannelDark(way, false) })
	}
}

// rhythm is a channel that is lit and dark by turns.
type rhythm struct {
	lit, dark time.Duration
	way       direction
}

func (r rhythm) start(w *world) {
	outageAt(r.lit, r.dark, r.way)(w)
	w.after(r.lit+r.dark, func() { r.start(w) })
}

func TestAShortOutageOfASteadyLinkCostsNoRoundTrip(t *testing.T) {
	t.Parallel()
	w := newWorld(t, pair(5*time.Minute, 2e6), 1, 1, Options{})
	outageAt(7*time.Minute, 30*time.Second, bothWays)(w)
	w.run(16 * time.Minute)
	far := w.outposts[earth2]
	atMost(t, "the worst delay", far.lateness(far.usable, 1), 90*time.Second)
}
