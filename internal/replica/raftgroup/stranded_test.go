package raftgroup_test

import (
	"errors"
	"testing"
	"time"

	"meridian.example/meridian/internal/replica/health"
	"meridian.example/meridian/internal/replica/raftgroup"
)

// every has whoever leads take a proposal at an even pace, until the test ends.
func (c *cluster) every(d time.Duration) {
	if leader := c.leader(); leader != nil {
		c.propose(leader)
	}
	c.sim.After(d, func() { c.every(d) })
}

func (n *node) is(role raftgroup.Role) func() bool {
	return func() bool { return n.group.Status().Role == role }
}

// The successor raises its term and can send nothing, so its first answer to the old leader is lost.
func TestCandidateOfAFailedHandOverFollowsAgain(t *testing.T) {
	c := startedCluster(t, 1, 3)
	leader, f := c.leader(), c.followers()
	f[0].mute, f[1].mute = true, true
	leader.group.HandOver(func() {})
	c.sim.Run(200 * ms)
	c.require(f[0].is(raftgroup.RoleCandidate)() || f[1].is(raftgroup.RoleCandidate)(), "no successor has campaigned")
	f[0].mute, f[1].mute = false, false
	c.sim.Run(time.Second)
	c.converge()
}

// The cut fills the leader's window of appends. Commits then come more often than heartbeats.
func TestFollowerIsProbedWhileCommitsAreEven(t *testing.T) {
	c := startedCluster(t, 1, 3)
	c.snapshotEvery = 0
	cut := c.followers()[0]
	cut.isolate(true)
	c.every(17 * ms)
	c.sim.Run(20 * time.Second)
	cut.isolate(false)
	missed := len(c.history)
	c.await(2*time.Second, "the follower to catch up", func() bool { return len(cut.machine.values) > missed })
}

func TestLearnerThatKeepsPaceIsPromoted(t *testing.T) {
	for _, delay := range []time.Duration{150 * ms, 700 * ms} {
		c := newCluster(t, 1, 3)
		c.snapshotEvery = 0
		c.start(c.nodes...)
		c.converge()
		slow := c.followers()[0]
		c.kill(slow)
		slow.wipe()
		slow.diskDelay = delay
		c.every(20 * ms)
		c.start(slow)
		c.await(20*time.Second, "the promotion", slow.is(raftgroup.RoleFollower))
	}
}

// The old machine hears nothing, since its peers now dial another address.
func TestOldMachineDoesNotBlockItsReplacement(t *testing.T) {
	c := startedCluster(t, 1, 3)
	n := c.followers()[0]
	c.cutPower(n)
	old := *n
	c.start(&old)
	n.wipe()
	n.reboot()
	c.start(n)
	c.await(5*time.Second, "the replacement to vote", n.is(raftgroup.RoleFollower))
}

func TestFollowersThatAreCutFromEachOtherAreNamed(t *testing.T) {
	c := startedCluster(t, 1, 3)
	leader, f := c.leader(), c.followers()
	c.connect([]*node{leader, f[0]}, []*node{leader, f[1]})
	c.sim.Run(5 * time.Second)
	apart := leader.group.Status().Apart
	c.require(apart[leader.slot] == 0 && apart[f[0].slot] == 1<<f[1].slot && apart[f[1].slot] == 1<<f[0].slot, "apart are %v", apart)
	c.intercept = nil
	c.sim.Run(time.Second)
	c.kill(f[0]) // one that nobody hears is down, and not apart
	for range 50 {
		c.sim.Run(100 * ms)
		c.require(leader.group.Status().Apart == raftgroup.Status{}.Apart, "apart are %v", leader.group.Status().Apart)
	}
}

// unread is a log output that nobody reads.
type unread struct{}

func (unread) Post(func()) {}

func TestHungLeaderHandsOverThoughNoLogIsRead(t *testing.T) {
	c := startedCluster(t, 1, 3)
	for _, n := range c.nodes {
		n.monitor.Watch("stderr", unread{}, health.Background)
	}
	c.sim.Run(time.Minute)
	hung := c.awaitLeader()
	hung.diskDelay = time.Hour
	c.propose(hung)
	c.await(1500*ms, "another leader", func() bool { return c.leader() != nil && c.leader() != hung })
	named := c.leader().group.Status().Health[hung.slot].Figures.Stuck
	c.require(named == "raft-log", "the loop that is named is %q", named)
}

func TestLeaderWhoseCertificateHasExpiredHandsOver(t *testing.T) {
	c := startedCluster(t, 1, 3)
	for range 2 {
		expired := c.awaitLeader()
		expired.monitor.Observe(health.Links{}, health.CPU{}, health.Uncertified)
		c.await(time.Second, "another leader", func() bool { return c.leader() != nil && c.leader() != expired })
		c.sim.Run(2 * time.Second)
	}
	last := c.leader()
	last.monitor.Observe(health.Links{}, health.CPU{}, health.Uncertified)
	term := last.group.Status().Term
	c.sim.Run(5 * time.Second)
	c.require(last.group.Status().Term == term, "the lead moves among replicas that are all alike")
}

