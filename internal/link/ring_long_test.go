//go:build long

package link

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

// longRing is sixteen outposts on a one-way ring, and the light time of one lap.
func longRing() (net *network.Network, lap time.Duration) {
	const near, middle, far = 1300 * time.Millisecond, 20 * time.Second, 70 * time.Second
	delays := []time.Duration{near, near, far, near, middle, near, middle, middle, near, near, near, far, near, middle, far, near}
	net = network.Scaled(len(delays), 1)
	net.Links, net.Speed = nil, 1
	for i, delay := range delays {
		net.Links = append(net.Links, network.Link{
			From: entry.Outpost(i), To: entry.Outpost((i + 1) % len(delays)), Delay: delay, Jitter: time.Second, Rate: 2_000_000,
		})
		lap += delay
	}
	return net, lap
}

// ringWithAWrongGap is given a plan, after some time, by which its first link is dark for a month.
func ringWithAWrongGap(t *testing.T, after time.Duration) (_ *world, lap time.Duration) {
	t.Parallel()
	net, lap := longRing()
	w, l := newWorld(t, net, 1, 1, Options{}), net.Links[0]
	w.rate = 0
	w.run(after)
	w.announce([]contacts.Contact{{Link: l.ID(), Start: entry.Time(30 * 24 * time.Hour), End: contacts.Forever, Rate: l.Rate, Delay: l.Delay}})
	w.run(2 * time.Second)
	return w, lap
}

// ringLimit is that of TestLopsidedNetworks in lab/sim.
const ringLimit = 12*time.Minute + 40*time.Second

// A sender on a ring learns that its gap is wrong only once a report has come the whole way round, and its entries then need another lap.
func TestAWrongGapCostsAOneWayRingLittleMoreThanTwoLaps(t *testing.T) {
	w, lap := ringWithAWrongGap(t, 10*time.Second)
	w.grow(0, 10)
	atMost(t, "the entries' way round", w.until(3*lap, w.caughtUp()), ringLimit)
}

// The report that asks for the lost entries must cross the link that rests.
func TestAWrongGapDoesNotHoldUpOtherRepairsOnARing(t *testing.T) {
	const from = 12
	w, lap := ringWithAWrongGap(t, 15*time.Minute)
	w.model(from, from+1).Weather.Dark = true
	w.grow(from, 10)
	w.run(30 * time.Second)
	w.model(from, from+1).Weather.Dark = false
	atMost(t, "the repair's way round", w.until(4*lap, w.caughtUp()), ringLimit)
}
