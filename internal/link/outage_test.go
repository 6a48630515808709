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

func TestAShortOutageOfASteadyLinkCostsNoRoundTrip(t *testing.T) {
	t.Parallel()
	w := newWorld(t, pair(5*time.Minute, 2e6), 1, 1, Options{})
	outageAt(7*time.Minute, 30*time.Second, bothWays)(w)
	w.run(16 * time.Minute)
	far := w.outposts[earth2]
	atMost(t, "the worst delay", far.lateness(far.usable, 1), 90*time.Second)
}

func TestNoRowsAreSentUntilEveryOutpostReadsThem(t *testing.T) {
	t.Parallel()
	for format, want := range map[byte]bool{1: false, 2: true} {
		w := newWorld(t, pair(5*time.Minute, 500_000), 1, 1, Options{})
		w.format = format
		w.run(6 * time.Minute)
		w.grow(earth1, 1e6)
		rows := false
		for range 300 {
			w.run(time.Second)
			c := w.outposts[earth1].leader.out[0].covers[0]
			rows = rows || c != nil && c.next > 0
		}
		if rows != want {
			t.Errorf("at format %d, rows were sent: %v", format, rows)
		}
	}
}

func TestACoverEndsWhenARestoreTakesItsEntriesAway(t *testing.T) {
	t.Parallel()
	w := newWorld(t, pair(5*time.Minute, 500_000), 1, 1, Options{StripeShards: 256})
	w.rate = 0
	w.run(6 * time.Minute)
	w.grow(earth1, 2e6)
	o := w.outposts[earth1]
	s := o.leader.out[0]
	w.until(5*time.Minute, func() bool { return s.covers[0] != nil && s.covers[0].next > 0 })
	o.holdings.Streams = make(fakeStreams, 2)
	w.run(time.Minute) // the world fails the test if what is no longer held is asked for
	if s.covers[0] != nil {
		t.Error("the cover goes on")
	}
}