// A firewall may keep the replicas from each other's APIs, and still let callers in.
func TestAFaultThatAllReplicasHaveStopsNoHandOver(t *testing.T) {
	for _, fault := range []health.Faults{health.Unreached, health.Uncertified} {
		c := newCluster(t, 1, 3)
		c.start(c.nodes...)
		for _, n := range c.nodes {
			n.monitor.Observe(health.Links{}, health.CPU{}, fault)
		}
		c.converge()
		c.sim.Run(time.Second)
		stopping := c.leader()
		stopping.group.HandOver(func() {})
		c.sim.Run(50 * ms)
		c.require(c.leader() != nil && c.leader() != stopping, "a leader that is to stop keeps the lead")

		slow := c.leader()
		slow.diskDelay = 100 * ms
		c.every(20 * ms)
		c.await(15*time.Second, "a leader with a slow disk to hand over", func() bool { return c.leader() != nil && c.leader() != slow })
	}
}

func TestHandOverPassesOverAFollowerThatIsReplaying(t *testing.T) {
	for behind := range 2 {
		c := startedCluster(t, 1, 3)
		leader, f := c.leader(), c.followers()
		f[behind].applyDelay = time.Minute
		c.commit(50)
		for range 300 {
			f[behind].monitor.Applied() // as it would be busy with old entries, and not stuck
			c.sim.Run(5 * ms)
		}
		c.require(len(f[behind].machine.values) < len(c.history)-20, "it has caught up")
		leader.group.HandOver(func() {})
		c.sim.Run(50 * ms)
		c.require(c.leader() == f[1-behind], "the follower that is ready doesn't lead")
	}
}

// It doesn't even know where its log ends.
func TestRebootedPeersWaitForAnUnreadableDiskUntilAVouch(t *testing.T) {
	eachSize(t, []int{3, 5}, func(_ *testing.T, c *cluster) {
		c.cutPower(c.nodes...)
		c.flipBit(c.nodes[0].disk, dataDir+"/state-of-log")
		c.nodes[0].badSector = dataDir + "/snapshot"
		c.start(c.nodes...)
		c.requireNoService(c.nodes...)
		for _, n := range c.nodes[1:] {
			c.vouch(n)
		}
		c.converge()
	})
}

// Two replicas hold some entries. One comes back on an old copy, and the other can't be read for a while.
func TestPassingReadErrorsDoNotLetAnOldCopyServe(t *testing.T) {
	for _, givenUp := range []bool{false, true} {
		c := startedCluster(t, 1, 3)
		old, f := c.leader(), c.followers()
		holder, behind := f[0], f[1]
		copied := c.copyDisk(old)
		c.intercept = func(_, to *node, _ func()) bool { return to == behind }
		c.commit(20)
		c.kill(holder)
		holder.badSector = dataDir + "/snapshot"
		if givenUp { // the others are current and well, but can't commit its removal
			c.intercept, c.drop = nil, func(_, to *node, msg []byte) bool { return to == behind && raftgroup.IsRaftMessage(msg) }
			c.start(holder)
			c.await(10*time.Second, "it to give up", holder.is(raftgroup.RoleRejoining))
		}
		c.cutPower(old, behind)
		old.disk, c.intercept, c.drop = copied, nil, nil
		c.start(old, behind)
		if !givenUp {
			c.start(holder)
		}
		c.sim.Run(time.Minute)
		c.require(c.leader() == nil, "two disks that lack acknowledged entries have elected a leader")
		holder.badSector = ""
		c.converge()
	}
}

func TestUnreadableReplicaOutlastsAnEmptyLearner(t *testing.T) {
	c := startedCluster(t, 1, 3)
	c.commit(300)
	bad, learner := c.leader(), c.followers()[0]
	c.kill(learner)
	learner.wipe()
	learner.rate = 1
	c.start(learner)
	c.await(5*time.Second, "a learner", learner.is(raftgroup.RoleLearner))
	c.kill(bad)
	bad.badSector = dataDir + "/snapshot"
	c.start(bad)
	for range 100 {
		c.sim.Run(100 * ms)
		c.require(!bad.is(raftgroup.RoleRejoining)(), "it gave up while the group could not spare it")
	}
}

// The others are well when it gives up, but one goes down before they have admitted it.
func TestRejoiningReplicaGoesOnReading(t *testing.T) {
	c := startedCluster(t, 1, 3)
	f := c.followers()
	c.kill(f[0])
	f[0].badSector = dataDir + "/snapshot"
	c.start(f[0])
	c.require(c.sim.RunUntil(10*time.Second, f[0].is(raftgroup.RoleRejoining)), "it has not given up")
	c.kill(f[1])
	c.sim.Run(5 * time.Second)
	c.require(errors.Is(c.outcome(c.propose(f[0])), raftgroup.ErrNoMajority), "it took a proposal")
	f[0].badSector = ""
	c.converge()
}
