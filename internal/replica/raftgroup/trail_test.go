package raftgroup_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// trailingCluster has quick disks, and a leader that takes its first follower for the quickest.
func trailingCluster(t *testing.T) (c *cluster, leader, quick, trailing *node) {
	c = startedCluster(t, 1, 3)
	c.snapshotEvery = 0
	c.sim.Delay = func(string) time.Duration { return c.upTo(20 * time.Microsecond) }
	leader, quick, trailing = c.awaitLeader(), c.followers()[0], c.followers()[1]
	leader.group.SetQuickest(1 << quick.slot)
	return c, leader, quick, trailing
}

// timed gives the time that a request takes.
func (c *cluster) timed(p *proposal) time.Duration {
	start := c.sim.Now()
	c.sim.RunUntil(time.Second, func() bool { return p.settled })
	c.require(p.settled && p.err == nil, "settled is %t, with the error %v", p.settled, p.err)
	return c.sim.Now() - start
}

func TestATrailingFollowerSyncsLessAndMissesNothing(t *testing.T) {
	c, leader, quick, trailing := trailingCluster(t)
	var syncs [3]int
	for _, n := range c.nodes {
		n.onWrite = func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData {
				syncs[n.slot]++
			}
			return nil
		}
	}
	for range 500 {
		c.timed(c.propose(leader))
	}
	c.require(syncs[quick.slot] >= 500 && syncs[trailing.slot] < 200, "syncs by slot: %v, and slot %d trails", syncs, trailing.slot)
	c.sim.Run(6 * ms)
	c.require(c.settled(), "a follower is still behind")
}

func TestTheQuickFollowersStallCostsOneSpellAtMost(t *testing.T) {
	c, leader, quick, _ := trailingCluster(t)
	quick.pause(true)
	for range 20 {
		took := c.timed(c.propose(leader))
		c.require(took < 6*ms, "a proposal took %v", took)
	}
}

// The entry goes to one follower, and the word of the leader's sync to the other.
func TestAChangeOfTheQuickestLeavesNoFollowerWaitingForTheSpell(t *testing.T) {
	c, leader, quick, trailing := trailingCluster(t)
	for range 20 {
		c.timed(c.propose(leader))
		c.sim.Run(ms / 2)
		c.intercept = func(from, to *node, _ func()) bool {
			if from == leader && to == quick {
				quick, trailing, c.intercept = trailing, quick, nil
				c.sim.After(0, func() { leader.group.SetQuickest(1 << quick.slot) })
			}
			return false
		}
		c.timed(c.propose(leader))
		c.sim.Run(ms / 2)
		commit := leader.group.Status().Commit
		c.require(max(quick.group.Status().Commit, trailing.group.Status().Commit) == commit, "no follower knows of commit %d", commit)
	}
}

func TestAReadAtATrailingFollowerDoesNotWaitForTheSpell(t *testing.T) {
	c, leader, _, trailing := trailingCluster(t)
	for range 20 {
		c.timed(c.propose(leader))
		c.timed(c.propose(leader))
		took := c.timed(c.read(trailing))
		c.require(took < 2*ms, "a read took %v", took)
	}
}

// An append, the leader's word of its own sync, and an acknowledgement.
func TestACommandTakesThreeMessagesForEachFollower(t *testing.T) {
	c, leader, _, _ := trailingCluster(t)
	leader.group.SetQuickest(0)
	messages := 0
	c.intercept = func(_, _ *node, _ func()) bool { messages++; return false }
	const commands, heartbeats = 500, 100
	for range commands {
		c.timed(c.propose(leader))
	}
	c.require(messages <= 2*3*commands+heartbeats, "%d messages", messages)
}

func TestASpellLastsLongerOnlyWhileTheQuickFollowerReports(t *testing.T) {
	c, leader, quick, trailing := trailingCluster(t)
	syncs := 0
	trailing.onWrite = func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData {
			syncs++
		}
		return nil
	}
	flow := func(d time.Duration, reporting bool) int {
		syncs = 0
		for end := c.sim.Now() + d; c.sim.Now() < end; c.sim.Run(ms / 2) {
			if c.timed(c.propose(leader)); reporting {
				leader.group.SetQuickest(1 << quick.slot)
			}
		}
		return syncs
	}
	short, long := flow(200*ms, false), flow(200*ms, true)
	c.require(10 <= long && long < short*2/3, "it synced %d times with reports, and %d without", long, short)
	for i := range time.Duration(20) {
		flow(i*ms, true)
		quick.pause(true)
		took := c.timed(c.propose(leader))
		c.require(took < 6*ms, "after %d ms, a stall cost %v", i, took)
		quick.pause(false)
	}
}
