package raftgroup_test

import (
	"encoding/binary"
	"errors"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/replica/raftgroup"
)

const backupDir = "/backup"

// restore makes n the first replica of a new group, whose history is the
// backup's and then one marker.
func (c *cluster) restore(n *node) (marker uint64) { return c.restoreFrom(n, backupDir) }

func (c *cluster) restoreFrom(n *node, dir string) (marker uint64) {
	c.kill(n)
	c.must(n.disk.RemoveAll(dataDir))
	marker = uint64(len(c.proposals))
	c.proposals = append(c.proposals, &proposal{value: marker})
	c.must(raftgroup.Restore(n.disk, dataDir, raftgroup.Restoration{
		From: dir, Slot: n.slot, Replicas: len(c.nodes), Lineage: 1 + marker,
		Entry: binary.LittleEndian.AppendUint64(nil, marker),
	}))
	c.start(n)
	return marker
}

// backUp exports a running replica, and gives the length of the history in the backup.
func (c *cluster) backUp(n *node) int {
	c.commit(1) // whose record says that the rest is committed
	_, err := raftgroup.Export(n.disk, dataDir, backupDir)
	c.must(err)
	return len(c.history) - 1
}

func TestRestore(t *testing.T) {
	for _, snapshotEvery := range []int{0, 20} {
		for _, size := range []int{1, 3, 5} {
			c := newCluster(t, 1, size)
			c.snapshotEvery = snapshotEvery
			c.start(c.nodes...)
			c.commit(30)
			if size > 1 { // so that the backup holds changes of members
				c.followers()[0].group.Damaged(errors.New("a bad block"))
				c.sim.Run(time.Second)
			}
			n := c.awaitLeader()
			kept := c.backUp(n)
			c.commit(30)
			c.kill(c.nodes...)
			c.history = c.history[:kept]
			marker := c.restore(n)
			for _, other := range c.nodes {
				if other != n {
					c.sim.Run(2 * time.Second)
					c.require(c.leader() == nil || other.slot.Number() == size, "led with too few disks")
					other.wipe()
					c.start(other)
				}
			}
			c.converge()
			c.require(c.history[kept] == marker, "the marker doesn't follow the backup")
		}
	}
}

// joinEmpty starts all but n with empty disks.
func (c *cluster) joinEmpty(n *node) {
	for _, other := range c.nodes {
		if other != n {
			other.wipe()
			c.start(other)
		}
	}
	c.converge()
}

func TestRestoreFromGenesis(t *testing.T) {
	for _, size := range []int{1, 3} {
		c := startedCluster(t, 1, size)
		c.commit(5)
		c.kill(c.nodes...)
		c.history = nil
		marker := c.restoreFrom(c.nodes[0], "")
		c.joinEmpty(c.nodes[0])
		c.require(c.history[0] == marker, "the marker is not the first entry")
	}
}

// The power fails as the leader answers, so no disk knows yet that the last entry is committed.
func TestTheLastDiskKeepsAllThatWasAnswered(t *testing.T) {
	c := startedCluster(t, 1, 3)
	last := c.followers()[0]
	c.followers()[1].isolate(true)
	c.commit(5)
	c.cutPower(c.nodes...)
	answered := slices.Clone(c.history)
	committed, err := raftgroup.Export(last.disk, dataDir, "/committed")
	c.must(err)
	whole, err := raftgroup.Salvage(last.disk, dataDir, backupDir)
	c.must(err)
	c.require(whole > committed, "the disk knew of every commit, so this tests nothing")

	_, replayed := c.replayed(last, dataDir)
	c.require(len(replayed) > 0 && slices.Equal(replayed, answered[len(answered)-len(replayed):]), "replayed %v of %v", replayed, answered)

	for _, n := range c.nodes {
		n.isolate(false)
	}
	marker := c.restore(last)
	c.joinEmpty(last)
	c.require(c.history[len(answered)] == marker, "the marker doesn't follow the last answered entry")
}

