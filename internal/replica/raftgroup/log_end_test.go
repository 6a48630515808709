package raftgroup_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/replica/raftgroup"
)

func (c *cluster) segments(n *node) []string {
	return slices.DeleteFunc(c.files(n.disk, dataDir+"/log"), func(path string) bool { return !strings.HasSuffix(path, ".log") })
}

func TestRebootedPeersGoOnWithoutAnUnreadableLog(t *testing.T) {
	eachSize(t, []int{3, 5}, func(_ *testing.T, c *cluster) {
		for _, bad := range c.nodes {
			id := bad.group.Status().ID
			c.cutPower(c.nodes...)
			bad.badSector = slices.Max(c.segments(bad))
			c.start(c.nodes...)
			c.converge()
			c.require(bad.group.Status().ID > id, "it has not been rebuilt")
		}
	})
}

// The entry was never acknowledged, but an old copy at a peer would look the same if it had been.
func TestLimitPeersWaitForAnUnreadableLogThatIsLongerThanTheirs(t *testing.T) {
	c := startedCluster(t, 1, 3)
	bad := c.leader()
	bad.isolate(true)
	c.propose(bad)
	c.sim.Run(20 * ms)
	c.cutPower(c.nodes...)
	bad.isolate(false)
	bad.badSector = slices.Max(c.segments(bad))
	c.start(c.nodes...)
	knowntest.Limit(t, !c.sim.RunUntil(30*time.Second, func() bool { return c.leader() != nil }), "two replicas elect a leader without it")
	for _, n := range c.nodes {
		if n != bad {
			c.vouch(n)
		}
	}
	c.converge()
}

// Power fails under load. One replica comes back on a recent copy, and another can't be read for a while.
// The machines check that no acknowledged value is ever lost.
func TestUnreadableReplicaShieldsWhatOnlyItHolds(t *testing.T) {
	served, waited := 0, 0
	for seed := range uint64(60) {
		c := startedCluster(t, seed, 3)
		order := c.rand.Perm(3)
		bad, old, slow := c.nodes[order[0]], c.nodes[order[1]], c.nodes[order[2]]
		slow.diskDelay = c.upTo(10 * ms)
		s := &faultRun{cluster: c}
		for range 8 {
			s.load()
		}
		c.sim.Run(100*ms + c.upTo(100*ms))
		copied := c.copyDisk(old)
		c.sim.Run(c.upTo(10 * ms))
		s.calm = true
		for _, n := range c.nodes {
			c.tearPower(n)
		}
		old.disk, bad.badSector = copied, slices.Max(c.segments(bad))
		c.start(c.nodes...)
		if c.sim.RunUntil(5*time.Second, func() bool { return c.leader() != nil }) {
			served++
			c.commit(5)
		} else {
			waited++
		}
		bad.badSector = ""
		c.converge()
	}
	if served < 10 || waited < 10 {
		t.Fatalf("the peers went on %d times, and waited %d times", served, waited)
	}
}

// A peer moves while the replica can't be read. The replica must know of that afterwards, as it may be the only one that is up.
func TestUnreadableReplicaKeepsPlacements(t *testing.T) {
	c := startedCluster(t, 1, 3)
	bad, moved, holder := c.nodes[0], c.nodes[1], c.nodes[2]
	c.kill(c.nodes...)
	first := c.move(moved)
	bad.badSector = dataDir + "/snapshot"
	c.start(c.nodes...)
	c.await(5*time.Second, "the move to end", func() bool { return !moved.is(raftgroup.RoleWaiting)() })
	c.kill(bad)
	c.commit(20)
	c.kill(holder)
	c.moveBack(moved, first)
	bad.badSector = ""
	c.start(bad, moved)
	c.requireNoService(bad, moved)
	c.start(holder)
	c.converge()
}
