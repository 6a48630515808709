package raftgroup_test

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/replica/raftgroup"
)

var trace = flag.Bool("trace-group", false, "print what the simulated replicas log")

func eachSize(t *testing.T, sizes []int, test func(*testing.T, *cluster)) {
	for _, size := range sizes {
		t.Run(fmt.Sprint(size, " replicas"), func(t *testing.T) { test(t, startedCluster(t, 1, size)) })
	}
}

func TestRestartsLoseNothing(t *testing.T) {
	eachSize(t, []int{1, 3, 5}, func(_ *testing.T, c *cluster) {
		for _, stop := range []func(...*node){c.kill, c.cutPower} {
			stop(c.nodes...)
			c.start(c.nodes...)
			c.awaitLeader()
			for _, n := range c.nodes {
				c.await(time.Second, "a read", func() bool { return c.outcome(c.read(n)) == nil })
			}
			c.commit(50)
			c.converge()
		}
	})
}

func TestNewGroupWaitsForEveryFounder(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.start(c.nodes[:2]...)
	c.sim.Run(5 * time.Second)
	s := c.nodes[0].group.Status()
	c.require(c.leader() == nil && s.Role == raftgroup.RoleWaiting && strings.Contains(s.Why, "replica vouch"), "started without slot 2")
	c.start(c.nodes[2])
	c.converge()
}

func TestLaggingFollowerFetchesSnapshot(t *testing.T) {
	eachSize(t, []int{3, 5}, func(_ *testing.T, c *cluster) {
		f := c.followers()[0]
		id := f.group.Status().ID
		c.kill(f)
		c.commit(300)
		c.require(c.leader().group.Status().LogBytes < 12<<10, "the log grows while a follower is down")
		c.start(f)
		c.converge()
		c.require(f.machine.opens == 2 && f.group.Status().ID == id, "opened %d times", f.machine.opens)
	})
}

func TestWipedReplicaRejoins(t *testing.T) {
	eachSize(t, []int{3, 5}, func(_ *testing.T, c *cluster) {
		for range 3 {
			n := c.awaitLeader()
			id := n.group.Status().ID
			c.kill(n)
			n.wipe()
			c.start(n)
			c.commit(100)
			c.converge()
			c.require(n.group.Status().ID > id, "kept its id")
		}
	})
}

func TestTwoKilledAndOneRestarted(t *testing.T) {
	for survivor := range 3 {
		c := startedCluster(t, 1, 3)
		n, others := c.nodes[survivor], []*node{c.nodes[(survivor+1)%3], c.nodes[(survivor+2)%3]}
		c.kill(others...)
		p, read := c.propose(n), c.read(n)
		c.sim.Run(2 * time.Second)
		c.require(p.err != nil && errors.Is(read.err, raftgroup.ErrNoMajority), "without a majority: %v and %v", p.err, read.err)
		c.require(errors.Is(c.outcome(c.propose(n)), raftgroup.ErrNoMajority), "not turned away")
		c.start(others[0])
		c.converge()
	}
}

// A is cut off while B and C commit. Both die, and B returns with less than it had.
func TestStaleReplicaDoesNotVote(t *testing.T) {
	returns := map[string]func(b *node, old *vfs.MemFS){
		"empty":                 func(b *node, _ *vfs.MemFS) { b.wipe() },
		"empty after reboot":    func(b *node, _ *vfs.MemFS) { b.wipe(); b.reboot() },
		"old copy":              func(b *node, old *vfs.MemFS) { b.disk = old },
		"old copy after reboot": func(b *node, old *vfs.MemFS) { b.disk = old; b.reboot() },
	}
	for name, harm := range returns {
		for roles := range 6 {
			t.Run(fmt.Sprint(name, " ", roles), func(t *testing.T) {
				c := startedCluster(t, 1, 3)
				order := 1 + roles/3
				a, b, last := c.nodes[roles%3], c.nodes[(roles+order)%3], c.nodes[(roles+2*order)%3]
				old := c.copyDisk(b)
				a.isolate(true)
				c.commit(50)
				c.kill(b, last)
				harm(b, old)
				c.start(b)
				a.isolate(false)
				for range 5 {
					c.sim.Run(2 * time.Second)
					for _, n := range []*node{a, b} {
						c.require(errors.Is(c.outcome(c.propose(n)), raftgroup.ErrNoMajority), "slot %d took a proposal", n.slot)
						c.require(errors.Is(c.outcome(c.read(n)), raftgroup.ErrNoMajority), "slot %d served a read", n.slot)
					}
				}
				c.start(last)
				c.converge()
			})
		}
	}
}

func TestDamagedReplicaKeepsItsDataUntilRemoved(t *testing.T) {
	c := startedCluster(t, 1, 3)
	f := c.followers()
	c.kill(f[1])
	c.sim.Run(time.Second)
	before := c.files(f[0].disk, dataDir)
	f[0].group.Damaged(errors.New("a bad block"))
	c.sim.Run(10 * time.Second)
	c.require(f[0].group.Status().Role == raftgroup.RoleRejoining && !f[0].machine.open, "it carries on")
	c.require(slices.Equal(before, c.files(f[0].disk, dataDir)), "its files have changed")
	c.start(f[1])
	c.converge()
}

func TestRebootedReplicaTrustsALeaderThatDoesNotNeedIt(t *testing.T) {
	c := startedCluster(t, 1, 5)
	f := c.followers()
	id := f[1].group.Status().ID
	c.cutPower(f[0], f[1])
	c.start(f[1])
	c.converge()
	c.require(f[1].group.Status().ID == id, "it rejoined")
}

