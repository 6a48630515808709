package raftgroup_test

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/replica/raftgroup"
)

// The fourth release wrote such a witness while an earlier one could still run the replica elsewhere, unnoticed.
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