func TestARestorationMarksWhatTheLastDiskDoesNotKnowToBeCommitted(t *testing.T) {
	c := startedCluster(t, 1, 3)
	last := c.followers()[0]
	c.followers()[1].isolate(true)
	c.commit(5)
	c.cutPower(c.nodes...)
	committed, err := raftgroup.Export(last.disk, dataDir, "/committed")
	c.must(err)
	_, err = raftgroup.Salvage(last.disk, dataDir, backupDir)
	c.must(err)
	for from, want := range map[string][]uint64{dataDir: {committed + 1}, backupDir: {committed + 1}, "/committed": nil} {
		c.must(raftgroup.Restore(last.disk, from+"-restored", raftgroup.Restoration{From: from, Replicas: 1, Lineage: 1, Mark: []byte("mark")}))
		var marks []uint64
		c.must(raftgroup.Replay(last.disk, from+"-restored", from+"-scratch", func(string, *raftgroup.Snapshot) error { return nil }, func(index uint64, data []byte) error {
			if string(data) == "mark" {
				marks = append(marks, index)
			}
			return nil
		}))
		c.require(slices.Equal(marks, want), "from %s the marks are at %v, want %v", from, marks, want)
	}
}

func TestRestoreBesideALiveMajorityHarmsNothing(t *testing.T) {
	c := startedCluster(t, 1, 3)
	n := c.followers()[0]
	c.backUp(n)
	c.commit(30)
	c.restore(n)
	c.sim.Run(5 * time.Second)
	c.commit(30)
	s := n.group.Status()
	c.require(s.Role == raftgroup.RoleWaiting && strings.Contains(s.Why, "restored from a backup"), "the restored replica is at work")
}

func TestDamagedBackupIsRefused(t *testing.T) {
	c := startedCluster(t, 1, 3)
	n := c.leader()
	c.backUp(n)
	c.flipBit(n.disk, c.files(n.disk, backupDir+"/state-0")[0])
	err := raftgroup.Restore(n.disk, "/new", raftgroup.Restoration{From: backupDir, Replicas: 3, Lineage: 1})
	c.require(errors.Is(err, disk.ErrCorrupt) && len(c.files(n.disk, "/new")) == 0, "got %v", err)
}

// replayed gives the values in a backup: those of its snapshot are counted, and the rest are listed.
func (c *cluster) replayed(n *node, dir string) (inSnapshot int, values []uint64) {
	c.must(raftgroup.Replay(n.disk, dir, "/scratch", func(_ string, s *raftgroup.Snapshot) (err error) {
		if s != nil {
			inSnapshot, err = strconv.Atoi(string(s.State))
		}
		return err
	}, func(_ uint64, data []byte) error {
		values = append(values, binary.LittleEndian.Uint64(data))
		return nil
	}))
	c.must(n.disk.RemoveAll("/scratch"))
	return inSnapshot, values
}

// The replica saves snapshots, drops old files and recycles segments before each of a backup's reads in turn.
// When its entries are of one size, a recycled segment has a sound entry wherever it had one before.
// With the seeds 9 and 14, the last segment is recycled between the reads of its header and its records.
func TestBackupOutlastsTheReplicaMovingOn(t *testing.T) {
	for _, run := range []struct {
		seed    uint64
		oneSize bool
	}{{1, false}, {1, true}, {9, false}, {14, true}} {
		c := newCluster(t, run.seed, 1)
		c.oneSize = run.oneSize
		c.start(c.nodes...)
		c.commit(30)
		n := c.leader()
		for before, reached := 1, true; reached; before++ {
			for len(c.history)%c.snapshotEvery != c.snapshotEvery/2 { // so that there is a log to copy
				c.commit(1)
			}
			reads, committed := 0, len(c.history)-1
			fs := errorfs.Wrap(n.disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind.ReadOrWrite() == errorfs.OpIsRead && strings.HasPrefix(op.Path, dataDir) {
					if reads++; reads == before {
						c.commit(150)
					}
				}
				return nil
			}))
			_, err := raftgroup.Export(fs, dataDir, backupDir)
			c.require(err == nil, "moving on before read %d: %v", before, err)
			first, values := c.replayed(n, backupDir)
			end := first + len(values)
			c.require(end >= committed && slices.Equal(values, c.history[first:end]),
				"moving on before read %d: after %d values the backup has %v, and must reach %d", before, first, values, committed)
			c.must(raftgroup.Restore(n.disk, "/new", raftgroup.Restoration{From: backupDir, Replicas: 1, Lineage: 1}))
			c.must(errors.Join(n.disk.RemoveAll(backupDir), n.disk.RemoveAll("/new")))
			reached = reads >= before
		}
	}
}

