package sim

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/storage/streamstore/record"
)

// No client and no peer reads these bytes, so only the scrub can find the damage.
func TestScrubFindsDamageInEveryKindOfFile(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	for _, kind := range []string{"identity", "snapshot", ".log", "streams/", "keys/", "history/points", "history/balances"} {
		t.Run(kind, func(t *testing.T) {
			requireScrubFinds(t, kind, func(victim *Machine, paths []string) { victim.flipBit(paths[0], 0) })
		})
	}
}

// A file's CRC-32C is the same with any sealed record in the place of another of its size.
func TestScrubFindsARecordInAnothersPlace(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	t.Run("streams", func(t *testing.T) {
		requireScrubFinds(t, "streams/", func(victim *Machine, paths []string) {
			other := &Machine{w: victim.w, disk: vfs.NewMem()}
			_, err := record.Create(other.disk, "", "other")
			victim.w.Must(err)
			victim.overwriteStart(paths[0], other.contents("other"))
		})
	})
	t.Run("points", func(t *testing.T) {
		requireScrubFinds(t, "history/points", func(victim *Machine, paths []string) {
			data, size := victim.contents(paths[0]), disk.SumSize+1
			for disk.Sum(data[:size]) != disk.SealedSum {
				size++
			}
			victim.overwriteStart(paths[0], data[size:2*size])
		})
	})
}

func (m *Machine) overwriteStart(path string, data []byte) {
	f, err := m.disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	m.w.Must(err)
	_, err = f.WriteAt(data, 0)
	m.w.Must(errors.Join(err, f.Close()))
}

// requireScrubFinds harms a follower's files of one kind, and requires it to mend them or to be rebuilt.
func requireScrubFinds(t *testing.T, kind string, harm func(victim *Machine, paths []string)) {
	w := CalmWorld(t)
	w.Watch()
	for range 8 {
		w.Wait(w.Submit(w.Bulk(Far, 600)))
	}
	w.Converge()
	w.Sim.Run(2 * time.Second)
	_, victim, _ := w.Roles(Far)
	victim.Kill()
	w.Options.Ledger.SnapshotWork = 1 << 30 // a new snapshot would replace some of the damage
	victim.Start()
	w.Converge()
	id := victim.Replica.Group().Status().ID
	sizes := victim.sizes("")
	paths := slices.DeleteFunc(victim.files(dataDir), func(path string) bool { return !strings.Contains(path, kind) || sizes[path] == 0 })
	w.Require(len(paths) > 0, "there is no such file among %v", victim.files(dataDir))
	good := victim.contents(paths[0])
	harm(victim, paths)
	w.Require(!victim.has(paths[0], good), "%s is not damaged", paths[0])
	w.Await(5*time.Second, "the repair", func() bool {
		if strings.Contains(paths[0], "/state-0/") {
			return victim.has(paths[0], good) && victim.raftID() == id
		}
		return victim.raftID() > id
	})
	w.payEverywhere()
	w.Finish()
}
