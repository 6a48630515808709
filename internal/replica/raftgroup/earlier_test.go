package raftgroup_test

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/raftgroup/witness"
)

// thirdCluster runs the third release, and stays in its format until raiseFormat.
func thirdCluster(t *testing.T, seed uint64, replicas int) *cluster {
	c := newCluster(t, seed, replicas)
	c.format4At = math.MaxInt
	c.startThird(c.nodes...)
	c.commit(30)
	c.converge()
	return c
}

func (c *cluster) raiseFormat() {
	c.format4At = len(c.history) + 1
	c.commit(2)
	c.sim.Run(time.Second)
}

// startThird starts a replica as the third release does on a witness of its own.
func (c *cluster) startThird(nodes ...*node) {
	for _, n := range nodes {
		c.startThirdRebooted(n)
		n.group.ActAsThirdRelease(true)
	}
}

// startThirdRebooted starts it as that release does with no witness. It only waits.
func (c *cluster) startThirdRebooted(n *node) {
	c.kill(n)
	n.reboot()
	c.start(n)
	n.third = true
	n.group.ActAsThirdRelease(false)
}

// stepBack restarts a replica on the third release, which finds no witness, and waits to hear from its peers.
func (c *cluster) stepBack(n *node) {
	c.startThirdRebooted(n)
	c.sim.Run(time.Second)
	c.startThird(n)
}

// upgrade restarts a replica with the witness that an earlier release would have left, which has no placements.
func (c *cluster) upgrade(n *node) {
	c.kill(n)
	saw, _ := n.witness.Last()
	c.must(n.witness.Record(witness.Record{DiskState: saw.DiskState}))
	n.third = false
	c.start(n)
}

func (c *cluster) upgradeInTurn(nodes ...*node) {
	for _, n := range nodes {
		c.upgrade(n)
		c.converge()
		c.sim.Run(time.Second)
	}
}

// movedUnderThirdRelease has a first replica which has left a machine behind.
func movedUnderThirdRelease(t *testing.T) (_ *cluster, left place) {
	c := thirdCluster(t, 1, 3)
	left = c.move(c.nodes[0])
	c.startThird(c.nodes[0])
	c.converge()
	return c, left
}

// One peer goes away at some stage of the upgrade, and the other two acknowledge values and go down. It comes back beside the old machine.
func TestOldMachineDoesNotVoteAtAnyStageOfAnUpgrade(t *testing.T) {
	// A stage is the upgrade of that peer, of the holder or of the moved replica, or the rise of the format.
	for stages := range 5 {
		for _, returns := range []string{"running", "restarted", "rebooted", "upgraded"} {
			for _, oldMachine := range []string{"third", "third after a rebooted one", "upgraded"} {
				if stages == 0 && returns != "upgraded" && oldMachine != "upgraded" {
					continue // both run the third release, which is the known issue upgrade/old-majority-on-the-third-release
				}
				t.Run(fmt.Sprint(stages, "/", returns, "/", oldMachine), func(t *testing.T) { oldMachineReturns(t, stages, returns, oldMachine) })
			}
		}
	}
}

func oldMachineReturns(t *testing.T, stages int, returns, oldMachine string) {
	c, left := movedUnderThirdRelease(t)
	moved, holder, away := c.nodes[0], c.nodes[1], c.nodes[2]
	c.upgradeInTurn([]*node{away, holder, moved}[:min(stages, 3)]...)
	if stages == 4 {
		c.raiseFormat()
	}
	away.isolate(true)
	term := away.group.Status().Term
	if stages == 2 { // it misses the rest
		c.upgrade(moved)
		c.vouch(moved)
		c.raiseFormat()
	}
	c.commit(20)
	c.kill(holder, moved)
	c.sim.Run(time.Second)
	switch away.isolate(false); {
	case returns == "running":
	case returns == "upgraded":
		c.upgrade(away)
	case away.third:
		c.startThird(away)
	case returns == "rebooted":
		c.cutPower(away)
		c.start(away)
	default:
		c.kill(away)
		c.start(away)
	}
	c.moveBack(moved, left)
	switch oldMachine {
	case "upgraded":
		c.upgrade(moved)
	case "third":
		c.startThird(moved)
	default:
		c.stepBack(moved)
	}
	c.requireNoService(moved, away)
	c.require(away.group.Status().Term == term, "the old machine voted")
	if moved.third && !away.third {
		c.require(strings.Contains(away.group.Status().Why, "earlier release"), "its peer doesn't say why")
	}
	c.upgrade(moved)
	c.upgrade(holder)
	c.upgrade(away)
	c.converge()
}

