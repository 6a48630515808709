package raftgroup_test

import (
	"testing"
	"time"
)

// The leader never hears that its first follower has the entry, and the others take long to sync it.
func TestAFollowerOfThreeCommitsWhatItAndTheLeaderHaveSynced(t *testing.T) {
	eachSize(t, []int{3, 5}, func(_ *testing.T, c *cluster) {
		leader, followers, before := c.awaitLeader(), c.followers(), len(c.history)
		followers[0].mute = true
		for _, f := range followers[1:] {
			f.diskDelay = 200 * ms
		}
		p := c.propose(leader)
		c.sim.Run(20 * ms)
		c.require(!p.settled, "the leader committed with no follower's word")
		c.require(p.applied == (len(c.nodes) == 3), "with two disks, applied is %t", p.applied)

		// A read must not miss what the follower may have shown.
		reads := []*proposal{c.read(leader), c.read(followers[1])}
		for _, read := range reads {
			c.must(c.outcome(read))
		}
		c.must(c.outcome(p))
		c.require(len(c.history) == before+1, "%d values were applied", len(c.history)-before)
	})
}

func TestAFollowerWaitsForTheLeadersDiskAndItsOwn(t *testing.T) {
	for slow := range 2 {
		c := startedCluster(t, 1, 3)
		pair := []*node{c.awaitLeader(), c.followers()[0]}
		c.followers()[1].isolate(true)
		pair[slow].diskDelay = 100 * ms
		p := c.propose(pair[0])
		c.sim.Run(90 * ms)
		c.require(!p.applied, "applied from one disk")
		c.must(c.outcome(p))
	}
}

func TestAnEarlyCommitOutlivesItsLeader(t *testing.T) {
	for seed := range uint64(10) {
		c := startedCluster(t, seed, 3)
		leader, followers := c.awaitLeader(), c.followers()
		leader.deaf, followers[1].deaf = true, true
		p := c.propose(leader)
		c.await(time.Second, "the follower to apply", func() bool { return p.applied })
		c.kill([]*node{leader, followers[0]}[seed%2])
		leader.deaf, followers[1].deaf = false, false
		c.converge() // each machine checks that it has the same history
	}
}

// While the follower syncs an entry, all that it was sent for the one before comes again.
func TestAnOlderAnnouncementDoesNotUndoANewer(t *testing.T) {
	c := startedCluster(t, 1, 3)
	leader, follower := c.awaitLeader(), c.followers()[0]
	c.followers()[1].isolate(true)
	var older []func()
	c.intercept = func(_, to *node, land func()) bool {
		if to == follower {
			older = append(older, land)
		}
		return false
	}
	c.must(c.outcome(c.propose(leader)))
	c.intercept, follower.diskDelay = nil, 20*ms
	p := c.propose(leader)
	c.sim.Run(10 * ms)
	follower.isolate(true)
	for _, land := range older {
		land()
	}
	c.sim.Run(50 * ms)
	c.require(p.applied, "the follower has not applied what it and the leader have synced")
}

// The last follower's word never reaches the leader, so only that follower can know of a majority.
func TestAFollowerCommitsWhatAMajorityHasWithItsDisk(t *testing.T) {
	for size := 4; size <= 6; size++ {
		for others := range size / 2 {
			c := startedCluster(t, 1, size)
			leader, followers := c.awaitLeader(), c.followers()
			last := followers[others]
			for _, f := range followers[others+1:] {
				f.diskDelay = 200 * ms
			}
			majority := 1+others+1 > size/2
			last.mute = majority // without one, its own answer must not count as another's
			p := c.propose(leader)
			c.sim.Run(20 * ms)
			c.require(!p.settled && p.applied == majority, "with %d disks of %d, settled is %t and applied %t", others+2, size, p.settled, p.applied)
			last.mute = false
			c.must(c.outcome(c.read(leader)))
			c.must(c.outcome(p))
		}
	}
}

// The first read's request is slow to return. The second arrives after a commit, so that answer is no good for it.
func TestAnEarlierRequestConfirmsNoLaterRead(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.distance = 20 * ms
	c.start(c.nodes...)
	c.converge()
	c.sim.Run(2 * time.Second)
	leader, far := c.awaitLeader(), c.nodes[2]
	c.require(leader != far && far.group.Distance() > 0, "slot %d leads, and the far one measures %v", leader.slot, far.group.Distance())
	first := c.read(far)
	c.sim.Run(25 * ms)
	c.must(c.outcome(c.propose(leader)))
	c.require(!first.settled, "the first read has ended")
	second := c.read(far) // which checks what it sees
	c.must(c.outcome(first))
	c.must(c.outcome(second))
}
