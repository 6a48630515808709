package link

import (
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/network"
)

func TestLiveEntriesOutlastFarLeadersThatDieAsOftenAsNewsOfThemComes(t *testing.T) {
	t.Parallel()
	w := production(t, 2, 10*time.Second, false, func(l *network.Link) { l.Rate = 250_000 })
	w.rate = 100
	w.run(time.Minute)
	w.watch()
	far := w.outposts[earth2]
	for range 10 {
		far.blocked = []network.Destination{network.Destination(far.leader.slot)} // until its process is back
		far.killLeader(time.Second)
		w.run(20 * time.Second)
	}
	if late := far.lateness(far.usable, 0.99); late > 10*time.Second {
		t.Errorf("entries were up to %v late", late)
	}
}

func TestSendersFollowAReceiverIntoTheFileAndOutOfIt(t *testing.T) {
	t.Parallel()
	w := production(t, 2, time.Second, false, nil)
	for _, receiver := range []string{"added", ""} {
		w.moved = w.net.Clone()
		w.moved.Outposts[earth2].Receiver = receiver
		w.run(time.Minute)
		if to := *w.outposts[earth1].leader.out[0].paced.To.Load(); slices.Contains(to, network.ToReceiver) != (receiver != "") {
			t.Errorf("with the receiver %q, datagrams go to %v", receiver, to)
		}
	}
}

func TestAOneWayRingGoesRoundAllItsDeadReceivers(t *testing.T) {
	t.Parallel()
	net := network.Scaled(3, 3)
	net.Speed, net.Links = 1, slices.DeleteFunc(net.Links, func(l network.Link) bool { return l.To != (l.From+1)%3 })
	w := newWorld(t, net, 3, 1, Options{})
	w.run(2 * time.Minute)
	for _, o := range w.outposts {
		o.receiverDown = true
	}
	w.run(10 * time.Second)
	t.Log(w.until(100*time.Second, w.caughtUp()))
}

// Each address used to cost a round trip and up to 50 beacons, in which no entry got through.
func TestEntriesDoNotWaitWhileEachDeadAddressIsTried(t *testing.T) {
	t.Parallel()
	for delay, limit := range map[time.Duration]time.Duration{time.Second: 45 * time.Second, 70 * time.Second: 11 * time.Minute} {
		w := production(t, 2, delay, true, func(l *network.Link) { l.Rate = 100_000 })
		w.rate = 20
		w.run(5*time.Minute + 2*delay)
		w.outposts[earth2].blocked = []network.Destination{network.ToReceiver, 0, 1}
		w.run(5 * time.Second)
		atMost(t, "the first entries", w.until(time.Hour, w.caughtUp()), limit)
		s := w.outposts[earth1].leader.out[0]
		w.until(time.Hour, func() bool { return slices.Equal(*s.paced.To.Load(), []network.Destination{2}) })
	}
}
