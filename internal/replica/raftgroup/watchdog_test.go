package raftgroup_test

import (
	"errors"
	"testing"
	"time"

	"meridian.example/meridian/internal/replica/health"
	"meridian.example/meridian/internal/replica/raftgroup"
)

func TestLeaderWhoseLongMessagesAreLostStepsDown(t *testing.T) {
	eachSize(t, []int{3, 5}, func(_ *testing.T, c *cluster) {
		sick := c.leader()
		sick.losesLong = true
		err := c.outcome(c.proposePadded(sick, 2*longMessage))
		c.require(errors.Is(err, raftgroup.ErrUnknown), "the proposal got %v", err)
		c.await(time.Second, "another leader", func() bool { return c.leader() != nil && c.leader() != sick })
		c.must(c.outcome(c.proposePadded(c.leader(), 2*longMessage)))
		c.converge()
		c.require(c.leader().group.Status().Health[sick.slot].Sick(), "it is not named")
	})
}

// A leader sends no entries until it has replayed its own log.
func TestLeaderThatIsSlowToReplayIsNotCalledSick(t *testing.T) {
	c := startedCluster(t, 1, 3)
	c.commit(10)
	c.converge()
	c.kill(c.nodes...)
	for _, n := range c.nodes {
		n.applyDelay = 3 * time.Second
	}
	c.start(c.nodes...)
	c.sim.Run(2900 * ms)
	for _, n := range c.nodes {
		n.applyDelay = 0
	}
	c.sim.Run(10 * time.Second)
	c.converge()
	for slot, verdict := range c.leader().group.Status().Health {
		c.require(!verdict.Has(health.Undelivered), "slot %d is said to have lost its entries", slot)
	}
}

// It has the longest log, so once one of the others has gone, nobody else can be elected.
func TestLeaderThatSteppedDownReturnsIfItMust(t *testing.T) {
	c := startedCluster(t, 1, 3)
	sick, f := c.leader(), c.followers()
	sick.losesLong = true
	c.proposePadded(sick, 2*longMessage)
	c.await(2*time.Second, "it to step down", func() bool { return sick.group.Status().Role != raftgroup.RoleLeader })
	sick.losesLong = false
	c.kill(f[0])
	c.converge()
}

func TestSlowLeaderThatWorksStays(t *testing.T) {
	eachSize(t, []int{3, 5}, func(_ *testing.T, c *cluster) {
		leader := c.leader()
		term := leader.group.Status().Term
		for _, f := range c.followers() {
			f.rate = 10_000
		}
		p := c.proposePadded(leader, 80_000)
		c.await(10*time.Second, "an answer", func() bool { return p.settled })
		c.must(p.err)
		c.require(leader.group.Status().Term == term, "there was an election")
	})
}

func TestHungDisksTurnProposalsAway(t *testing.T) {
	for name, harm := range map[string]func(c *cluster, leader *node, f []*node){
		"both followers":           func(_ *cluster, _ *node, f []*node) { f[0].diskDelay, f[1].diskDelay = time.Minute, time.Minute },
		"one follower, and a kill": func(c *cluster, _ *node, f []*node) { f[0].diskDelay = time.Minute; c.kill(f[1]) },
		"the leader, and a kill":   func(c *cluster, leader *node, f []*node) { leader.diskDelay = time.Minute; c.kill(f[1]) },
	} {
		t.Run(name, func(t *testing.T) {
			c := startedCluster(t, 1, 3)
			leader, f := c.leader(), c.followers()
			harm(c, leader, f)
			for _, n := range f {
				n.rate = 10_000 // so that appends keep arriving
			}
			first := c.proposePadded(leader, 2*longMessage)
			for range 20 {
				c.sim.Run(ms)
				c.proposePadded(leader, 2*longMessage)
			}
			c.require(errors.Is(c.outcome(first), raftgroup.ErrUnknown), "the first proposal got %v", first.err)
			c.sim.Run(200 * ms)
			for range 5 {
				for _, n := range []*node{leader, f[0]} {
					c.require(errors.Is(c.outcome(c.propose(n)), raftgroup.ErrNoMajority), "slot %d took a proposal", n.slot)
					c.require(!n.group.Status().HasMajority, "slot %d reports a majority", n.slot)
				}
				c.sim.Run(3 * time.Second)
			}
			for _, n := range c.nodes {
				n.diskDelay = 0
			}
			c.sim.Run(2 * time.Minute)
			c.converge()
		})
	}
}

// Nothing tells disks that are all busy from disks that are all hung, but time.
func TestDisksThatAllStallAreWaitedForLonger(t *testing.T) {
	eachSize(t, []int{1, 3}, func(_ *testing.T, c *cluster) {
		for _, stall := range []time.Duration{5 * time.Second, time.Minute} {
			c.diskDelay = stall
			p := c.propose(c.leader())
			c.await(11*time.Second, "an answer", func() bool { return p.settled })
			c.require((p.err == nil) == (stall < 10*time.Second), "a stall of %v gave %v", stall, p.err)
		}
	})
}