// The holder's heartbeats get through, and its Raft messages don't.
func TestOldMachineElectsNoLogThatIsBehindWhatWasShown(t *testing.T) {
	for seed := range uint64(5) {
		c := thirdCluster(t, seed, 3)
		moved, holder, away := c.nodes[0], c.nodes[1], c.nodes[2]
		c.kill(moved) // so that the holder leads throughout, and no term tells of what is missed
		c.commit(1)
		c.startThird(moved)
		c.upgradeInTurn(away)
		away.isolate(true)
		left := c.move(moved)
		c.startThird(moved)
		c.commit(20)
		c.moveBack(moved, left)
		c.drop = func(from, to *node, msg []byte) bool {
			return (from == holder || to == holder) && raftgroup.IsRaftMessage(msg)
		}
		c.sim.Run(time.Second)
		away.isolate(false)
		c.startThird(moved)
		c.requireNoService(moved, away)
		c.drop = nil
		c.converge()
	}
}

// A heartbeat of the holder's from before the values is held up, and arrives once the old machine is up.
func TestALateHelloDoesNotClearAnOldMachine(t *testing.T) {
	c, left := movedUnderThirdRelease(t)
	moved, holder, away := c.nodes[0], c.nodes[1], c.nodes[2]
	c.upgradeInTurn(away)
	var late []func()
	c.intercept = func(from, to *node, arrive func()) bool {
		if from == holder && to == away {
			late = append(late, arrive)
		}
		return to == away
	}
	c.sim.Run(time.Second)
	c.intercept = nil
	away.isolate(true)
	c.commit(20)
	c.kill(holder)
	c.moveBack(moved, left)
	away.isolate(false)
	c.startThird(moved)
	c.sim.Run(time.Second)
	for _, arrive := range late {
		arrive()
	}
	c.requireNoService(moved, away)
}

// It can't store the rebooted replica's placement, so it must not be taken for the peer that would.
func TestInFormat4AnEarlierReleaseStandsInForNoPeer(t *testing.T) {
	c, left := movedUnderThirdRelease(t)
	moved, rebooted := c.nodes[0], c.nodes[2]
	c.upgradeInTurn(c.nodes...)
	c.raiseFormat()
	c.moveBack(moved, left)
	c.startThird(moved)
	c.cutPower(rebooted)
	rebooted.applyDelay = time.Second
	c.start(rebooted)
	c.requireNoService(c.nodes[1], rebooted)
}

// The spare machine still has the third release, so the replica draws no placement there.
func TestMoveToAnEarlierReleaseEndsThePlacement(t *testing.T) {
	c := thirdCluster(t, 1, 3)
	moved, holder, away := c.nodes[0], c.nodes[1], c.nodes[2]
	c.upgradeInTurn(c.nodes...)
	first := c.move(moved)
	c.stepBack(moved)
	c.converge()
	away.isolate(true)
	c.commit(20)
	c.kill(holder)
	c.moveBack(moved, first)
	moved.third = false
	away.isolate(false)
	c.start(moved)
	c.requireNoService(moved, away)
	c.start(holder)
	c.converge()
}

// Replicas go forward and back, and restart, in any order. With all up that needs no operator, and any one can then be lost.
func TestMixedReleasesServeWithAnyOneDown(t *testing.T) {
	for seed := range uint64(12) {
		c := thirdCluster(t, seed, 3+2*int(seed%2))
		pick := func() *node { return c.nodes[c.rand.IntN(len(c.nodes))] }
		for range 8 {
			switch n := pick(); {
			case c.rand.IntN(3) > 0:
				c.upgrade(n)
			case n.third:
				c.startThird(n)
			default:
				c.stepBack(n)
			}
			c.converge()
			c.sim.Run(300 * ms) // for a round of heartbeats
			lost := pick()
			lost.isolate(true)
			c.commit(25)
			lost.isolate(false)
			c.converge()
		}
	}
}

