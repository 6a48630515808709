package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/replica/raftgroup"
)

// rivalBackups gives the backups of a calm network, and two that differ: far's last
// disk, with a tail that was never committed, and near's backup, with what far committed in its place.
func (w *world) rivalBackups(tail, committed int) (before []*vfs.MemFS, lastDisk, reference *vfs.MemFS) {
	w.opened = nil
	w.converge()
	before = w.backUpAll()
	deposed := w.depose(w.bulk(far, tail))
	w.payUnchecked(far, w.bulk(far, committed))
	w.await(10*time.Second, "near to hold them", func() bool { return w.heldAt(near, far) == w.count[far] })
	reference = w.backUp(near)
	return before, w.salvageLastDisk(deposed), reference
}

// farChain is the chain of far's stream at a count, as an outpost holds it.
func (w *world) farChain(at entry.Outpost, count entry.Number) [16]byte {
	view := w.ledgerOf(w.leader(at)).Summary().View
	w.require(view.Count(far) >= count, "only %d of %d entries are held", view.Count(far), count)
	chain, err := view.Chain(far, count)
	w.must(err)
	return chain
}

func eachRivalry(t *testing.T, test func(w *world, tail, committed int)) {
	t.Parallel()
	for _, c := range []struct{ tail, committed int }{{5, 5}, {40, 3}, {5, 40}} {
		t.Run(fmt.Sprintf("a tail of %d against %d", c.tail, c.committed), func(t *testing.T) { test(calmWorld(t), c.tail, c.committed) })
	}
}

func TestAnotherOutpostsBackupBeatsAnUncommittedTail(t *testing.T) {
	eachRivalry(t, func(w *world, tail, committed int) {
		backups, lastDisk, reference := w.rivalBackups(tail, committed)
		count := w.count[far]
		acknowledged := w.farChain(near, count)
		backups[far], backups[near] = lastDisk, reference
		w.rebuildAll(backups)
		w.require(w.farChain(far, count) == acknowledged, "acknowledged payments gave way to the tail")
	})
}

// Once a closing has kept the tail, acknowledged payments follow it.
func TestATailThatAClosingKeptBeatsAnOlderBackup(t *testing.T) {
	eachRivalry(t, func(w *world, tail, committed int) {
		before, lastDisk, reference := w.rivalBackups(tail, committed)
		backups := slices.Clone(before)
		backups[far] = lastDisk
		w.rebuildAll(backups)
		count := w.count[far]
		acknowledged := w.farChain(far, count)
		backups[far], backups[near] = w.backUp(far), reference
		w.rebuildAll(backups)
		w.require(w.farChain(near, count) == acknowledged, "acknowledged payments gave way to the older backup")
	})
}

func TestABackupMadeInMidClosingDisplacesNoPayment(t *testing.T) {
	w := calmWorld(t)
	backups, lastDisk, reference := w.rivalBackups(40, 3)
	count := w.count[far]
	acknowledged := w.farChain(near, count)
	w.restoreAll([]*vfs.MemFS{near: backups[near], far: lastDisk, third: backups[third]})
	l := w.inspect(w.leader(third))
	w.await(time.Minute, "third to accept", func() bool { return l.Summary().Answer.Accepted != nil })
	var err error
	backups[third], _, err = w.leader(third).backUp(raftgroup.Salvage)
	w.must(err)

	backups[near] = reference
	w.rebuildAll(backups)
	w.require(w.farChain(far, count) == acknowledged, "acknowledged payments gave way to the tail")
}

// passedOffAsCommitted gives what the release of format 2 made of a last disk: a backup that claims to be committed to its end.
func (w *world) passedOffAsCommitted(lastDisk *vfs.MemFS) *vfs.MemFS {
	w.must(lastDisk.Rename(backupDir, dataDir))
	w.must(raftgroup.Restore(lastDisk, backupDir, raftgroup.Restoration{From: dataDir, Replicas: 1, Lineage: 1}))
	w.must(errors.Join(lastDisk.RemoveAll(dataDir), disk.SyncDir(lastDisk, "/")))
	return lastDisk
}

func (w *world) restoreAgain(home entry.Outpost, backup *vfs.MemFS) {
	w.destroy(home)
	w.restore(home, backup, ledger.Restore{})
}

func (m *machine) alarmSays(text string) bool {
	return slices.ContainsFunc(m.own().Alarms, func(a replica.Alarm) bool { return strings.Contains(a.Detail, text) })
}

// requireStopped requires that a restore comes to a halt, and stays there, with an alarm that has some text.
func (w *world) requireStopped(home entry.Outpost, text string) {
	w.t.Helper()
	w.await(10*time.Second, "the alarm to say "+text, func() bool { return w.leader(home).alarmSays(text) })
	w.sim.Run(3 * time.Second)
	w.require(w.leader(home).alarmSays(text) && w.leader(home).alarmed(replica.AlarmRecovering), "the restore went on")
}

func TestBackupsThatContradictEachOtherStopUntilTheOperatorChooses(t *testing.T) {
	eachRivalry(t, func(w *world, tail, committed int) {
		backups, lastDisk, reference := w.rivalBackups(tail, committed)
		count := w.count[far]
		acknowledged := w.farChain(near, count)
		backups[far], backups[near] = w.passedOffAsCommitted(lastDisk), reference
		w.restoreAll(backups)
		longer, shorter := near, far
		if tail > committed {
			longer, shorter = far, near
		}
		w.requireStopped(longer, "the one at "+w.net.Name(shorter)+" hold different entries of earth-2's stream")
		w.requireStopped(third, "to compare its backup with the other copies")
		w.restoreAgain(far, nil)
		w.carryOn()
		w.require(w.farChain(far, count) == acknowledged, "acknowledged payments gave way")
	})
}

// The first reports that the restored outpost hears confirm its backup, since they predate the payment that contradicts it.
func TestABackupThatSurvivorsContradictStopsHoweverSoonItIsRestored(t *testing.T) {
	t.Parallel()
	for name, more := range map[string]int{"they hold as much": 0, "they hold more": 5} {
		t.Run(name, func(t *testing.T) {
			w := calmWorld(t)
			lastDisk, _, acknowledged, id := w.replacedPayment(more)
			w.restoreAgain(far, w.passedOffAsCommitted(lastDisk))
			w.requireStopped(far, "the one at earth-1, luna hold different entries of earth-2's stream")
			w.rebuildFar(nil)
			w.requireOneLedger()
			w.requireNames(id, &acknowledged.Requests[0])
		})
	}
}
