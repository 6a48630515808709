package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
)

// lopsidedNetwork is a one-way ring, whose links come first, and some more
// one-way links. They are of any speed and length.
func lopsidedNetwork(sim *loop.Sim, outposts, replicas int) *network.Network {
	n := network.Scaled(outposts, replicas)
	n.Links = nil
	join := func(from, to int) {
		l := network.Link{
			From: entry.Outpost(from), To: entry.Outpost(to), Delay: pick(sim, 1300*ms, 1300*ms, 20*time.Second, 70*time.Second),
			Jitter: time.Second, Rate: pick[int64](sim, 50_000, 2_000_000, 100_000_000), Loss: pick(sim, 0, 0.02),
		}
		if from != to && !slices.ContainsFunc(n.Links, func(other network.Link) bool { return other.ID() == l.ID() }) {
			n.Links = append(n.Links, l)
		}
	}
	ring := sim.Rand.Perm(outposts)
	for i, from := range ring {
		join(from, ring[(i+1)%outposts])
	}
	for _, l := range n.Links[:pick(sim, 0, outposts/2, outposts)] {
		join(int(l.To), int(l.From))
	}
	for range sim.Rand.IntN(outposts) {
		join(sim.Rand.IntN(outposts), sim.Rand.IntN(outposts))
	}
	return n
}

// TestLopsidedNetworks is TestRandomFaults where few links have an opposite, so
// that a sender hears of its link only by way of other outposts. Links outside
// the ring may be lost for good.
func TestLopsidedNetworks(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	EachSeed(t, lopsidedStorm)
}

// This seed draws a one-way ring of 16 outposts, and a contact plan that wrongly has one of its links dark.
func TestALongRingWithAWrongContactPlanConverges(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	lopsidedStorm(t, Variant{Seed: 1000001, Speed: 1})
}

func lopsidedStorm(t *testing.T, v Variant) {
	sim := loop.NewSim(v.Seed)
	outposts, replicas := pick(sim, 3, 4, 4, 6, 16), 3
	if outposts > 4 {
		replicas = 1
	}
	RunStormOn(t, v, sim, lopsidedNetwork(sim, outposts, replicas), func(s *Storm, m *Machine) []Fault {
		faults := s.linkFaults(m)
		if spare := s.Net.Links[outposts:]; len(spare) > 0 && s.rand.IntN(2) == 0 {
			id := pick(sim, spare...).ID()
			faults = append(faults, Fault{fmt.Sprint("link ", id, " is lost for good"), func() { s.severed = append(s.severed, id) }})
		}
		return faults
	})
}
