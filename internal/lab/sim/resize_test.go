package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/raftgroup/witness"
)

// resizer is an operator who adds and removes replicas, one at a time at each outpost.
type resizer struct {
	*World
	busy map[entry.Outpost]bool
	done int
}

func (w *World) resizer() *resizer { return &resizer{World: w, busy: map[entry.Outpost]bool{}} }

// list changes one slot in the network file, which reaches each of the outpost's machines in its own time.
func (z *resizer) list(m *Machine, removed bool) {
	for _, peer := range z.Outposts[m.Home] {
		peer.file = peer.networkFile().Clone()
	}
	o := &z.Net.Outposts[m.Home]
	was := o.Listed()
	if int(m.Slot) == len(o.Replicas) {
		o.Replicas = append(o.Replicas, network.Replica{})
	}
	o.Replicas[m.Slot].Removed = removed
	z.Checker.ChangingReplicas(m.Home, was, o.Listed())
	for _, peer := range z.Outposts[m.Home] {
		z.Sim.After(z.upTo(200*ms), func() { peer.file = nil })
	}
}

// follow calls then once the leader says that the change is over.
func (z *resizer) follow(m *Machine, member bool, then func()) {
	z.busy[m.Home] = true
	z.Sim.After(50*ms, func() {
		if leader := z.Leader(m.Home); leader != nil {
			if s := leader.Replica.Standing(); s.HasMajority && s.Changing == 0 && s.Members.Has(m.Slot) == member {
				z.busy[m.Home] = false
				z.Checker.ChangedReplicas(m.Home, s.Applied)
				z.done++
				then()
				return
			}
		}
		z.follow(m, member, then)
	})
}

// add takes the lowest free slot, so that slots are often used again.
func (z *resizer) add(home entry.Outpost) *Machine {
	m := &Machine{w: z.World, Home: home, disk: vfs.NewCrashableMem(), witness: &witness.Memory{}, diskFree: roomy, keys: z.Outposts[home][0].keys}
	for z.Net.Outposts[home].Listed().Has(m.Slot) {
		m.Slot++
	}
	z.list(m, false)
	z.Outposts[home] = slices.Insert(slices.Clone(z.Outposts[home]), int(m.Slot), m)
	m.Start()
	z.follow(m, true, func() {})
	return m
}

func (z *resizer) remove(m *Machine) {
	z.list(m, true)
	z.follow(m, false, func() {
		m.Kill()
		z.Outposts[m.Home] = slices.DeleteFunc(slices.Clone(z.Outposts[m.Home]), func(other *Machine) bool { return other == m })
	})
}

func (z *resizer) wait() {
	z.t.Helper()
	for home := range entry.Outpost(len(z.Outposts)) {
		z.Await(30*time.Second, "the change of replicas at "+z.Net.Name(home), func() bool { return !z.busy[home] })
	}
}

func (s *Storm) harmedAt(home entry.Outpost) (count int) {
	for m := range s.harmed {
		if m.Home == home {
			count++
		}
	}
	return count
}

func (z *resizer) faults(s *Storm, m *Machine) []Fault {
	faults := []Fault{
		{"leave the replicas alone", func() {}},
		{"a calm spell", func() { s.Revive(m.Home); s.Sim.Run(s.upTo(600 * ms)) }},
	}
	if size := len(s.Outposts[m.Home]); !z.busy[m.Home] {
		if size < network.MaxReplicas {
			faults = append(faults, Fault{"add a replica", func() { z.add(m.Home) }})
		}
		if size > 1 && s.harmedAt(m.Home) <= (size-2)/2 {
			faults = append(faults, Fault{"remove it", func() { z.remove(m) }})
		}
	}
	return faults
}

// TestChangingReplicas adds and removes replicas in the storm.
func TestChangingReplicas(t *testing.T) {
	longtest.Slow(t)
	eachPeerSeed(t, func(t *testing.T, v Variant) {
		sim := loop.NewSim(v.Seed)
		net := SmallNetwork(2, pick(sim, 1, 3, 3, 3, 5), func() time.Duration { return pick(sim, 1300*ms, 20*time.Second) })
		var z *resizer
		RunStormOn(t, v, sim, net, func(s *Storm, m *Machine) []Fault {
			if z == nil {
				z = s.resizer()
				s.resizing, s.beforeFinish = z.busy, z.wait
			}
			return z.faults(s, m)
		})
		t.Logf("%d changes", z.done)
	})
}

func TestAnOutpostGrowsToSevenAndShrinksToOneInTheDark(t *testing.T) {
	longtest.Slow(t)
	z := CalmWorld(t).resizer()
	z.Watch()
	stop := z.Load(10)
	z.Blackout(Far, true)
	for range 4 {
		z.add(Far)
		z.wait()
	}
	for i := range 6 {
		leader, _, _ := z.Roles(Far)
		if i%2 == 0 { // one that is dead, and then one that leads
			leader.CutPower()
		}
		z.remove(leader)
		z.wait()
		z.Outposts[Far][0].everywhere((*Machine).CutPower)()
		z.Revive(Far)
		z.Settle(Far)
	}
	for range 2 {
		z.add(Far)
		z.wait()
	}
	z.finishLoad(stop)
}

func TestTwoOfFourAreNoMajority(t *testing.T) {
	z := CalmWorld(t).resizer()
	fourth := z.add(Far)
	z.wait()
	fourth.Kill()
	fourth.Wipe()
	fourth.Start()
	z.Settle(Far)
	z.Await(10*time.Second, "the fourth to vote again", fourth.votes)
	leader, _, _ := z.Roles(Far)
	for _, m := range slices.DeleteFunc(slices.Clone(z.Outposts[Far]), func(m *Machine) bool { return m == leader })[:2] {
		m.Kill()
	}
	z.Require(z.tryOnce(leader) != nil, "two of four acknowledged a payment")
	z.Finish()
}

// In each case an old copy knows of a majority that has since lost its say.
func TestAnOldDiskWaitsForReplicasThatItNeverKnew(t *testing.T) {
	for _, founders := range []int{1, 3} {
		w := NewWorld(t, loop.NewSim(1), SmallNetwork(3, founders, func() time.Duration { return lightTime }))
		w.Heal()
		w.Settle(Far)
		z, first := w.resizer(), w.Outposts[Far][0]
		old, founded := first.copyDisk(), z.Outposts[Far]
		var added []*Machine
		for range 2 {
			added = append(added, z.add(Far))
			z.wait()
		}
		for _, m := range founded[1:] {
			m.CutPower()
		}
		z.Settle(Far) // only the first and those that were added have this
		first.everywhere((*Machine).CutPower)()
		first.disk = old
		for _, m := range founded {
			m.Start()
		}
		z.Sim.Run(3 * time.Second)
		z.Require(first.Replica.Standing().Role == raftgroup.RoleWaiting && z.Leader(Far) == nil, "the founders went on without %v", added)
		z.Finish()
	}
}

func TestAnOutpostWithAVacantSlotIsRestored(t *testing.T) {
	z := CalmWorld(t).resizer()
	backup := z.backUp(Far)
	z.add(Far)
	z.wait()
	z.remove(z.Outposts[Far][1])
	z.wait()
	z.Settle(Far)
	z.Converge()
	z.destroy(Far)
	z.restore(Far, backup, ledger.Restore{})
	z.recovered(Far)
	z.add(Far)
	z.wait()
	z.requireOneLedger()
}
