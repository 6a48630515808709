//go:build long

package link

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/knowntest"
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

// A sender on a ring learns that its gap is wrong only once a report has come the whole way round, and its entries
// then need another lap. The limit is that of TestLopsidedNetworks in lab/sim, which fails so with seed 1000001 at speed 1.
func TestKnownIssueAWrongGapCostsAOneWayRingSeveralLaps(t *testing.T) {
	t.Parallel()
	const limit = 12*time.Minute + 40*time.Second
	net, lap := longRing()
	w, l := newWorld(t, net, 1, 1, Options{}), net.Links[0]
	w.rate = 0
	w.run(10 * time.Second)
	w.announce([]contacts.Contact{{Link: l.ID(), Start: entry.Time(30 * 24 * time.Hour), End: contacts.Forever, Rate: l.Rate, Delay: l.Delay}})
	w.run(2 * time.Second)
	w.grow(l.From, 10)
	took := w.until(3*lap, w.caughtUp())
	knowntest.ExpectFailure(t, took <= limit, "it took %v with a lap of %v, want at most %v", took, lap, limit)
}