func TestVouch(t *testing.T) {
	c := startedCluster(t, 1, 3)
	c.cutPower(c.nodes...)
	c.start(c.nodes[:2]...)
	c.sim.Run(5 * time.Second)
	c.require(c.leader() == nil, "elected without hearing slot 2")
	c.require(strings.Contains(c.nodes[0].group.Status().Why, "hear from replica 3;"), "it doesn't name slot 2 as operators do")
	waiting := c.nodes[0].group.Status()
	c.require(waiting.Applied > 0 && waiting.Applied == waiting.Commit, "it hasn't applied its log while it waits")
	for _, n := range c.nodes[:2] {
		vouched := &proposal{}
		n.group.Vouch(func(err error) { c.settle(vouched, err) })
		c.must(c.outcome(vouched))
		c.kill(n) // the operator's word outlives the process
		c.start(n)
	}
	c.converge()

	empty, vouched := c.nodes[2], &proposal{}
	empty.wipe()
	c.start(empty)
	empty.group.Vouch(func(err error) { c.settle(vouched, err) })
	c.require(c.outcome(vouched) != nil, "vouched for an empty disk")
	c.converge()
}

func TestFailedSyncHalts(t *testing.T) {
	c := startedCluster(t, 1, 3)
	f := c.followers()
	c.kill(f[1])
	syncs := 0
	f[0].onWrite = func(op errorfs.Op) error {
		if op.Kind != errorfs.OpFileSyncData || !strings.Contains(op.Path, "log") {
			return nil
		}
		syncs++
		return errorfs.ErrInjected
	}
	err := c.outcome(c.propose(c.leader()))
	c.require(errors.Is(err, raftgroup.ErrUnknown) && f[0].fatal != nil && syncs == 1, "outcome %v after %d syncs", err, syncs)
	f[0].onWrite = nil
	c.start(f[0])
	c.converge()
}

func TestDamageDoesNotSpreadWithASnapshot(t *testing.T) {
	t.Run("with no sums", func(t *testing.T) { damageTheSource(t, false) })
	t.Run("with sums", func(t *testing.T) { damageTheSource(t, true) })
}

func damageTheSource(t *testing.T, sums bool) {
	c := newCluster(t, 1, 3)
	c.unsummed = !sums
	c.start(c.nodes...)
	c.commit(30)
	c.converge()
	leader, wiped := c.leader(), c.followers()[0]
	c.commit(300)
	c.sim.Run(time.Second)
	c.snapshotEvery = 0
	id := leader.group.Status().ID
	path := leader.machine.dir + "/" + leader.machine.parts[0].Name
	good := string(c.content(leader.disk, path))
	c.flipBit(leader.disk, path)
	c.kill(wiped)
	wiped.wipe()
	c.start(wiped)
	c.await(10*time.Second, "the damaged replica to rejoin or mend", func() bool {
		return leader.group.Status().ID > id || sums && string(c.content(leader.disk, path)) == good
	})
	c.converge()
}

func TestUnknownVersionIsRefusedAndNothingDeleted(t *testing.T) {
	c := startedCluster(t, 1, 3)
	n := c.nodes[1]
	c.kill(n)
	c.must(disk.WriteFile(n.disk, dataDir+"/snapshot", 99, []byte("from the future")))
	c.require(errors.Is(c.tryStart(n), disk.ErrVersion), "started")
}

func TestWrongFolderIsRefused(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.require(raftgroup.Format(c.nodes[0].disk, dataDir, 0, 0, 3) != nil, "formatted twice")
	c.nodes[1].disk = c.nodes[0].disk
	c.require(c.tryStart(c.nodes[1]) != nil, "started on another slot's folder")

	alone := newCluster(t, 1, 1)
	alone.nodes[0].wipe()
	alone.require(errors.Is(alone.tryStart(alone.nodes[0]), disk.ErrCorrupt), "a group of one started empty")
}

func TestOverload(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.options.PendingBytes = 4 << 10
	c.start(c.nodes...)
	leader := c.awaitLeader()
	first := c.propose(leader)
	for range 100 {
		c.propose(leader)
	}
	last := c.propose(leader)
	c.require(last.settled && errors.Is(last.err, raftgroup.ErrOverloaded), "not turned away at once: %v", last.err)
	c.must(c.outcome(first))
	c.converge()
}

// A replica that is replaying its log saves snapshots of its own while it fetches one.
func TestOwnSnapshotSparesTheOneJustFetched(t *testing.T) {
	for seed := range uint64(20) {
		c := startedCluster(t, seed, 3)
		lagging := c.followers()[0]
		id := lagging.group.Status().ID
		c.kill(lagging)
		c.commit(200)
		c.start(lagging)
		fetched := func() bool {
			if m := lagging.machine; m.open && !m.saving {
				c.must(m.snapshot())
			}
			return lagging.machine.opens > 1
		}
		c.require(c.sim.RunUntil(30*time.Second, fetched), "no snapshot was installed")
		c.converge()
		c.require(lagging.group.Status().ID == id, "a sound replica was rebuilt")
	}
}

// journal/bugs/K39.md shows that the two can't tell this from a case in which going on loses payments.
func TestLimitARebootedMajorityWaitsForAMachineThatStaysDown(t *testing.T) {
	c := startedCluster(t, 1, 3)
	c.cutPower(c.nodes...)
	c.start(c.nodes[:2]...)
	knowntest.Limit(t, !c.sim.RunUntil(30*time.Second, func() bool { return c.leader() != nil }), "two replicas elect a leader without it")
	c.start(c.nodes[2])
	c.converge()
}
