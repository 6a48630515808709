//go:build long

package link

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/network"
)

// fullSending is how long the full conjunction's coded bytes take at 2 Mbit/s.
var fullSending = time.Duration(fullConjunction * (1 - share(mars)) * blockBytes * 8 / 2e6 * float64(time.Second))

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
	w := newWorld(t, net, 1, 1, Options{GroupBlocks: 256 / narrowBy})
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

func TestAFlappingLinkStaysNearItsFloor(t *testing.T) {
	t.Parallel()
	r := rhythm{lit: 4 * time.Minute, dark: 2 * time.Minute, way: bothWays}
	atMost(t, "catch-up", narrowCatchUp(t, fullSending, r.start), scale(r.floor(marsLight, fullSending, narrowLoss), 1.15))
}

// A round trip is four of these cycles, so a top-up that waits for a report falls into the dark again. The rhythm
// shows after a round trip and nearly two cycles. An hour is what the alarm "stalled" allows.
func TestALinkThatFlapsOneWayKeepsFinalityMoving(t *testing.T) {
	t.Parallel()
	r := rhythm{lit: 7 * time.Minute, dark: 4 * time.Minute, way: forwardOnly}
	o := conjunction{shrink: 1, thin: 1, loss: 0.02, during: r.start}.run(t)
	atMost(t, "catch-up", o.took, scale(o.trueFloor, 1.15))
	atMost(t, "the longest standstill", o.standstill, time.Hour)
	atMost(t, "the live p99", o.live, r.dark+10*time.Minute)
}
