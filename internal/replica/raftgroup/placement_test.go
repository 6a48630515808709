package raftgroup_test

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/raftgroup/witness"
)

// place is a machine that a replica has left: the disk and the witness agree, and both are out of date.
type place struct {
	disk    *vfs.MemFS
	witness *witness.Memory
}

// move stops a replica, and leaves it ready to start from a copy of its disk on another machine.
func (c *cluster) move(n *node) place {
	c.kill(n)
	left := place{c.copyDisk(n), n.witness}
	n.reboot()
	return left
}

func (c *cluster) moveBack(n *node, to place) {
	c.kill(n)
	n.disk, n.witness = to.disk, to.witness
}

func (c *cluster) vouch(n *node) {
	vouched := &proposal{}
	n.group.Vouch(func(err error) { c.settle(vouched, err) })
	c.must(c.outcome(vouched))
}

func (c *cluster) requireNoService(nodes ...*node) {
	c.t.Helper()
	for range 3 {
		c.sim.Run(3 * time.Second)
		for _, n := range nodes {
			c.require(errors.Is(c.outcome(c.propose(n)), raftgroup.ErrNoMajority), "slot %d took a proposal", n.slot)
			c.require(errors.Is(c.outcome(c.read(n)), raftgroup.ErrNoMajority), "slot %d served a read", n.slot)
		}
	}
}

// A replica moves, commits with the least majority, and comes back to its first machine while the other holders are down.
func TestStaleWitnessDoesNotVote(t *testing.T) {
	meanwhile := map[string]func(c *cluster, moved *node, others []*node){
		"nothing": func(*cluster, *node, []*node) {},
		"every machine reboots": func(c *cluster, _ *node, _ []*node) {
			c.cutPower(c.nodes...)
			c.start(c.nodes...)
		},
		"the peers are rebuilt": func(c *cluster, _ *node, others []*node) {
			for _, n := range others {
				c.kill(n)
				n.wipe()
				n.reboot()
				c.start(n)
				c.converge()
			}
		},
	}
	for name, do := range meanwhile {
		t.Run(name, func(t *testing.T) {
			eachSize(t, []int{3, 5, 7}, func(_ *testing.T, c *cluster) {
				moved, others := c.nodes[0], c.nodes[1:]
				behind, holders := others[:len(others)/2], others[len(others)/2:]
				first := c.move(moved)
				c.start(moved)
				c.converge()
				do(c, moved, others)
				c.converge()
				c.kill(behind...)
				c.commit(20)
				c.kill(holders...)
				c.moveBack(moved, first)
				c.start(moved)
				c.start(behind...)
				c.requireNoService(moved, behind[0])
				c.start(holders...)
				c.converge()
			})
		})
	}
}

// Of five, one peer is down throughout and knows of neither move. The two old disks must not back each other.
func TestTwoStaleWitnessesDoNotVote(t *testing.T) {
	for seed := range uint64(10) {
		c := startedCluster(t, seed, 5)
		a, b, unaware := c.nodes[0], c.nodes[1], c.nodes[2]
		c.kill(unaware)
		var firsts []place
		for _, n := range []*node{a, b} {
			firsts = append(firsts, c.move(n))
			c.start(n)
			c.converge()
		}
		c.commit(20)
		c.kill(c.nodes...)
		c.moveBack(a, firsts[0])
		c.moveBack(b, firsts[1])
		c.start(a, b, unaware)
		c.requireNoService(a, b, unaware)
		c.start(c.nodes[3:]...)
		c.converge()
	}
}