func TestFiveReplicasAreUpgradedWithOneDown(t *testing.T) {
	c := thirdCluster(t, 1, 5)
	c.kill(c.nodes[4])
	for _, n := range c.nodes[:4] {
		c.upgrade(n)
		for range 10 { // an outpost is never idle
			c.commit(1)
			c.sim.Run(100 * ms)
		}
		c.converge()
	}
}

// Three of the five are left to show that it is current, and those that have been upgraded must count themselves.
func TestARestartOfTheThirdReleaseIsClearedWithOneOfFiveDown(t *testing.T) {
	for leader := range 3 {
		c := thirdCluster(t, 1, 5)
		c.upgradeInTurn(c.nodes[:2]...)
		for c.awaitLeader() != c.nodes[leader] {
			was := c.leader()
			was.isolate(true)
			c.commit(1)
			was.isolate(false)
			c.converge()
		}
		c.kill(c.nodes[4])
		c.startThird(c.nodes[3])
		for range 10 {
			c.commit(1)
			c.sim.Run(100 * ms)
		}
		for _, n := range c.nodes[:2] {
			c.require(n.group.Status().Why == "", "slot %d says: %s", n.slot, n.group.Status().Why)
		}
		c.kill(c.nodes[(leader+1)%3])
		c.converge()
	}
}

// A leader shows a tail that nobody else gets, and then loses its disk.
func TestACheckDoesNotWaitForATailThatIsLost(t *testing.T) {
	c := thirdCluster(t, 1, 3)
	c.upgradeInTurn(c.nodes[1])
	lost, restarted := c.nodes[0], c.nodes[2]
	c.require(c.leader() == lost, "another leads")
	c.drop = func(_, _ *node, msg []byte) bool { return raftgroup.IsRaftMessage(msg) }
	c.propose(lost)
	c.sim.Run(10 * ms)
	c.startThird(restarted)
	c.sim.Run(300 * ms)
	c.kill(lost)
	lost.wipe()
	lost.third = false
	c.start(lost)
	c.drop = nil
	c.converge()
}

func noRoomForNewFiles(op errorfs.Op) error {
	if op.Kind == errorfs.OpCreate {
		return errors.Join(syscall.ENOSPC, errorfs.ErrInjected)
	}
	return nil
}

func TestAStartOnAFullDiskForgetsNoUpgrade(t *testing.T) {
	c, left := movedUnderThirdRelease(t)
	moved, holder, full := c.nodes[0], c.nodes[1], c.nodes[2]
	c.upgradeInTurn(c.nodes...)
	c.raiseFormat()
	c.kill(full)
	full.onWrite = noRoomForNewFiles
	c.start(full)
	c.kill(full)
	full.onWrite = nil
	c.commit(20)
	c.kill(holder)
	c.moveBack(moved, left)
	c.startThird(moved)
	c.start(full)
	c.requireNoService(moved, full)
}

func TestAStepBackIsFollowedByAPeerWithABadDisk(t *testing.T) {
	for _, unreadable := range []bool{false, true} {
		for _, then := range []func(*cluster, ...*node){nil, (*cluster).kill, (*cluster).cutPower} {
			c := thirdCluster(t, 1, 3)
			c.upgradeInTurn(c.nodes...)
			back, bad := c.followers()[0], c.followers()[1]
			if unreadable {
				c.kill(bad)
				bad.badSector = dataDir + "/snapshot"
				c.start(bad)
			} else {
				bad.onWrite = noRoomForNewFiles
			}
			c.stepBack(back)
			c.sim.Run(100 * ms)
			bad.badSector, bad.onWrite = "", nil
			c.converge()
			if then != nil {
				then(c, bad)
				c.start(bad)
			}
			c.sim.Run(time.Second)
			c.converge()
			c.require(bad.group.Status().Why == "", "it says: %s", bad.group.Status().Why)
		}
	}
}

// No write follows the one that raises the format.
func TestAMajorityRestartsAloneOnceTheFormatHasRisen(t *testing.T) {
	c := thirdCluster(t, 1, 3)
	c.upgradeInTurn(c.nodes...)
	c.format4At = len(c.history) + 1
	c.converge()
	c.sim.Run(100 * ms)
	c.kill(c.nodes...)
	c.start(c.nodes[1:]...)
	c.converge()
}

