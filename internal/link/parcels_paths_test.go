package link

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/parcel"
)

// detour is a chain of outposts whose two ends also have a channel of their own.
func detour(t *testing.T, outposts int, directRate int64) (w *world, last entry.Outpost) {
	net, last := network.Scaled(outposts, 1), entry.Outpost(outposts-1)
	net.Links = nil
	join := func(a, b entry.Outpost, rate int64) {
		net.Links = append(net.Links, network.Link{From: a, To: b, Delay: hop, Rate: rate}, network.Link{From: b, To: a, Delay: hop, Rate: rate})
	}
	for o := range last {
		join(o, o+1, 2_000_000)
	}
	join(0, last, directRate)
	return newWorld(t, net, 1, 1, Options{}), last
}

func TestParcelsLeaveADeadLinkForAPathWithTwoDarkLinksAtATime(t *testing.T) {
	t.Parallel()
	w, last := detour(t, 4, passRate)
	w.detailBytes, w.rate = bankDetails, 0
	w.setDark(true, 0, last) // for good
	const minutes = heldBackFloods + 2
	w.announce(every(2*minutes, twoWay(0, 1, 0, minutes), twoWay(1, 2, minutes, 2*minutes), twoWay(2, last, minutes, 2*minutes)))
	round := func() {
		for _, first := range []bool{true, false} {
			w.setDark(!first, 0, 1)
			w.setDark(first, 2, 1, last)
			w.run(minutes * time.Minute)
		}
	}
	round()
	w.grow(0, 1000)
	arrived := w.detailed(last)
	for range 4 {
		round()
	}
	if !arrived() {
		t.Errorf("it has %v", w.outposts[last].parcels)
	}
}

func TestKnownIssueDetailsStarveOnANarrowDirectLink(t *testing.T) {
	t.Parallel()
	w, last := detour(t, 3, 8000)
	w.detailBytes = 250
	w.run(5 * hop)
	entries, details := w.caughtUp(), w.detailed(last)
	if w.run(10 * hop); !entries() {
		t.Fatal("the wide path has not brought the entries")
	}
	through := w.outposts[last].parcels.of(parcel.Route{Stream: 0, To: last}).Prefix()
	knowntest.ExpectFailure(t, details(), "details have come for %d of %d entries", through, w.outposts[last].streams().Count(0))
}
