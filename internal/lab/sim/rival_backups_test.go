package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
)

// rivalBackups gives the backups of a calm network, and two that contradict each other: far's last
// disk, with a tail that was never committed, and near's backup, with what far committed in its place.
func (w *world) rivalBackups(tail, committed int) (before []*vfs.MemFS, lastDisk, reference *vfs.MemFS) {
	w.opened = nil
	w.converge()
	before = w.backUpAll()
	deposed, _, _ := w.roles(far)
	deposed.isolate(true)
	deposed.replica.SubmitAsync(w.bulk(far, tail), func(_ ledger.Receipt, err error) { w.require(err != nil, "the tail was committed") })
	w.await(5*time.Second, "another leader", func() bool { return w.leader(far) != nil && w.leader(far) != deposed })
	w.sim.Run(100 * ms)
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
