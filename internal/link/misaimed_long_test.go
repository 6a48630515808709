//go:build long

package link

import (
	"fmt"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/network"
)

func TestABacklogFindsTheAddressThatWorks(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		receivers bool
		blocked   []network.Destination
	}{
		"the leader is cut off":     {false, []network.Destination{0}},
		"the receiver has moved":    {true, []network.Destination{network.ToReceiver}},
		"only one follower answers": {true, []network.Destination{network.ToReceiver, 0, 1}},
	} {
		for _, delay := range []time.Duration{time.Second, 70 * time.Second} {
			t.Run(fmt.Sprint(name, delay), func(t *testing.T) {
				t.Parallel()
				w := production(t, 2, delay, c.receivers, func(l *network.Link) { l.Rate = 200_000 })
				w.rate = 20
				w.run(5 * time.Minute)
				w.outposts[earth2].blocked = c.blocked
				w.grow(earth1, 1e6)
				t.Log(w.until(time.Duration(len(c.blocked))*30*time.Minute, w.caughtUp()))
				w.run(5 * time.Minute)
				w.watch()
				if w.run(15 * time.Minute); w.finalityLateness() > 30*time.Second {
					t.Errorf("entries were then up to %v late", w.finalityLateness())
				}
			})
		}
	}
}

// A link that is slower than stated has a full queue, which can drop every beacon.
func TestAnAddressIsKeptWhileItsGroupsArrive(t *testing.T) {
	t.Parallel()
	w := newWorld(t, pair(2*time.Minute, 100_000), 1, 1, Options{})
	w.rate = 20
	w.run(5 * time.Minute)
	w.shortest = 120
	w.grow(earth1, 10e6)
	s, missed := w.outposts[earth1].leader.out[0], 0
	for range 45 {
		if w.run(time.Minute); s.misaimed() {
			missed++
		}
		if s.searching || s.givenUp > 0 {
			t.Fatalf("after %v, the address is thought to be dead", w.now())
		}
	}
	if missed < 10 {
		t.Errorf("beacons were missing for only %d minutes", missed)
	}
}

func TestAReceiverIsKeptThroughLossAndOutages(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{time.Second, 70 * time.Second} {
		w := production(t, 2, delay, true, func(l *network.Link) { l.Rate, l.Loss, l.Burst = 200_000, 0.3, 4 })
		w.rate = 20
		for range 5 {
			for _, dark := range []bool{false, true} {
				w.model(earth1, earth2).Weather.Dark = dark
				w.run(6 * time.Minute)
			}
		}
		if givenUp := w.outposts[earth1].leader.out[0].givenUp; givenUp > 0 {
			t.Errorf("with a delay of %v, %d addresses were given up", delay, givenUp)
		}
	}
}
