package raftgroup_test

import (
	"errors"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/raftgroup/witness"
)

// startThird starts a replica as the third release does on a witness of its own.
func (c *cluster) startThird(nodes ...*node) {
	for _, n := range nodes {
		n.reboot()
		c.start(n)
		n.third = true
		n.group.ActAsThirdRelease(true)
	}
}

// stepBack restarts a replica on the third release, which finds no witness, and waits to hear from its peers.
func (c *cluster) stepBack(n *node) {
	c.kill(n)
	n.reboot()
	c.start(n)
	n.third = true
	n.group.ActAsThirdRelease(false)
	c.sim.Run(time.Second)
	c.kill(n)
	c.startThird(n)
}

// upgrade restarts a replica with the witness that an earlier release would have left, which has no placements.
func (c *cluster) upgrade(n *node) {
	c.kill(n)
	saw, _ := n.witness.Last()
	c.must(n.witness.Record(witness.Record{DiskState: saw.DiskState}))
	c.must(raftgroup.RemoveLogEnd(n.disk, dataDir))
	n.third = false
	c.start(n)
}

// movedUnderThirdRelease has upgraded all but its first replica, which has left a machine behind.
func movedUnderThirdRelease(t *testing.T) (_ *cluster, left place) {
	c := newCluster(t, 1, 3)
	c.startThird(c.nodes...)
	c.commit(30)
	c.converge()
	left = c.move(c.nodes[0])
	c.startThird(c.nodes[0])
	for _, n := range c.nodes[1:] {
		c.converge()
		c.upgrade(n)
	}
	c.sim.Run(time.Second)
	c.converge()
	c.sim.Run(time.Second)
	return c, left
}

// The peer that is away misses the upgrade, and so the first placement.
func TestMachineThatWasLeftBeforeAnUpgradeDoesNotVote(t *testing.T) {
	for _, restarted := range []bool{true, false} {
		c, left := movedUnderThirdRelease(t)
		moved, holder, away := c.nodes[0], c.nodes[1], c.nodes[2]
		away.isolate(true)
		c.upgrade(moved)
		c.commit(20)
		c.kill(holder)
		c.moveBack(moved, left)
		c.sim.Run(time.Second)
		if away.isolate(false); restarted {
			c.kill(away)
			c.start(away)
		}
		c.upgrade(moved)
		c.requireNoService(moved, away)
		c.start(holder)
		c.converge()
	}
}

func TestEarlierReleaseOnAMachineThatWasLeftIsIgnored(t *testing.T) {
	for _, restarted := range []bool{true, false} {
		c, left := movedUnderThirdRelease(t)
		moved, holder, away := c.nodes[0], c.nodes[1], c.nodes[2]
		c.upgrade(moved)
		c.converge()
		c.sim.Run(time.Second)
		away.isolate(true)
		c.commit(20)
		c.kill(holder)
		c.moveBack(moved, left)
		c.startThird(moved)
		if away.isolate(false); restarted {
			c.kill(away)
			c.start(away)
		}
		c.requireNoService(moved, away)
		c.require(strings.Contains(away.group.Status().Why, "earlier release"), "its peer doesn't say why")
		c.upgrade(moved)
		c.start(holder)
		c.converge()
	}
}

// The replica has a placement on its disk when it is upgraded again. Its peer has either release.
func TestUpgradeAfterAStepBackNeedsOnlyAMajority(t *testing.T) {
	for _, peerToo := range []bool{false, true} {
		c := startedCluster(t, 1, 3)
		upgraded, peer, absent := c.nodes[0], c.nodes[1], c.nodes[2]
		first := c.move(upgraded)
		c.stepBack(upgraded)
		if peerToo {
			c.stepBack(peer)
		}
		c.converge()
		c.kill(absent)
		c.sim.Run(time.Second)
		c.commit(5)
		c.sim.Run(time.Second)
		c.upgrade(upgraded)
		c.converge()

		c.start(absent)
		c.converge()
		c.kill(absent)
		c.commit(20)
		c.kill(peer)
		c.moveBack(upgraded, first)
		c.start(upgraded, absent)
		c.requireNoService(upgraded, absent)
	}
}

// The spare machine still has the third release, so the replica draws no placement there.
func TestMoveToAnEarlierReleaseEndsThePlacement(t *testing.T) {
	c := startedCluster(t, 1, 3)
	moved, holder, away := c.nodes[0], c.nodes[1], c.nodes[2]
	first := c.move(moved)
	c.stepBack(moved)
	c.converge()
	c.kill(away)
	c.commit(20)
	c.kill(holder)
	c.moveBack(moved, first)
	moved.third = false
	c.start(moved, away)
	c.requireNoService(moved, away)
	c.start(holder)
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
	c.upgrade(moved)
	c.converge()
	c.sim.Run(time.Second)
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

func TestAStepBackIsRememberedByAPeerWithABadDisk(t *testing.T) {
	for _, unreadable := range []bool{false, true} {
		for _, then := range []func(*cluster, ...*node){nil, (*cluster).kill, (*cluster).cutPower} {
			c := startedCluster(t, 1, 3)
			c.sim.Run(time.Second)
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

// Both went back, so the one that is upgraded again never heard the other do so.
func TestPeerThatSteppedBackUnheardIsNotIgnored(t *testing.T) {
	c := startedCluster(t, 1, 3)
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
	c := startedCluster(t, 1, 3)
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
