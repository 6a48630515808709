package raftgroup_test

import (
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/replica/raftgroup"
)

// rebuilding starts a follower empty, once the others have a snapshot of about 24 kB.
func rebuilding(t *testing.T, configure func(c *cluster, n *node)) (c *cluster, n *node, chunkBytes *int) {
	c = newCluster(t, 1, 3)
	c.options.ChunkBytes, c.snapshotEvery = 8000, 1000
	c.start(c.nodes...)
	n = c.followers()[0]
	c.commit(3010)
	c.kill(n)
	n.wipe()
	chunkBytes = new(int)
	c.drop = func(_, to *node, msg []byte) bool {
		if to == n && raftgroup.IsChunk(msg) {
			*chunkBytes += len(msg)
		}
		return false
	}
	configure(c, n)
	c.start(n)
	return c, n, chunkBytes
}

func TestSnapshotCrossesASlowNetworkOnce(t *testing.T) {
	for _, rate := range []int{8000, 300} { // a chunk takes a second, or longer than a source waits
		c, n, sent := rebuilding(t, func(_ *cluster, n *node) { n.rate = rate })
		c.await(5*time.Minute, "the snapshot", func() bool { return len(n.machine.values) >= 3000 })
		c.require(*sent < 30_000, "%d bytes were sent", *sent)
	}
}

// While the first snapshot is copied, the leader saves another and drops the log between them.
func TestOutrunRebuildKeepsWhatItHasCopied(t *testing.T) {
	c, n, sent := rebuilding(t, func(_ *cluster, n *node) { n.rate = 20_000 })
	c.await(5*time.Second, "the copy to begin", func() bool { return *sent > 8000 })
	n.isolate(true)
	c.snapshotEvery = 1 << 30
	c.commit(10)
	leader := c.leader()
	c.proposePadded(leader, 100<<10)
	c.commit(1)
	c.must(leader.machine.snapshot())
	c.sim.Run(100 * ms)
	n.isolate(false)
	c.converge()
	c.require(*sent < 40_000, "%d bytes were sent", *sent)
}

// Another replica's files can differ throughout, so a second fetch may cost as much as the first.
func TestTheLogIsKeptForARebuildThroughOrdinaryFaults(t *testing.T) {
	for name, fault := range map[string]func(c *cluster, n *node, meanwhile func()){
		"a change of leader": func(c *cluster, _ *node, meanwhile func()) {
			meanwhile()
			old := c.leader()
			old.pause(true)
			c.await(5*time.Second, "another leader", func() bool { return c.leader() != nil })
			old.pause(false)
		},
		"a second of silence": func(c *cluster, n *node, meanwhile func()) {
			n.isolate(true)
			c.sim.Run(time.Second)
			meanwhile()
			n.isolate(false)
		},
	} {
		c := newCluster(t, 1, 5)
		c.snapshotEvery = 1000
		c.start(c.nodes...)
		c.commit(3010)
		n := c.followers()[0]
		c.kill(n)
		n.wipe()
		n.rate = 3000
		c.start(n)
		fetching := func() bool { return strings.Contains(n.group.Status().Why, "fetching") }
		c.await(5*time.Second, "the fetch", fetching)
		fault(c, n, func() {
			c.snapshotEvery = 50
			c.commit(120)
		})
		c.await(time.Minute, "a snapshot", func() bool { return n.machine.openedWith > 0 })
		if n.machine.openedWith > 3010 {
			t.Errorf("after %s, the first snapshot was of no use", name)
		}
	}
}

func TestInstalledSnapshotFreesTheLog(t *testing.T) {
	c := startedCluster(t, 1, 3)
	n := c.followers()[0]
	for range 8 {
		n.machine.neverSaves = true
		c.commit(100)
		n.isolate(true)
		c.sim.Run(time.Second)
		c.commit(100)
		opens := n.machine.opens
		n.isolate(false)
		c.await(10*time.Second, "a snapshot", func() bool { return n.machine.opens > opens })
		c.sim.Run(100 * ms)
		segments := 0
		for _, path := range c.files(n.disk, dataDir+"/log") {
			if strings.HasSuffix(path, ".log") {
				segments++
			}
		}
		c.require(segments <= 4, "it keeps %d segments", segments)
	}
}

func TestDeadLearnerDoesNotBlockAnotherRebuild(t *testing.T) {
	eachSize(t, []int{5, 7}, func(_ *testing.T, c *cluster) {
		f := c.followers()
		rebuild := func(n *node) {
			c.kill(n)
			n.wipe()
			c.start(n)
		}
		f[0].rate = 1
		rebuild(f[0])
		c.await(5*time.Second, "a learner", f[0].is(raftgroup.RoleLearner))
		c.kill(f[0])
		rebuild(f[1])
		c.await(10*time.Second, "the second to vote", f[1].is(raftgroup.RoleFollower))

		// A bare majority of the slots serves, and no fewer.
		c.kill(f[2 : len(c.nodes)/2+1]...)
		c.converge()
		c.kill(f[1])
		c.requireNoService(c.nodes[(int(f[0].slot)+len(c.nodes)-1)%len(c.nodes)])
	})
}
