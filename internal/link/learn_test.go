package link

import (
	"cmp"
	"math"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/network"
)

// marsLinksState changes what the file says of the channel between earth-1 and Mars. Zero keeps a
// figure as it is.
func marsLinksState(delay time.Duration, rate int64) func(*network.Network) {
	return func(net *network.Network) {
		for i := range net.Links {
			if l := &net.Links[i]; l.From == earth1 && l.To == mars || l.From == mars && l.To == earth1 {
				l.Delay, l.Rate = cmp.Or(delay, l.Delay), cmp.Or(rate, l.Rate)
			}
		}
	}
}

// marsLinksBecome changes what that channel really does.
func marsLinksBecome(delay time.Duration, rate int64) func(*world) {
	return func(w *world) {
		w.setDelay(delay, mars)
		w.setRate(rate, mars)
	}
}

// knows checks an outpost's figures for a link, to within 5 seconds and 6%.
func (o *outpost) knows(id network.LinkID, delay time.Duration, rate int64) {
	o.t.Helper()
	got, _ := o.leader.Status().Network.Link(id)
	if (got.Delay-delay).Abs() > 5*time.Second || math.Abs(float64(got.Rate)/float64(rate)-1) > 0.06 {
		o.t.Errorf("at %v, %d takes %v for %v and %d bit/s, want %v and %d", o.now(), o.id, id, got.Delay, got.Rate, delay, rate)
	}
}

var outward = network.LinkID{From: earth1, To: earth2}

func TestCatchUpIsAsQuickWithAWrongDelay(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, delay := range []time.Duration{70 * time.Second, 7 * time.Minute} {
		t.Run(delay.String(), func(t *testing.T) {
			t.Parallel()
			right, wrong := small, small
			right.file, wrong.inBlackout = marsLinksState(delay, 0), marsLinksBecome(delay, 0)
			atMost(t, "catch-up", wrong.run(t).took, scale(right.run(t).took, 1.05))
		})
	}
}

func TestDelayIsLearnedWhateverTheClocksSay(t *testing.T) {
	t.Parallel()
	w := newWorld(t, pair(2*time.Minute, 500_000), 2, 1, Options{})
	near, far := w.outposts[earth1], w.outposts[earth2]
	far.skew = -3 * time.Hour
	w.setDelay(5*time.Minute, earth2)
	w.run(16 * time.Minute) // a light time to hear a report, and a round trip
	near.knows(outward, 5*time.Minute, 500_000)

	near.skew += 24 * time.Hour
	w.run(2 * time.Minute)
	near.knows(outward, 5*time.Minute, 500_000)
	w.run(10 * time.Minute)
	if age := near.leader.Status().Outposts[0].Age; age < 5*time.Minute-5*time.Second || age > 6*time.Minute {
		t.Errorf("the far end's report is %v old", age)
	}

	// Every process restarts in the dark, and the delay changes again.
	w.setDark(true, earth1, earth2)
	w.run(7 * time.Minute)
	for range near.replicas {
		near.killLeader(failoverGap)
		w.run(time.Minute)
	}
	near.knows(outward, 5*time.Minute, 500_000)
	w.setDelay(3*time.Minute, earth2)
	w.setDark(false, earth1, earth2)
	w.run(3*time.Minute + 30*time.Second)
	near.knows(outward, 3*time.Minute, 500_000)
}

func TestAWrongDelayCostsAFailoverNothing(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	const truth = 4 * time.Minute
	deliver := func(file time.Duration) time.Duration {
		w := newWorld(t, pair(file, 250_000), 2, 1, Options{})
		w.rate = 0
		w.setDelay(truth, earth2)
		w.run(2*truth + time.Minute) // a light time to hear a report, and one for the first beacon
		w.grow(earth1, 6e6)
		w.after(10*time.Minute, func() { w.outposts[earth1].killLeader(failoverGap) })
		return w.until(2*time.Hour, w.caughtUp())
	}
	atMost(t, "delivery", deliver(time.Minute), scale(deliver(truth), 1.05))
}

