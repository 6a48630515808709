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
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/raftgroup/cold"
	"meridian.example/meridian/internal/replica/raftgroup/transfer"
)

func (m *Machine) lists(f transfer.File) bool {
	return slices.ContainsFunc(m.listing().Files, func(own transfer.File) bool { return own.Name == f.Name })
}

// One replica keeps its tables, and merges some that have left the others. It then leads and uploads, while each store in turn is replaced.
func TestATableThatOneReplicaHasMergedStaysInBothStores(t *testing.T) {
	longtest.Slow(t)
	w := coldWorld(t, 1, true, 0)
	leader, other, merger := w.Roles(Far)
	restart := func(m *Machine) {
		m.Kill()
		m.Start()
		w.Await(10*time.Second, m.String()+" to vote", m.votes)
	}
	// Old keys make the later tables overlap the earlier.
	overlap := func(round int) {
		b := w.Bulk(Far, 600)
		for i := 0; i < len(b.Requests); i += 50 {
			b.Requests[i].Key = fmt.Sprintf("01900000-0000-7000-8000-%06x%06x", round, i)
		}
		w.Wait(w.Submit(b))
	}
	merger.Kill()
	w.Options.Group.RetainBytes = 1 << 30
	w.BoundDisks(tightBound)
	restart(other)
	restart(leader)
	w.Await(30*time.Second, "a table to leave", func() bool { return slices.ContainsFunc(leader.archived(), isTable) })
	archives := w.Archives
	w.Archives = nil
	merger.Start()
	w.Archives = archives
	merged := func() bool {
		return slices.ContainsFunc(leader.archived(), func(f transfer.File) bool { return isTable(f) && !merger.lists(f) })
	}
	for round := 0; !merged(); round++ {
		w.Require(round < 200, "it has merged none of %d files", len(leader.archived()))
		overlap(round)
	}
	restart(merger)
	w.lead(merger)
	w.NewArchive(Far)
	w.AwaitStores(Far)
	w.NewVault(Far)
	w.Vaults[Far].harmed = true
	w.AwaitVault(Far)
	w.AwaitStores(Far)
	w.Require(merged() && w.Leader(Far) == merger, "the replicas are alike again, or another leads")
	w.requireNoFindings()
	w.finishWhole()
}

func isTable(f transfer.File) bool { return strings.HasPrefix(f.Name, "keys/") }

// An older copy of the archive has all of the first files.
func TestARestoreRefusesAnArchiveThatLacksAnyExtent(t *testing.T) {
	longtest.Slow(t)
	w := boundedWorld(t, 7)
	last := w.Leader(Far)
	files := last.archived()
	last.CutPower()
	kept := last.copyDisk()
	w.Must(kept.Rename(dataDir, backupDir))
	w.destroy(Far)
	w.NewVault(Far)
	f := files[len(files)-1]
	w.Must(cold.Empty(kept, backupDir+"/state-0", f.Name)) // the power cut may have undone that
	sum := fmt.Sprintf("%016x", f.Extents.Sums[len(f.Extents.Sums)-1])
	objects := w.Archives[Far].Objects("cold")
	w.Must(w.Archives[Far].Delete(objects[slices.IndexFunc(objects, func(name string) bool { return strings.HasSuffix(name, sum) })]))
	_, err := last.restoreFrom(seen{backups: []*vfs.MemFS{kept}}, ledger.Restore{})
	w.Require(errors.Is(err, disk.ErrCold), "the restore gave %v", err)
}
