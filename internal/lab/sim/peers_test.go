package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
)

// peerFaults each leave a majority of m's outpost well.
func (s *Storm) peerFaults(m *Machine) []Fault {
	longest, rate, delay := pick(s.Sim, 600, 1400, 9000), pick(s.Sim, 10<<10, 100<<10, 1<<20), pick(s.Sim, 20*ms, 150*ms, 700*ms)
	followers := slices.DeleteFunc(slices.Clone(s.Outposts[m.Home]), func(o *Machine) bool { return o == s.Leader(m.Home) })
	first := s.rand.IntN(len(followers))
	a, b := followers[first], followers[(first+1)%len(followers)]
	return []Fault{
		{fmt.Sprint("its messages of over ", longest, " bytes are lost"), func() { m.longest = longest }},
		{fmt.Sprint("its connections carry ", rate, " bytes a second"), func() { m.wiring.rate = rate }},
		{fmt.Sprint("it sends ", delay, " late"), func() { m.sendDelay = delay }},
		{fmt.Sprint(a, " and ", b, " are cut from each other"), func() { a.wiring.apart = b }},
	}
}

// rebootUnreadable cuts the power of m or of its whole outpost. One of m's files then has a bad sector.
func (s *Storm) rebootUnreadable(m *Machine) Fault {
	rebooted := pick(s.Sim, []*Machine{m}, s.Outposts[m.Home])
	return Fault{fmt.Sprint("a bad sector, and power loss at ", rebooted), func() {
		s.noteHarm(m, true)
		for _, each := range rebooted {
			each.CutPower()
		}
		if files := m.files(dataDir); len(files) > 0 {
			m.badSector(pick(s.Sim, pick(s.Sim, files...), dataDir+"/snapshot"))
		}
		for _, each := range rebooted {
			each.Start()
		}
	}}
}

// eachPeerSeed runs a tenth as many seeds as the other storms, and none of theirs.
func eachPeerSeed(t *testing.T, run func(*testing.T, Variant)) {
	const own = 1 << 32
	for seed := *firstSeed; seed < *firstSeed+max(*seeds/10, 1); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			run(t, Variant{Seed: own + seed, Speed: network.DefaultSpeed})
		})
	}
}

// TestFaultsBetweenReplicas adds to the storm messages that are lost by size, narrow and slow connections, cuts between
// followers, and files that can't be read after a reboot.
func TestFaultsBetweenReplicas(t *testing.T) {
	longtest.Slow(t)
	eachPeerSeed(t, func(t *testing.T, v Variant) {
		var w *World
		RunStorm(t, v, func(s *Storm, m *Machine) []Fault {
			w, s.measured = s.World, true
			if !s.mayHarm(m) {
				return s.peerFaults(m)
			}
			return append(s.peerFaults(m), s.rebootUnreadable(m))
		})
		w.requireEveryReplicaReady()
	})
}

// TestAWellMajorityServes leaves each of the faults in place, under load, until the outpost has taken payments in spite of it.
func TestAWellMajorityServes(t *testing.T) {
	longtest.Slow(t)
	eachPeerSeed(t, func(t *testing.T, v Variant) {
		sim := loop.NewSim(v.Seed)
		w := NewWorld(t, sim, SmallNetwork(3, pick(sim, 3, 3, 5), func() time.Duration { return lightTime }))
		s := &Storm{World: w}
		w.measured = true
		w.Heal()
		w.Watch()
		for i := range 4 {
			w.requireEveryReplicaReady()
			leader, follower, _ := w.Roles(Far)
			m := pick(sim, leader, leader, follower)
			stop := w.Load(100)
			w.Sim.Run(w.upTo(300 * ms))
			s.strike(m, s.peerFaults(m)[i:i+1])
			w.Sim.Run(w.upTo(2 * time.Second))
			for range 3 {
				c := w.Submit(w.Bulk(Far, 500))
				w.Await(15*time.Second, "a batch to be answered", func() bool { return c.Answers != nil })
			}
			stop()
			w.Heal()
		}
		w.Finish()
		w.requireEveryReplicaReady()
	})
}

// No follower gets the whole log in the second that a hand-over has, and more is appended whenever one is given up.
func TestALeaderThatCannotSendItsLogInTimeIsReplaced(t *testing.T) {
	t.Parallel()
	w := NewWorld(t, loop.NewSim(1), SmallNetwork(3, 3, func() time.Duration { return lightTime }))
	w.measured = true
	w.Heal()
	w.payEverywhere()
	narrow, _, _ := w.Roles(Far)
	narrow.wiring.rate = 10 << 10
	stop := w.Load(100)
	for range 4 {
		w.Submit(w.Bulk(Far, 500))
	}
	w.Await(8*time.Second, "another leader", func() bool { return w.Leader(Far) != nil && w.Leader(Far) != narrow })
	w.Settle(Far)
	stop()
	w.Finish()
}

// requireEveryReplicaReady waits for a moment at which all replicas vote, follow one leader, and have applied all that it had committed.
func (w *World) requireEveryReplicaReady() {
	w.t.Helper()
	for _, all := range w.Outposts {
		leader, _, _ := w.Roles(all[0].Home)
		commit := leader.Replica.Group().Status().Commit
		w.Await(30*time.Second, "every replica to vote and catch up", func() bool {
			leader := w.Leader(all[0].Home)
			return leader != nil && !slices.ContainsFunc(all, func(m *Machine) bool {
				if !m.votes() {
					return true
				}
				s := m.Replica.Group().Status()
				return s.Leader != leader.Slot || !s.HasMajority || s.Applied < commit
			})
		})
	}
}
