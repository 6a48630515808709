package raftgroup_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/replica/raftgroup"
)

// connect lets messages pass only within each of the sets.
func (c *cluster) connect(sets ...[]*node) {
	c.intercept = func(from, to *node, _ func()) bool {
		return !slices.ContainsFunc(sets, func(set []*node) bool { return slices.Contains(set, from) && slices.Contains(set, to) })
	}
}

// A candidate is paused one vote short of winning. One of its voters forgets the vote,
// and helps the old leader to commit. Then the request for the last vote arrives.
func TestForgottenVoteElectsNobody(t *testing.T) {
	returns := map[string]func(n *node, old *vfs.MemFS){
		"old copy after reboot": func(n *node, old *vfs.MemFS) { n.disk = old; n.reboot() },
		"old copy":              func(n *node, old *vfs.MemFS) { n.disk = old },
		"empty":                 func(n *node, _ *vfs.MemFS) { n.wipe(); n.reboot() },
	}
	for name, harm := range returns {
		for seed := range uint64(4) {
			t.Run(fmt.Sprint(name, " ", seed), func(t *testing.T) {
				c := startedCluster(t, seed, 5)
				leader, f := c.leader(), c.followers()
				candidate, forgetful, lastVoter, loyal := f[0], f[1], f[2], f[3]
				term, old := leader.group.Status().Term, c.copyDisk(forgetful)

				c.connect([]*node{leader, loyal}, []*node{candidate, forgetful}, []*node{candidate, lastVoter})
				var late []func()
				cut := c.intercept
				c.intercept = func(from, to *node, arrive func()) bool {
					if from == candidate && to == lastVoter && candidate.group.Status().Term > term {
						late = append(late, arrive)
						return true
					}
					return cut(from, to, arrive)
				}
				c.sim.Run(ms)
				for _, n := range f[:3] {
					n.group.PeerDown(leader.slot)
				}
				c.sim.Run(12 * ms)
				c.require(len(late) > 0 && candidate.group.Status().Role == raftgroup.RoleCandidate, "no campaign is under way")
				candidate.pause(true)

				c.kill(forgetful)
				harm(forgetful, old)
				c.connect([]*node{leader, loyal, lastVoter, forgetful})
				c.start(forgetful)
				c.await(5*time.Second, "the replica to vote again", func() bool { return forgetful.group.Status().Role == raftgroup.RoleFollower })
				c.require(leader.group.Status().Term == term, "the leader has heard of the campaign")

				c.connect([]*node{leader, loyal, forgetful}, []*node{candidate, lastVoter})
				c.commit(5)
				lastVoter.group.PeerDown(leader.slot)
				c.sim.Run(ms)
				for _, arrive := range late {
					arrive()
				}
				c.sim.Run(10 * ms)
				candidate.pause(false)
				c.sim.Run(100 * ms)
				c.require(candidate.group.Status().Role != raftgroup.RoleLeader, "a replica that lacks acknowledged entries was elected")
				c.intercept = nil
				c.converge()
			})
		}
	}
}
