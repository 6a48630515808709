package link

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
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

// floor is light time plus the time that the link is lit for long enough to carry the coded bytes,
// which alone would take sending, with their IP headers and what is lost.
func (r rhythm) floor(light, sending time.Duration, loss float64) time.Duration {
	sending = scale(sending, (1+float64(network.HeaderBytes)/network.MaxDatagram)/(1-loss))
	if r.way != backwardOnly {
		sending += time.Duration(int64(sending/r.lit) * int64(r.dark))
	}
	return light + sending
}

const (
	marsLight = 22 * time.Minute
	// The narrow channel has the Mars channel's light time and as many seconds in a stripe, at a
	// sixteenth of its rate. Its loss is lower, so that its small stripes need about as much parity.
	narrowBy   = 16
	narrowLoss = 0.002
)

// narrowCatchUp is how long a backlog takes over the narrow channel once it returns. The backlog's
// coded bytes alone would take sending.
func narrowCatchUp(t testing.TB, sending time.Duration, during func(*world)) time.Duration {
	net := pair(marsLight, 2e6/narrowBy)
	for i := range net.Links {
		net.Links[i].Loss = narrowLoss
	}
	w := newWorld(t, net, 1, 1, Options{StripeShards: 8192 / narrowBy})
	w.rate = peakRate / narrowBy
	for _, o := range w.outposts {
		o.holdings.Status = o.holdings.Status[:400/narrowBy]
	}
	w.run(marsLight + 3*time.Minute)
	w.setChannelDark(bothWays, true)
	w.run(4 * marsLight)
	w.grow(earth1, sending.Seconds()*2e6/narrowBy/8/blockBytes)
	w.run(marsLight + 10*time.Minute)
	w.setChannelDark(bothWays, false)
	if during != nil {
		during(w)
	}
	return w.until(12*time.Hour, w.caughtUp())
}

// The sender learns of these outages 22 or 44 minutes after it has sent the last of its backlog.
func TestAnOutageAtTheEndOfABacklogCostsNoRoundTrip(t *testing.T) {
	t.Parallel()
	const sending = 25 * time.Minute
	plain := narrowCatchUp(t, sending, nil)
	lastSent := plain - marsLight
	hiccup := outageAt(lastSent-4*time.Minute, 30*time.Second, forwardOnly)
	for name, test := range map[string]struct {
		during func(*world)
		cost   time.Duration
	}{
		"30 s in the last minute": {outageAt(lastSent-20*time.Second, 30*time.Second, bothWays), 5 * time.Minute},
		"2 minutes one way":       {outageAt(lastSent-4*time.Minute, 2*time.Minute, forwardOnly), 10 * time.Minute},
		"30 s, and then both leaders die": {func(w *world) {
			hiccup(w)
			for _, o := range w.outposts {
				o.replicas = append(o.replicas, o.start())
				w.after(lastSent-time.Minute, func() { o.killLeader(failoverGap) })
			}
		}, 10 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			atMost(t, "the cost", narrowCatchUp(t, sending, test.during)-plain, test.cost)
		})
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
