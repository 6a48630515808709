package raftgroup_test

import (
	"errors"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"meridian.example/meridian/internal/replica/raftgroup"
)

// startOutdated starts a replica as a release before format 4 would, which keeps no placements.
func (c *cluster) startOutdated(n *node) {
	c.kill(n)
	n.reboot()
	c.start(n)
	n.group.ActAsOutdated()
}

func noRoomForNewFiles(op errorfs.Op) error {
	if op.Kind == errorfs.OpCreate {
		return errors.Join(syscall.ENOSPC, errorfs.ErrInjected)
	}
	return nil
}

// One peer is away while the other two acknowledge values and go down. It comes back beside a machine that was left behind.
func TestAnOutdatedMachineIsIgnoredAndNamed(t *testing.T) {
	for name, comeBack := range map[string]func(*cluster, *node){
		"running":   func(*cluster, *node) {},
		"restarted": func(c *cluster, n *node) { c.kill(n); c.start(n) },
		"rebooted":  func(c *cluster, n *node) { c.cutPower(n); c.start(n) },
		"after a start on a full disk": func(c *cluster, n *node) {
			c.kill(n)
			n.onWrite = noRoomForNewFiles
			c.start(n)
			c.kill(n)
			n.onWrite = nil
			c.start(n)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startedCluster(t, 1, 3)
			moved, holder, away := c.nodes[0], c.nodes[1], c.nodes[2]
			left := c.move(moved)
			c.start(moved)
			c.converge()
			away.isolate(true)
			term := away.group.Status().Term
			c.commit(20)
			c.kill(holder, moved)
			c.sim.Run(time.Second)
			away.isolate(false)
			comeBack(c, away)
			c.moveBack(moved, left)
			c.startOutdated(moved)
			c.requireNoService(moved, away)
			c.require(away.group.Status().Term == term, "the old machine voted")
			c.require(strings.Contains(away.group.Status().Why, "restart it on this release"), "its peer doesn't name the step")

			c.kill(moved)
			c.start(moved, holder)
			c.converge()
			c.require(away.group.Status().Why == "", "it still says: %s", away.group.Status().Why)
		})
	}
}

// An outdated process can't store the rebooted replica's placement, so it must not be taken for the peer that would.
func TestAnOutdatedProcessStandsInForNoPeer(t *testing.T) {
	c := startedCluster(t, 1, 3)
	c.startOutdated(c.nodes[0])
	c.cutPower(c.nodes[2])
	c.start(c.nodes[2])
	c.requireNoService(c.nodes[1], c.nodes[2])
}

// The previous release wrote such a witness while an outdated one could still run the replica elsewhere, unnoticed.
func TestAWitnessFromBeforeFormat4CountsAsAReboot(t *testing.T) {
	c := startedCluster(t, 1, 3)
	upgraded, peer, absent := c.nodes[0], c.nodes[1], c.nodes[2]
	c.kill(upgraded, absent)
	saw, _ := upgraded.witness.Last()
	saw.Placed = false
	c.must(upgraded.witness.Record(saw))
	c.start(upgraded)
	c.requireNoService(upgraded, peer)
	c.start(absent)
	c.converge()
}

func TestANewOutpostSurvivesRestartsBeforeItsFirstCommand(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.start(c.nodes...)
	c.awaitLeader()
	c.sim.Run(10 * ms)
	c.kill(c.nodes...)
	c.start(c.nodes[:2]...)
	c.converge()
}

// A vouch under the fourth release made no leap, so the entries of a replica that was away look like any deposed leader's.
func TestDataFromBeforeFormat5GivesUpNoEntryThatItsGroupLacks(t *testing.T) {
	for _, k := range []struct{ outdated, ahead, overtaken bool }{
		{outdated: true, ahead: true}, {outdated: true, ahead: true, overtaken: true}, {outdated: true}, {ahead: true}, {ahead: true, overtaken: true},
	} {
		c := newCluster(t, 1, 3)
		c.outdated = k.outdated
		c.start(c.nodes...)
		c.commit(3)
		absent := c.leader()
		if absent.isolate(true); k.ahead {
			c.propose(absent)
		}
		c.sim.Run(3 * time.Second)
		c.kill(absent)
		if c.commit(3); k.overtaken {
			c.commit(1000)
		}
		absent.isolate(false)
		c.start(absent)
		c.converge()
		kept := raftgroup.SetAside(absent.fs, dataDir) != ""
		c.require(kept == (k.outdated && k.ahead), "%+v: whether it has set its data aside is %v", k, kept)
	}
}
