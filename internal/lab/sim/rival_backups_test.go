package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/status"
)

// rivalBackups gives the backups of a calm network, and two that differ: far's last
// disk, with a tail that was never committed, and near's backup, with what far committed in its place.
func (w *World) rivalBackups(tail, committed int) (before []*vfs.MemFS, lastDisk, reference *vfs.MemFS) {
	w.opened = nil
	w.Converge()
	before = w.backUpAll()
	deposed := w.depose(w.Bulk(Far, tail))
	w.payUnchecked(Far, w.Bulk(Far, committed))
	w.Await(10*time.Second, "near to hold them", func() bool { return w.heldAt(Near, Far) == w.count[Far] })
	reference = w.backUp(Near)
	return before, w.salvageLastDisk(deposed), reference
}

// farChain is the chain of far's stream at a count, as an outpost holds it.
func (w *World) farChain(at entry.Outpost, count entry.Number) [16]byte {
	view := w.ledgerOf(w.Leader(at)).Summary().View
	w.Require(view.Count(Far) >= count, "only %d of %d entries are held", view.Count(Far), count)
	chain, err := view.Chain(Far, count)
	w.Must(err)
	return chain
}

func eachRivalry(t *testing.T, test func(w *World, tail, committed int)) {
	t.Parallel()
	for _, c := range []struct{ tail, committed int }{{5, 5}, {40, 3}, {5, 40}} {
		t.Run(fmt.Sprintf("a tail of %d against %d", c.tail, c.committed), func(t *testing.T) { test(CalmWorld(t), c.tail, c.committed) })
	}
}

func TestAnotherOutpostsBackupBeatsAnUncommittedTail(t *testing.T) {
	longtest.Slow(t)
	eachRivalry(t, func(w *World, tail, committed int) {
		backups, lastDisk, reference := w.rivalBackups(tail, committed)
		count := w.count[Far]
		acknowledged := w.farChain(Near, count)
		backups[Far], backups[Near] = lastDisk, reference
		w.rebuildAll(backups)
		w.Require(w.farChain(Far, count) == acknowledged, "acknowledged payments gave way to the tail")
	})
}

// Once a closing has kept the tail, acknowledged payments follow it.
func TestATailThatAClosingKeptBeatsAnOlderBackup(t *testing.T) {
	longtest.Slow(t)
	eachRivalry(t, func(w *World, tail, committed int) {
		before, lastDisk, reference := w.rivalBackups(tail, committed)
		backups := slices.Clone(before)
		backups[Far] = lastDisk
		w.rebuildAll(backups)
		count := w.count[Far]
		acknowledged := w.farChain(Far, count)
		backups[Far], backups[Near] = w.backUp(Far), reference
		w.rebuildAll(backups)
		w.Require(w.farChain(Near, count) == acknowledged, "acknowledged payments gave way to the older backup")
	})
}

func TestABackupMadeInMidClosingDisplacesNoPayment(t *testing.T) {
	longtest.Slow(t)
	w := CalmWorld(t)
	backups, lastDisk, reference := w.rivalBackups(40, 3)
	count := w.count[Far]
	acknowledged := w.farChain(Near, count)
	w.restoreAll([]*vfs.MemFS{Near: backups[Near], Far: lastDisk, Third: backups[Third]})
	l := w.inspect(w.Leader(Third))
	w.Await(time.Minute, "third to accept", func() bool { return l.Summary().Answer.Accepted != nil })
	var err error
	backups[Third], _, err = w.Leader(Third).backUp(raftgroup.Salvage)
	w.Must(err)

	backups[Near] = reference
	w.rebuildAll(backups)
	w.Require(w.farChain(Far, count) == acknowledged, "acknowledged payments gave way to the tail")
}

// passedOffAsCommitted gives what the release of format 2 made of a last disk: a backup that claims to be committed to its end.
func (w *World) passedOffAsCommitted(lastDisk *vfs.MemFS) *vfs.MemFS {
	w.Must(lastDisk.Rename(backupDir, dataDir))
	w.Must(raftgroup.Restore(lastDisk, backupDir, raftgroup.Restoration{From: dataDir, Replicas: 1, Lineage: 1}))
	w.Must(errors.Join(lastDisk.RemoveAll(dataDir), disk.SyncDir(lastDisk, "/")))
	return lastDisk
}

func (w *World) restoreAgain(home entry.Outpost, backup *vfs.MemFS) {
	w.destroy(home)
	w.restore(home, backup, ledger.Restore{})
}

// requireStopped requires that a restore comes to a halt, and stays there, with an alarm that has some text.
func (w *World) requireStopped(home entry.Outpost, text string) {
	w.t.Helper()
	w.Await(10*time.Second, "the alarm to say "+text, func() bool { return w.Leader(home).alarmSays(text) })
	w.Sim.Run(3 * time.Second)
	w.Require(w.Leader(home).alarmSays(text) && w.Leader(home).Alarmed(status.AlarmRecovering), "the restore went on")
}

func TestBackupsThatContradictEachOtherStopUntilTheOperatorChooses(t *testing.T) {
	longtest.Slow(t)
	eachRivalry(t, func(w *World, tail, committed int) {
		backups, lastDisk, reference := w.rivalBackups(tail, committed)
		count := w.count[Far]
		acknowledged := w.farChain(Near, count)
		backups[Far], backups[Near] = w.passedOffAsCommitted(lastDisk), reference
		w.restoreAll(backups)
		longer, shorter := Near, Far
		if tail > committed {
			longer, shorter = Far, Near
		}
		w.requireStopped(longer, "the one at "+w.Net.Name(shorter)+" hold different entries of earth-2's stream")
		w.requireStopped(Third, "to compare its backup with the other copies")
		w.restoreAgain(Far, nil)
		w.carryOn()
		w.Require(w.farChain(Far, count) == acknowledged, "acknowledged payments gave way")
	})
}

// The first reports that the restored outpost hears confirm its backup, since they predate the payment that contradicts it.
func TestABackupThatSurvivorsContradictStopsHoweverSoonItIsRestored(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	for name, more := range map[string]int{"they hold as much": 0, "they hold more": 5} {
		t.Run(name, func(t *testing.T) {
			w := CalmWorld(t)
			lastDisk, _, acknowledged, id := w.replacedPayment(more)
			w.restoreAgain(Far, w.passedOffAsCommitted(lastDisk))
			w.requireStopped(Far, "the one at earth-1, luna hold different entries of earth-2's stream")
			w.rebuildFar(nil)
			w.requireOneLedger()
			w.requireNames(id, &acknowledged.Requests[0])
		})
	}
}