// The first process is only paused while its copy runs, and the request for its vote is the first thing that it hears.
func TestPausedOriginalDoesNotVote(t *testing.T) {
	for seed := range uint64(10) {
		c := startedCluster(t, seed, 3)
		holder, f := c.leader(), c.followers()
		moved, behind := f[0], f[1]
		moved.pause(true)
		original := *moved
		moved.disk, moved.process = c.copyDisk(moved), nil
		moved.reboot()
		c.start(moved)
		c.converge()
		behind.isolate(true)
		c.commit(20)
		c.kill(holder, moved)
		behind.isolate(false)
		*moved = original
		c.drop = func(_, _ *node, msg []byte) bool { return !raftgroup.IsRaftMessage(msg) }
		moved.pause(false)
		c.sim.Run(5 * time.Second)
		c.require(c.leader() == nil, "an old disk helped to elect a leader")
		c.drop = nil
		c.requireNoService(moved, behind)
		c.start(holder)
		c.converge()
	}
}

// The witness is of no use for a disk that has run on elsewhere, but the disk is sound, and is kept.
func TestDiskThatReturnsWithNewsIsKept(t *testing.T) {
	eachSize(t, []int{1, 3, 5}, func(_ *testing.T, c *cluster) {
		n := c.nodes[0]
		first := c.move(n)
		c.start(n)
		c.commit(20)
		c.converge()
		c.moveBack(n, place{n.disk, first.witness})
		c.start(n)
		c.converge()
		c.require(n.group.Status().ID == 1, "it was rebuilt")
	})
}

// A copy of every folder runs on the same machines, as in a rehearsal, and then the originals are started again.
func TestOriginalsThatACopyHasOutrunAreKept(t *testing.T) {
	c := startedCluster(t, 1, 3)
	c.commit(20)
	c.converge()
	c.kill(c.nodes...)
	var originals []*vfs.MemFS
	for _, n := range c.nodes {
		originals = append(originals, c.copyDisk(n))
	}
	c.start(c.nodes...)
	c.sim.Run(5 * time.Second)
	c.kill(c.nodes...)
	for i, n := range c.nodes {
		n.disk = originals[i]
	}
	c.start(c.nodes...)
	c.requireNoService(c.nodes...)
	for _, n := range c.nodes {
		why := n.group.Status().Why
		c.require(strings.Contains(why, "another copy") && strings.HasSuffix(why, "delete "+n.witness.Place()), "it says: %s", why)
	}
	c.kill(c.nodes...)
	for _, n := range c.nodes {
		n.reboot()
	}
	c.start(c.nodes...)
	c.converge()
}

func TestAnyMajorityOfRestartedReplicasServes(t *testing.T) {
	for _, size := range []int{1, 3, 5, 7} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			c := startedCluster(t, 1, size)
			for first := range size {
				c.kill(c.nodes...)
				for i := range size/2 + 1 {
					c.start(c.nodes[(first+i)%size])
				}
				c.converge()
			}
		})
	}
}

// A disk that is vouched for begins a placement, which ends the one on the machine that it came from.
func TestVouchEndsEarlierPlacements(t *testing.T) {
	c := startedCluster(t, 1, 3)
	moved, peer, absent := c.nodes[0], c.nodes[1], c.nodes[2]
	c.kill(absent)
	first := c.move(moved)
	c.start(moved)
	c.vouch(moved)
	c.converge()
	c.moveBack(moved, first)
	c.start(moved)
	c.requireNoService(moved, peer)
	c.start(absent)
	c.converge()
}

func TestPeerWithAFullDiskStillKeepsAPlacement(t *testing.T) {
	for _, errno := range []syscall.Errno{syscall.ENOSPC, syscall.EDQUOT} {
		c := startedCluster(t, 1, 3)
		c.sim.Run(time.Second)
		f := c.followers()
		full, rebooted := f[0], f[1]
		full.onWrite = func(errorfs.Op) error { return errors.Join(errno, errorfs.ErrInjected) }
		c.cutPower(rebooted)
		c.start(rebooted)
		c.await(time.Second, "the rebooted replica to vote", rebooted.is(raftgroup.RoleFollower))
		c.require(full.fatal == nil, "its peer halted: %v", full.fatal)
	}
}
