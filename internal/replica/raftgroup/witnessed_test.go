package raftgroup_test

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/replica/raftgroup"
)

// One replica has a slow disk, and all are killed just as it says that it votes. No machine has rebooted, so any two must do.
func TestAReplicaThatSaysItVotesCanBeRestarted(t *testing.T) {
	for seed := range uint64(5) {
		for _, rebooted := range []bool{false, true} {
			c := newCluster(t, seed, 3)
			if rebooted {
				c.start(c.nodes...)
				c.converge()
				c.cutPower(c.nodes...)
			}
			slow := c.nodes[1]
			slow.diskDelay = 400 * ms
			c.start(c.nodes...)
			c.await(20*time.Second, "all to vote", func() bool {
				for _, n := range c.nodes {
					if s := n.group.Status(); !s.HasMajority || s.Role != raftgroup.RoleLeader && s.Role != raftgroup.RoleFollower {
						return false
					}
				}
				return true
			})
			c.kill(c.nodes...)
			slow.diskDelay = 0
			c.start(c.nodes[:2]...)
			c.converge()
		}
	}
}
