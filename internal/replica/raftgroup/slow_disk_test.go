package raftgroup_test

import (
	"fmt"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/longtest"
)

// sequential has one client propose for d, each value once the last is settled. It gives how many were applied.
func (c *cluster) sequential(d time.Duration) (applied int) {
	for end := c.sim.Now() + d; c.sim.Now() < end; {
		p := c.propose(c.awaitLeader())
		if c.outcome(p) == nil {
			applied++
		}
	}
	return applied
}

func TestOneSlowDiskCostsNoThroughput(t *testing.T) {
	longtest.Slow(t)
	for _, size := range []int{3, 5} {
		for _, delay := range []time.Duration{30 * ms, 200 * ms, 450 * ms} {
			for _, role := range []string{"leader", "follower"} {
				t.Run(fmt.Sprint(size, " replicas, ", role, ", ", delay), func(t *testing.T) {
					t.Parallel()
					c := startedCluster(t, 1, size)
					c.snapshotEvery = 500
					before, slow := c.sequential(time.Second), c.leader()
					term := slow.group.Status().Term
					if role == "follower" {
						slow = c.followers()[0]
					} else {
						term++
					}
					slow.diskDelay = delay
					began := c.sim.Now()
					for c.leader() == slow && c.sim.Now() < began+4*time.Second {
						c.sequential(ms)
					}
					took, after := c.sim.Now()-began, c.sequential(3*time.Second)/3
					t.Logf("%d a second before, and %d after %v", before, after, took)
					c.require(after > before*3/4, "%d values a second fell to %d", before, after)
					c.require(c.leader().group.Status().Term == term, "leadership moved more than it had to")
				})
			}
		}
	}
}

func TestLeaderKeepsLeadershipUnlessItsDiskIsFarSlower(t *testing.T) {
	for name, delay := range map[string]func(c *cluster, leader, n *node) time.Duration{
		"all slow":    func(*cluster, *node, *node) time.Duration { return 200 * ms },
		"all erratic": func(c *cluster, _, _ *node) time.Duration { return c.upTo(300 * ms) },
		"all stall now and then": func(c *cluster, _, _ *node) time.Duration {
			return delayIf(c.rand.IntN(50) == 0, 150*ms)
		},
		"twice as slow": func(_ *cluster, leader, n *node) time.Duration {
			return 50*ms + delayIf(n == leader, 50*ms)
		},
		"slower but quick": func(_ *cluster, leader, n *node) time.Duration {
			return delayIf(n == leader, 4*ms)
		},
		"a majority slow": func(_ *cluster, leader, n *node) time.Duration {
			return delayIf(n.slot != (leader.slot+1)%3, 200*ms)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startedCluster(t, 1, 3)
			leader := c.leader()
			c.require(c.termsWithDisks(20*time.Second, func(n *node) time.Duration { return delay(c, leader, n) }) == 0, "leadership moved")
		})
	}
}

// Leading may itself be what slows a disk, and then no hand-over helps.
func TestHandOversThatDoNotHelpGrowRare(t *testing.T) {
	c := startedCluster(t, 1, 3)
	slowIfLeading := func(n *node) time.Duration { return delayIf(n.machine.leading, 100*ms) }
	first, later := c.termsWithDisks(time.Minute, slowIfLeading), c.termsWithDisks(time.Minute, slowIfLeading)
	t.Logf("%d hand-overs in the first minute, and %d in the second", first, later)
	c.require(first > 0 && later <= 2, "%d hand-overs and then %d", first, later)
}

// termsWithDisks proposes for d while it keeps setting the disks' delays, and gives how many terms began.
func (c *cluster) termsWithDisks(d time.Duration, delay func(*node) time.Duration) uint64 {
	c.snapshotEvery = 500
	term := c.awaitLeader().group.Status().Term
	for end := c.sim.Now() + d; c.sim.Now() < end; c.sim.Run(10 * ms) {
		for _, n := range c.nodes {
			n.diskDelay = delay(n)
		}
		if leader := c.leader(); leader != nil {
			c.propose(leader)
		}
	}
	return c.awaitLeader().group.Status().Term - term
}

func delayIf(slow bool, d time.Duration) time.Duration {
	if slow {
		return d
	}
	return 0
}
