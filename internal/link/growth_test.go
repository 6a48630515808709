package link

import (
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/network"
)

// stations is a network in which each outpost is linked to both Earth stations, at 2 Mbit/s. Its
// statuses are as large as real ones, and the traffic is even.
func stations(t *testing.T, outposts int, delay time.Duration) *world {
	net := network.Scaled(outposts, 1)
	net.Speed, net.Links = 1, net.Links[:2]
	for station := luna; int(station) < outposts; station++ {
		for _, earth := range []entry.Outpost{earth1, earth2} {
			down := network.Link{From: earth, To: station, Delay: delay, Jitter: 50 * time.Millisecond, Rate: 2e6, Loss: 0.02}
			up := down
			up.From, up.To = station, earth
			net.Links = append(net.Links, down, up)
		}
	}
	w := newWorld(t, net, 1, 1, Options{})
	for _, o := range w.outposts {
		o.holdings.Status, o.share = noise[:100+14*outposts], 1/float64(outposts)
	}
	return w
}

// busiest runs for a while, and gives the largest share that was used of a 2 Mbit/s link.
func (w *world) busiest(d time.Duration) (share float64) {
	bytes := map[network.LinkID]int{}
	w.tap = func(id network.LinkID, datagram []byte) { bytes[id] += len(datagram) + network.HeaderBytes }
	w.run(d)
	for id, sent := range bytes {
		if max(id.From, id.To) > earth2 {
			share = max(share, float64(sent)*8/d.Seconds()/2e6)
		}
	}
	return share
}

func TestSixtyFourOutpostsLeaveTheirLinksRoom(t *testing.T) {
	longtest.Only(t)
	if testing.Short() {
		t.Skip("it runs on one thread, and takes minutes under the race detector")
	}
	t.Parallel()
	w := stations(t, 64, 1300*time.Millisecond)
	for _, load := range []struct{ rate, most float64 }{{0, 0.02}, {4000, 0.12}} {
		w.rate = load.rate
		w.run(25 * time.Second)
		w.watch()
		share := w.busiest(45 * time.Second)
		if t.Logf("at %v a second: %.2f%%", load.rate, 100*share); share > load.most {
			t.Errorf("at %v a second a link is %.1f%% full, want at most %v%%", load.rate, 100*share, 100*load.most)
		}
	}
	atMost(t, "p99", w.finalityLateness(), 10*time.Second)
	for _, o := range w.outposts {
		oldest := slices.MaxFunc(o.leader.Status().Outposts, func(a, b OutpostStatus) int { return int(a.Age - b.Age) })
		if oldest.Age > time.Minute {
			t.Errorf("%d's report of %d is %v old", o.id, oldest.Peer.From, oldest.Age)
		}
	}
}

func TestALinkThatStoppedStandingByTakesOver(t *testing.T) {
	t.Parallel()
	w := stations(t, 8, 1300*time.Millisecond)
	w.rate = 4000
	w.run(time.Minute)
	w.setDark(true, earth1, ceres)
	w.watch()
	w.run(time.Minute)
	atMost(t, "the longest wait", w.outposts[ceres].lateness(w.outposts[ceres].usable, 1), 20*time.Second)
	atMost(t, "the longest wait elsewhere", w.outposts[mars].lateness(w.outposts[mars].usable, 1), 20*time.Second)
}
