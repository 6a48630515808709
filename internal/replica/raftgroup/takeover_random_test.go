package raftgroup_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/raftgroup/takeover"
)

// TestRandomTakeovers has an operator order and abort takeovers at either building, whatever else is wrong. All that is ever applied must be one history.
func TestRandomTakeovers(t *testing.T) { randomTakeovers(t, *seeds/2, abort) }

// TestRandomAbortsWithoutTheVault is the same, but no abort waits for the vault.
func TestRandomAbortsWithoutTheVault(t *testing.T) {
	randomTakeovers(t, *seeds/4, takeover.Order{Abort: true, OnWord: true})
}

func randomTakeovers(t *testing.T, count uint64, abort takeover.Order) {
	longtest.Slow(t)
	for seed := *firstSeed; seed < *firstSeed+count; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := splitCluster(t, seed, []string{"aabb", "aabb", "aabb", "ab"}[seed%4])
			s := newFaultRun(c)
			s.spare = len(c.nodes) // a pair outlasts the loss of no disk
			c.start(c.nodes...)
			s.load()
			for range 80 {
				c.sim.Run(c.upTo([]time.Duration{10 * ms, 200 * ms, 2500 * ms}[c.rand.IntN(3)]))
				if n := c.nodes[c.rand.IntN(len(c.nodes))]; c.rand.IntN(3) == 0 {
					s.strike(n)
				} else {
					s.operate(n, abort)
				}
			}
			s.calm, c.loss, c.vault.silent = true, 0, false
			s.heal()
			s.settleTakeovers()
			c.awaitMembers(len(c.nodes))
			t.Logf("%d takeovers, %d aborts", len(c.vault.Claims), len(c.vault.Voids))
		})
	}
}

func (s *faultRun) buildingAround(n *node) (inside, outside []*node) {
	for _, other := range s.nodes {
		if s.buildingOf(n).Has(other.slot) {
			inside = append(inside, other)
		} else {
			outside = append(outside, other)
		}
	}
	return inside, outside
}

func (s *faultRun) operate(n *node, abort takeover.Order) {
	inside, outside := s.buildingAround(n)
	order := func(o takeover.Order, nodes ...*node) func() {
		return func() {
			for _, each := range nodes {
				if each.process != nil {
					s.order(each, o, inside...)
				}
			}
		}
	}
	split := func() { s.connect(inside, outside); order(plain, inside...)() }
	faults := []fault{
		{"part the buildings, and take over", split},
		{"part the buildings, and take over", split},
		{"lose the other building, and take over", func() { s.cutPower(outside...); order(plain, inside...)() }},
		{"order one survivor", order(plain, n)},
		{"abort at one survivor", order(abort, n)},
		{"abort at both", order(abort, inside...)},
		{"abort halfway", func() { split(); s.sim.After(600*ms+s.upTo(200*ms), order(abort, n)) }},
		{"fail a write halfway", func() { split(); s.sim.After(600*ms+s.upTo(100*ms), func() { s.failSoon(n) }) }},
		{"vouch", func() { s.vouchFor(n) }},
		{"the vault comes or goes", func() { s.vault.silent = s.rand.IntN(3) == 0 }},
		{"heal", s.heal},
		{"heal for a while", func() { s.heal(); s.sim.Run(s.upTo(5 * time.Second)) }},
	}
	f := faults[s.rand.IntN(len(faults))]
	s.logFault(n, f.name)
	f.do()
}

func (s *faultRun) failSoon(n *node) {
	if !s.calm {
		s.atWrite(n, func() { s.tearPower(n) })
	}
}

// vouchFor tells the truth, since no disk here is put back.
func (s *faultRun) vouchFor(n *node) {
	if n.process != nil {
		n.group.Vouch(func(error) {})
	}
}

// settleTakeovers does what `meridian replica takeover` advises, until no attempt is left.
func (s *faultRun) settleTakeovers() {
	unfinished := func(n *node) bool {
		return !n.is(raftgroup.RoleRejoining)() && n.group.TakeoverPhase() != takeover.None
	}
	for range 5 {
		s.sim.Run(5 * time.Second)
		s.heal()
		for _, n := range slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return !unfinished(n) }) {
			s.vouchFor(n)
			s.sim.Run(time.Second)
			s.order(n, abort)
		}
	}
	// A vouch leaps, so the other of two may have had to set its data aside.
	for _, n := range s.nodes {
		if n.is(raftgroup.RoleCandidate)() && n.group.Status().Voters.Count() == 2 {
			s.order(n, plain, n)
		}
	}
}
