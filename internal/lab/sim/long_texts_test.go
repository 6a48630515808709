package sim

import (
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
)

// withLongestNames gives every outpost a name of 32 characters.
func withLongestNames(n *network.Network) *network.Network {
	for i, o := range n.Outposts {
		n.Outposts[i].Name += strings.Repeat("x", 32-len(o.Name))
	}
	return n
}

// Outposts join and leave amid every other fault, while all names and memos are as long as they may be.
func TestRandomFaultsWithLongTexts(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	eachHundredthSeed(t, func(t *testing.T, v Variant) {
		sim, begun := loop.NewSim(v.Seed), false
		v.LongTexts, v.Shops, v.Dated = true, true, v.Seed%2 == 0
		RunStormOn(t, v, sim, withLongestNames(growingNetwork(sim, v, 3)), func(s *Storm, m *Machine) []Fault {
			if !begun {
				begun = true
				s.changeRoster(3 * time.Second)
			}
			return append(s.creditFaults(m), Fault{"heal all for a while", func() { s.Heal(); sim.Run(s.upTo(2 * time.Second)) }})
		})
	})
}

// Restored outposts get their own and others' entries back in whole blocks of such texts.
func TestRandomRestoresWithLongTexts(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	eachHundredthSeed(t, func(t *testing.T, v Variant) {
		sim := loop.NewSim(v.Seed)
		v.Shops = true
		s, stop := beginLossesOn(t, v, sim, withLongestNames(growingNetwork(sim, v, pick(sim, 1, 1, 3))), (*World).LengthenTexts)
		s.furnish = s.users.begin
		s.changeRoster(20 * time.Second)
		t.Logf("%+v", s.run(stop, nil))
	})
}