// Both went back, so the one that is upgraded again never heard the other do so.
func TestPeerThatSteppedBackUnheardIsNotIgnored(t *testing.T) {
	c := thirdCluster(t, 1, 3)
	c.upgradeInTurn(c.nodes...)
	c.sim.Run(time.Second)
	c.kill(c.nodes...)
	c.upgrade(c.nodes[0])
	c.sim.Run(time.Second)
	c.kill(c.nodes[0])
	c.start(c.nodes[0])
	c.startThird(c.nodes[1:]...)
	c.converge()
}

// An old copy with an earlier release's witness is told of the later placement, and stores it. That doesn't make it its own.
func TestInheritedWitnessDoesNotTakeALaterPlacement(t *testing.T) {
	c := thirdCluster(t, 1, 3)
	c.upgradeInTurn(c.nodes...)
	moved, holder, behind := c.nodes[0], c.nodes[1], c.nodes[2]
	first := c.move(moved)
	c.start(moved)
	c.converge()
	c.stepBack(behind)
	c.converge()
	c.kill(behind)
	c.commit(20)
	c.moveBack(moved, first)
	c.upgrade(moved)
	c.sim.Run(time.Second)
	c.kill(moved, holder)
	c.start(moved)
	c.startThird(behind)
	c.requireNoService(moved, behind)
	c.start(holder)
	c.converge()
}

// It is the price of counting every start before format 4 as a reboot. The replica's peer has either release.
func TestKnownIssueAnUpgradeWaitsForAPeerThatIsDown(t *testing.T) {
	for _, peerToo := range []bool{false, true} {
		c := thirdCluster(t, 1, 3)
		c.upgradeInTurn(c.nodes...)
		upgraded, peer, absent := c.nodes[0], c.nodes[1], c.nodes[2]
		first := c.move(upgraded)
		c.stepBack(upgraded)
		if peerToo {
			c.stepBack(peer)
		}
		c.converge()
		c.sim.Run(time.Second)
		c.kill(absent)
		c.sim.Run(time.Second)
		c.commit(5)
		c.sim.Run(time.Second)
		c.upgrade(upgraded)
		knowntest.ExpectFailure(t, c.sim.RunUntil(30*time.Second, upgraded.is(raftgroup.RoleFollower)) || c.leader() != nil, "two sound replicas of three don't serve")

		c.start(absent)
		c.converge()
		c.sim.Run(time.Second)
		c.kill(absent)
		c.commit(20)
		c.kill(peer)
		c.moveBack(upgraded, first)
		c.start(upgraded, absent)
		c.requireNoService(upgraded, absent)
	}
}

// The candidate runs the third release, and counts the old machine's vote beside an upgraded replica's. That one may not even hear the old machine.
func TestKnownIssueOfFiveALeaderOfTheThirdReleaseCountsAnOldMachine(t *testing.T) {
	for _, heard := range []bool{true, false} {
		c := thirdCluster(t, 1, 5)
		moved, third, upgraded := c.nodes[0], c.nodes[3], c.nodes[4]
		left := c.move(moved)
		c.startThird(moved)
		c.converge()
		c.upgradeInTurn(moved, c.nodes[1], c.nodes[2], upgraded)
		upgraded.isolate(true)
		c.commit(1) // so that the other has the longer log
		c.sim.Run(100 * ms)
		third.isolate(true)
		c.commit(20)
		c.kill(c.nodes[:3]...)
		c.sim.Run(time.Second)
		c.drop = func(from, to *node, _ []byte) bool { return !heard && from == moved && to == upgraded }
		upgraded.isolate(false)
		third.isolate(false)
		c.moveBack(moved, left)
		c.startThird(moved)
		c.sim.Run(10 * time.Second)
		leader := c.leader()
		knowntest.ExpectFailure(t, leader == nil || len(leader.machine.values) >= c.acknowledged, "a leader lacks acknowledged values (the old machine is heard: %v)", heard)
	}
}

func TestANewOutpostSurvivesRestartsBeforeItsFirstCommand(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.format4At = 1
	c.start(c.nodes...)
	c.awaitLeader()
	c.sim.Run(10 * ms)
	c.kill(c.nodes...)
	c.start(c.nodes[:2]...)
	c.converge()
}