func TestRoutesFollowTheLearnedDelay(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	w := newWorld(t, nearby(), 1, 1, Options{})
	w.setDelay(9*time.Minute, mars) // the way through Ceres takes five and a half
	w.run(20 * time.Minute)
	for _, o := range w.outposts {
		o.knows(network.LinkID{From: mars, To: earth1}, 9*time.Minute, 2e6)
		if cost := o.leader.routes.cost[mars][earth1]; cost > 6*time.Minute {
			t.Errorf("%d expects Mars's entries to take %v", o.id, cost)
		}
	}
}

func TestASlowLinkIsFoundInOtherConditions(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	for name, test := range map[string]struct {
		delay       time.Duration
		rate        int64
		loss, burst float64
	}{
		"a sixth of its rate": {time.Minute, 167_000, 0.02, 1},
		"lossy too":           {time.Minute, 500_000, 0.1, 1},
		"bursts":              {time.Minute, 500_000, 0.02, 20},
		"short":               {time.Second, 500_000, 0.02, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			net := pair(test.delay, 1e6)
			for i := range net.Links {
				net.Links[i].Loss, net.Links[i].Burst = test.loss, test.burst
			}
			w := newWorld(t, net, 1, 1, Options{GroupBlocks: 32})
			w.run(2 * time.Minute)
			w.setRate(test.rate, earth2)
			w.grow(earth1, 1e8)
			w.run(7 * time.Minute)
			w.outposts[earth1].knows(outward, test.delay, test.rate)
		})
	}
}

// holdBack is a pause at the far end of the outward link. What is sent at first waits in its socket, and the rest is lost.
func (w *world) holdBack(buffered, pause time.Duration) {
	var waiting [][]byte
	w.tap = func(id network.LinkID, datagram []byte) {
		if id == outward {
			waiting = append(waiting, datagram)
		}
	}
	w.models[outward].Weather.Dark = true
	w.run(buffered)
	w.tap = nil
	w.run(pause - buffered)
	w.models[outward].Weather.Dark = false
	for _, datagram := range waiting {
		w.outposts[outward.To].arrive(network.ToReceiver, datagram)
	}
}

func TestBeaconsThatWaitedOutAPauseChangeNoDelay(t *testing.T) {
	t.Parallel()
	const delay, rate = 5 * time.Minute, 500_000
	w := newWorld(t, pair(delay, rate), 1, 1, Options{})
	w.rate = 0
	w.run(3 * delay)
	w.holdBack(2*time.Minute, 30*time.Minute)
	for end := w.now() + 3*delay; w.now() < end && !t.Failed(); w.run(10 * time.Second) {
		for _, o := range w.outposts {
			o.knows(outward, delay, rate)
		}
	}
}

// A paused process reads the beacons that waited. If it stalls again between two, the second seems to be on time.
func TestBeaconsThatWaitedChangeNoDelayAfterMoreStalls(t *testing.T) {
	t.Parallel()
	const delay, pause = 5 * time.Minute, 20 * time.Minute
	w := newWorld(t, pair(delay, 2e6), 1, 1, Options{})
	w.run(3 * delay)
	far := w.outposts[earth2].leader
	r, paused := far.in[earth1], far.Clock().Add(-delay)
	w.setChannelDark(bothWays, true)
	w.run(pause)
	r.ahead = nil // as after any silence
	for i := range time.Duration(12) {
		waited := beacon{clock: paused.Add(i * far.timing.round), pace: 2e6}
		if err := r.hearBeacon(waited.shard(), w.now()); err != nil {
			t.Fatal(err)
		}
		if r.delay > delay+5*time.Second {
			t.Fatalf("after %d beacons the delay is measured as %v, where it is %v", i+1, r.delay, delay)
		}
		if i%4 != 3 {
			w.run(far.timing.round)
		}
	}
}
