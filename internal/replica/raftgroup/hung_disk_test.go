package raftgroup_test

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/replica/raftgroup"
)

// readFor reads at the leader once a millisecond, and requires every answer.
func (c *cluster) readFor(d time.Duration) {
	var reads []*proposal
	for range d / ms {
		reads = append(reads, c.read(c.leader()))
		c.sim.Run(ms)
	}
	for _, read := range reads {
		c.must(c.outcome(read))
	}
}

func TestAFollowerWhoseDiskHangsKeepsOnlySoManyAnswers(t *testing.T) {
	c := startedCluster(t, 1, 3)
	hung := c.followers()[0]
	hung.diskDelay = 15 * time.Second
	c.commit(3)
	hung.diskDelay = 0
	c.readFor(10 * time.Second)
	c.require(hung.group.QueuedResponses() < 5000, "it keeps %d answers", hung.group.QueuedResponses())
	c.converge()
}

func TestANewLeaderSeldomProbesAFollowerWhoseDiskHangs(t *testing.T) {
	c := startedCluster(t, 1, 3)
	hung, next := c.followers()[0], c.followers()[1]
	hung.diskDelay = 15 * time.Second
	c.commit(1)
	hung.diskDelay = 0
	c.leader().group.YieldTo(next.slot)
	c.await(2*time.Second, "another leader", func() bool { return c.leader() == next })
	c.commit(30)
	c.sim.Run(100 * ms)
	probes := 0
	c.drop = func(_, to *node, msg []byte) bool {
		if to == hung && raftgroup.IsRaftMessage(msg) && len(msg) > longMessage {
			probes++
		}
		return false
	}
	c.readFor(2 * time.Second)
	c.require(probes > 0 && probes < 10, "it sent the log %d times", probes)
	c.converge()
}

func TestAFullReplicaDoesNotStandAsideForOneWhoseDiskHangs(t *testing.T) {
	c := startedCluster(t, 1, 3)
	full, hung := c.followers()[0], c.followers()[1]
	full.capacity = 1
	c.await(time.Second, "its log to pause", func() bool { return full.group.Status().LogPaused })
	hung.diskDelay = time.Hour
	c.propose(c.leader())
	c.await(10*time.Second, "it to take entries", func() bool { return !full.group.Status().LogPaused })
	c.commit(1)
	c.readFor(100 * ms)
}

// Each would have to replay as much, so nothing is gained by passing the lead round.
func TestALeaderThatReplaysKeepsTheLeadWhileAllTheOthersReplayToo(t *testing.T) {
	c := startedCluster(t, 1, 3)
	c.kill(c.nodes...)
	for _, n := range c.nodes {
		n.applyDelay = 8 * time.Second
	}
	c.start(c.nodes...)
	c.sim.Run(time.Second)
	term := c.nodes[0].group.Status().Term
	c.sim.Run(6 * time.Second)
	c.require(c.nodes[0].group.Status().Term == term, "the term rose from %d", term)
	for _, n := range c.nodes {
		n.applyDelay = 0
	}
	c.sim.Run(10 * time.Second)
	c.converge()
}
