package raftgroup_test

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/raftgroup"
)

func (c *cluster) used(n *node) (bytes int64) {
	for _, path := range c.files(n.disk, dataDir) {
		info, err := n.disk.Stat(path)
		c.must(err)
		bytes += info.Size()
	}
	return bytes
}

func (c *cluster) spareAt(n *node) int64 {
	if n.capacity == 0 {
		return 1 << 40
	}
	return n.capacity - c.used(n)
}

func (c *cluster) space(slot network.Slot) raftgroup.Space {
	if c.spareAt(c.at(slot)) < 0 {
		return raftgroup.SpaceCritical
	}
	return raftgroup.SpaceEnough
}

// lagging gives a stopped follower that has 24 kB of state, and needs a snapshot of 32 kB.
// With no sums, it can share none of its files with that snapshot.
func lagging(t *testing.T) (c *cluster, n *node, id uint64) { return laggingWith(t, false) }

func laggingWith(t *testing.T, sums bool) (c *cluster, n *node, id uint64) {
	c = newCluster(t, 1, 3)
	c.snapshotEvery, c.unsummed = 1000, !sums
	c.start(c.nodes...)
	c.commit(3010)
	c.converge()
	n = c.followers()[0]
	id = n.group.Status().ID
	c.kill(n)
	c.sim.Run(time.Second)
	c.commit(1100)
	return c, n, id
}

func TestALaggingReplicaNeedsNoRoomForTwoCopies(t *testing.T) {
	c, n, _ := lagging(t)
	n.capacity = c.used(n) + 16_000
	sent := 0
	c.drop = func(_, to *node, msg []byte) bool {
		if to == n && raftgroup.IsChunk(msg) {
			c.require(c.spareAt(n) >= 0, "the fetch has filled the disk")
			sent += len(msg)
		}
		return false
	}
	c.start(n)
	c.converge()
	c.require(sent > 0 && sent < 16_000, "%d bytes were sent", sent)
}

func TestAReplicaWhoseDiskFillsDuringAFetchCatchesUp(t *testing.T) {
	c, n, _ := lagging(t)
	before := c.used(n)
	c.start(n)
	c.await(5*time.Second, "half of the fetch", func() bool { return c.used(n) > before+20_000 })
	n.capacity = before + 14_000
	c.converge()
}

func TestALaggingReplicaKeepsDataThatItMustOrCanKeep(t *testing.T) {
	for name, prepare := range map[string]func(*cluster, *node){
		"both copies fit":   func(c *cluster, n *node) { n.capacity = c.used(n) + 50_000 },
		"not even one fits": func(c *cluster, n *node) { n.capacity = c.used(n) + 1000 },
		"the others need it": func(c *cluster, n *node) {
			n.capacity = c.used(n) + 16_000
			c.kill(c.followers()...)
		},
	} {
		c, n, id := lagging(t)
		prepare(c, n)
		c.start(n)
		c.sim.Run(10 * time.Second)
		c.require(n.group.Status().ID == id, "it gave up its data although %s", name)
	}
}

func TestALaggingReplicaNeedsRoomOnlyForWhatItMissed(t *testing.T) {
	c, n, id := laggingWith(t, true)
	n.capacity = c.used(n) + 16_000
	c.start(n)
	c.converge()
	c.require(n.group.Status().ID == id, "it gave up its data")
}
