package raftgroup_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/raftgroup/witness"
)

// networkFile is what a node has been told of the slots.
type networkFile struct{ listed, removed network.SlotSet }

// resizing is a storm in which an operator adds and removes replicas. One that is removed is
// left running with its old file, and keeps getting proposals and reads, until its slot is used again.
type resizing struct {
	*faultRun
	file networkFile
	// changing is the node that is being added or removed, if any.
	changing *node
	changes  int
}

func TestRandomChangesOfSize(t *testing.T) {
	longtest.Slow(t)
	for seed := *firstSeed; seed < *firstSeed+*seeds/4; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, seed, []int{3, 1, 3, 5}[seed%4])
			z := &resizing{faultRun: newFaultRun(c, "a bad sector, and power loss everywhere"), file: c.nodes[0].file}
			c.start(c.nodes...)
			z.load()
			for range 60 {
				z.round()
			}
			z.calm, c.loss = true, 0
			z.heal()
			c.await(time.Minute, "the last change", z.settle)
			c.converge()
			t.Logf("%d changes", z.changes)
		})
	}
}

func (z *resizing) round() {
	z.sim.Run(z.upTo([]time.Duration{10 * ms, 200 * ms, 1000 * ms}[z.rand.IntN(3)]))
	z.forgive()
	free, n := z.settle(), z.nodes[z.rand.IntN(len(z.nodes))]
	for _, member := range z.nodes {
		if member.process != nil && z.file.listed.Has(member.slot) {
			z.require(!member.group.Status().Removed, "replica %d is a member, and says that it has been removed", member.slot)
		}
	}
	for _, gone := range z.removed {
		if gone.process != nil && z.rand.IntN(2) == 0 {
			z.propose(gone)
			z.read(gone)
		} else if z.kill(gone); z.rand.IntN(2) == 0 {
			z.revive(gone)
		}
	}
	switch choice := z.rand.IntN(6); {
	case choice == 0 && free && len(z.nodes) < network.MaxReplicas:
		z.add()
	case choice == 1 && free && len(z.nodes) > 1 && len(z.lost) <= (len(z.nodes)-2)/2:
		z.list(n, networkFile{z.file.listed.Without(n.slot), z.file.removed.With(n.slot)})
	case choice <= 2:
		z.heal()
	default:
		z.strike(n)
	}
}

func (z *resizing) add() {
	n := &node{disk: vfs.NewCrashableMem(), witness: &witness.Memory{}}
	for z.file.listed.Has(n.slot) {
		n.slot++
	}
	if gone := z.at(n.slot); slices.Contains(z.removed, gone) {
		z.kill(gone)
		z.removed = slices.DeleteFunc(z.removed, func(other *node) bool { return other == gone })
	}
	z.list(n, networkFile{z.file.listed.With(n.slot), z.file.removed.Without(n.slot)})
	n.file, z.nodes = z.file, append(z.nodes, n)
	z.revive(n)
}

// list gives each of the other nodes a new file, in its own time.
func (z *resizing) list(n *node, file networkFile) {
	z.logFault(n, fmt.Sprintf("the file lists %b", file.listed))
	z.file, z.changing, z.spare = file, n, 1
	for _, other := range z.nodes {
		if other != n {
			z.sim.After(z.upTo(100*ms), func() { other.file = z.file })
		}
	}
}

// settle reports whether no change is under way.
func (z *resizing) settle() bool {
	if leader, n := z.leader(), z.changing; leader != nil && n != nil {
		if s := leader.group.Status(); s.Changing == 0 && s.Members == z.file.listed {
			if z.changing, z.spare, z.changes = nil, 0, z.changes+1; !s.Members.Has(n.slot) {
				z.nodes, z.removed = slices.DeleteFunc(z.nodes, func(other *node) bool { return other == n }), append(z.removed, n)
				n.isolate(false)
				delete(z.lost, n)
			}
		}
	}
	return z.changing == nil
}

func TestARemovedReplicaSaysSo(t *testing.T) {
	c := newCluster(t, 1, 2)
	z := &resizing{faultRun: &faultRun{cluster: c}, file: c.nodes[0].file}
	c.start(c.nodes...)
	gone := c.nodes[1-c.awaitLeader().slot]
	z.list(gone, networkFile{z.file.listed.Without(gone.slot), z.file.removed.With(gone.slot)})
	c.await(time.Minute, "the removal", z.settle)
	c.sim.Run(5 * time.Second)
	if why := gone.group.Status().Why; !strings.Contains(why, "has been removed") {
		t.Errorf("it says %q", why)
	}
}

func TestAReplicaThatWasRemovedWhileItWasDownSaysSo(t *testing.T) {
	c := startedCluster(t, 1, 3)
	z, gone := &resizing{faultRun: &faultRun{cluster: c}, file: c.nodes[0].file}, c.followers()[0]
	c.kill(gone)
	z.list(gone, networkFile{z.file.listed.Without(gone.slot), z.file.removed.With(gone.slot)})
	c.await(time.Minute, "the removal", z.settle)
	c.start(gone)
	c.await(5*time.Second, "it to say so", func() bool { return strings.Contains(gone.group.Status().Why, "has been removed") })
	c.converge()
}

// The peer goes back to a copy from when the slot was vacant, so its word is about the replica before.
func TestAReplicaInAUsedSlotDoesNotTakeItsPredecessorsRemovalForItsOwn(t *testing.T) {
	c := startedCluster(t, 1, 3)
	z, gone, peer := &resizing{faultRun: &faultRun{cluster: c}, file: c.nodes[0].file}, c.followers()[0], c.followers()[1]
	whole := z.file
	z.list(gone, networkFile{whole.listed.Without(gone.slot), whole.removed.With(gone.slot)})
	c.await(time.Minute, "the removal", z.settle)
	c.kill(gone)
	c.converge()
	oldDisk, oldFile := c.copyDisk(peer), peer.file

	next := &node{slot: gone.slot, file: whole, disk: vfs.NewCrashableMem(), witness: &witness.Memory{}}
	c.nodes = append(c.nodes, next)
	z.list(next, whole)
	c.start(next)
	c.await(time.Minute, "the addition", z.settle)
	c.converge()

	c.kill(c.nodes[:2]...)
	peer.disk, peer.file, peer.witness = oldDisk, oldFile, &witness.Memory{}
	c.start(peer)
	c.sim.Run(10 * time.Second)
	s := next.group.Status()
	c.require(s.Leader < 0 && !s.Removed, "it has the leader %d, and says %q", s.Leader, s.Why)
}

// Its peers dial the new address, so the old process hears nothing. It goes on sending what it last knew.
func TestAProcessThatStillRunsDoesNotBlockTheNextInItsSlot(t *testing.T) {
	for _, removed := range []bool{true, false} {
		c := startedCluster(t, 1, 3)
		z, n := &resizing{faultRun: &faultRun{cluster: c}, file: c.nodes[0].file}, c.followers()[0]
		whole := z.file
		if removed {
			z.list(n, networkFile{whole.listed.Without(n.slot), whole.removed.With(n.slot)})
			c.await(time.Minute, "the removal", z.settle)
		}
		next := &node{slot: n.slot, file: whole, disk: vfs.NewCrashableMem(), witness: &witness.Memory{}}
		c.nodes = append(slices.DeleteFunc(c.nodes, func(other *node) bool { return other == n }), next)
		z.list(next, whole)
		c.start(next)
		c.await(10*time.Second, "the next to vote", next.is(raftgroup.RoleFollower))
		c.converge()
	}
}