// What is left is a sound log, so only the second record of its end shows that answered commands are missing.
func TestALastDiskThatLacksTheEndOfItsLogIsRefused(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.snapshotEvery = 0
	c.start(c.nodes...)
	last := c.awaitLeader()
	for len(c.segments(last)) < 4 {
		c.commit(10)
	}
	c.cutPower(c.nodes...)
	whole, err := raftgroup.Salvage(last.disk, dataDir, "/whole")
	c.must(err)
	for _, path := range c.segments(last)[1:] {
		c.must(last.disk.Remove(path))
	}
	c.start(last) // as at boot
	c.sim.Run(time.Second)
	c.kill(last)
	_, err = raftgroup.Salvage(last.disk, dataDir, backupDir)
	c.require(errors.Is(err, disk.ErrCorrupt), "its backup gave %v", err)
	err = raftgroup.Restore(last.disk, "/restored", raftgroup.Restoration{From: dataDir, Replicas: 3, Lineage: 7})
	c.require(errors.Is(err, disk.ErrCorrupt), "its restore gave %v", err)

	_, read := c.replayed(last, dataDir)
	c.require(len(read) > 0, "what is left can't be compared")

	c.must(last.disk.Remove(dataDir + "/state-of-log"))
	left, err := raftgroup.Salvage(last.disk, dataDir, backupDir)
	c.require(err == nil && left < whole, "once the loss is accepted, its backup has %d of %d entries: %v", left, whole, err)
}

func TestADeposedLeadersLongerLogEndsEarlier(t *testing.T) {
	c := startedCluster(t, 1, 3)
	deposed := c.awaitLeader()
	deposed.isolate(true)
	for range 20 {
		c.propose(deposed)
	}
	c.await(10*time.Second, "another leader", func() bool { return c.leader() != nil && c.leader() != deposed })
	c.commit(1)
	stale, err := raftgroup.LastHeld(deposed.disk, dataDir)
	c.must(err)
	newer, err := raftgroup.LastHeld(c.leader().disk, dataDir)
	c.require(err == nil && stale.Index > newer.Index && stale.Less(newer), "the logs end at %+v and %+v: %v", stale, newer, err)
}

func TestARestoredGroupServesWithAMajorityAndNoFewer(t *testing.T) {
	eachSize(t, []int{2, 3, 4, 5, 6, 7}, func(_ *testing.T, c *cluster) {
		first, majority := c.nodes[0], len(c.nodes)/2+1
		c.kill(c.nodes...)
		c.history = nil
		c.restoreFrom(first, "")
		c.vouch(first)
		join := func(nodes ...*node) {
			for _, n := range nodes {
				n.wipe()
				c.start(n)
			}
		}
		join(c.nodes[1 : majority-1]...)
		c.requireNoService(first)
		join(c.nodes[majority-1])
		c.converge()

		c.kill(c.nodes[majority-1])
		c.requireNoService(first)
		c.start(c.nodes[majority-1])
		join(c.nodes[majority:]...)
		c.converge()
		c.kill(c.nodes[:len(c.nodes)-majority]...)
		c.converge()
	})
}
