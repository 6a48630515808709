package raftgroup_test

import (
	"errors"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/replica/raftgroup"
)

// The limits here are in simulated time, so they test the protocol and not the machine.

// trickle proposes to the leader, every millisecond until the test ends.
func (c *cluster) trickle() {
	if leader := c.leader(); leader != nil {
		c.propose(leader)
	}
	c.sim.After(ms, c.trickle)
}

// longestGap lets d pass, and gives the longest time without an acknowledgement.
func (c *cluster) longestGap(d time.Duration) (gap time.Duration) {
	last, seen := c.sim.Now(), c.acknowledged
	for end := last + d; c.sim.Now() < end; c.sim.Run(ms) {
		gap = max(gap, c.sim.Now()-last)
		if c.acknowledged > seen {
			last, seen = c.sim.Now(), c.acknowledged
		}
	}
	return gap
}

func TestFailoverGaps(t *testing.T) {
	longtest.Slow(t)
	for _, test := range []struct {
		name  string
		limit time.Duration
		fault func(*cluster)
	}{
		{"killed leader", 100 * ms, func(c *cluster) { c.kill(c.leader()) }},
		{"paused leader", 600 * ms, func(c *cluster) { c.leader().pause(true) }},
		{"deaf leader", 2 * time.Second, func(c *cluster) { c.leader().deaf = true }},
		{"leader's disk hangs", 1200 * ms, func(c *cluster) { c.leader().diskDelay = time.Hour }},
		{"hand-over", 20 * ms, func(c *cluster) { n := c.leader(); n.group.HandOver(func() { c.kill(n) }) }},
		{"killed follower", 10 * ms, func(c *cluster) { c.kill(c.followers()[0]) }},
		{"follower's disk hangs", 10 * ms, func(c *cluster) { c.followers()[0].diskDelay = time.Hour }},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			var worst time.Duration
			for seed := range uint64(6) {
				c := startedCluster(t, seed, 3+2*int(seed%2))
				c.snapshotEvery = 500
				c.trickle()
				c.sim.Run(200*ms + c.upTo(50*ms))
				test.fault(c)
				worst = max(worst, c.longestGap(test.limit+100*ms))
				c.require(worst <= test.limit, "seed %d: a gap of %v", seed, worst)
			}
			t.Log("longest gap:", worst)
		})
	}
}

func TestHandOverLeavesNothingInDoubt(t *testing.T) {
	c := startedCluster(t, 1, 3)
	c.trickle()
	for range 5 {
		n, done := c.awaitLeader(), false
		n.group.HandOver(func() { done = true })
		c.await(time.Second, "the hand-over", func() bool { return done })
		c.require(!n.machine.leading, "slot %d is still the leader", n.slot)
		c.sim.Run(50 * ms)
	}
	for _, p := range c.proposals {
		c.require(!errors.Is(p.err, raftgroup.ErrUnknown), "value %d is in doubt", p.value)
	}
}

func TestNoFalseElections(t *testing.T) {
	for name, disturb := range map[string]func(*cluster){
		"slow disks":      func(c *cluster) { c.diskDelay = 700 * ms },
		"false hint":      func(c *cluster) { c.followers()[0].group.PeerDown(c.leader().slot) },
		"deaf follower":   func(c *cluster) { c.followers()[0].deaf = true },
		"paused follower": func(c *cluster) { pauseFor(c, 2*time.Second, c.followers()[0]) },
		"paused machine":  func(c *cluster) { pauseFor(c, 2*time.Second, c.nodes...) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startedCluster(t, 1, 3)
			c.snapshotEvery = 500
			leader := c.leader()
			term := leader.group.Status().Term
			c.trickle()
			disturb(c)
			c.sim.Run(4 * time.Second)
			c.require(c.leader() == leader && leader.group.Status().Term == term, "there was an election")
		})
	}
}

func pauseFor(c *cluster, d time.Duration, nodes ...*node) {
	for _, n := range nodes {
		n.pause(true)
		c.sim.After(d+c.upTo(50*ms), func() { n.pause(false) })
	}
}

func TestElectionOnVerySlowDisks(t *testing.T) {
	eachSize(t, []int{3, 5}, func(_ *testing.T, c *cluster) {
		c.diskDelay = 1500 * ms
		c.kill(c.leader())
		c.commit(1)
	})
}

func TestIsolatedLeaderFailsRequests(t *testing.T) {
	for phase := range 12 {
		c := startedCluster(t, 1, 3)
		c.sim.Run(time.Duration(phase) * 50 * ms)
		old := c.leader()
		old.isolate(true)
		p, read := c.propose(old), c.read(old)
		c.sim.Run(2 * time.Second)
		c.require(errors.Is(p.err, raftgroup.ErrUnknown) && errors.Is(read.err, raftgroup.ErrNoMajority), "got %v and %v", p.err, read.err)
		c.require(!old.machine.leading && !old.group.Status().HasMajority, "it is still the leader")
	}
}

// The other old voter may have the longer log, and not know that the new one's vote counts.
func TestLeaderDiesJustAfterAPromotion(t *testing.T) {
	for seed := range uint64(30) {
		c := startedCluster(t, seed, 3)
		leader, f := c.leader(), c.followers()
		f[0].group.Damaged(errors.New("a bad block"))
		c.await(5*time.Second, "a learner", func() bool { return f[0].group.Status().Role == raftgroup.RoleLearner })
		c.snapshotEvery, c.loss, c.diskDelay = 0, 0.3, 3*ms
		c.trickle()
		c.sim.RunUntil(5*time.Second, func() bool { return f[0].group.Status().Role == raftgroup.RoleFollower })
		c.kill(leader)
		c.loss = 0
		c.awaitLeader()
	}
}
