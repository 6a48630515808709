package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/ledger"
)

// sizes gives the size of each of the machine's files whose name has the suffix.
func (m *Machine) sizes(suffix string) map[string]int64 {
	sizes := map[string]int64{}
	for _, path := range m.files(dataDir) {
		if strings.HasSuffix(path, suffix) {
			info, err := m.disk.Stat(path)
			m.w.Must(err)
			sizes[path] = info.Size()
		}
	}
	return sizes
}

// flipBit damages a file under a running replica.
func (m *Machine) flipBit(path string, offset int64) {
	f, err := m.disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	m.w.Must(err)
	var b [1]byte
	_, err = f.ReadAt(b[:], offset)
	m.w.Must(err)
	b[0] ^= 1
	_, err = f.WriteAt(b[:], offset)
	m.w.Must(err)
	m.w.Must(f.Close())
}

// One bit flips in keys that no snapshot lists yet. If the next snapshot vouched
// for it, a replica that had merely lagged would copy it, and a majority would be damaged.
func TestDamageBeforeASnapshotDoesNotSpread(t *testing.T) {
	w := CalmWorld(t)
	w.Watch()
	leader, lagging, _ := w.Roles(Far)
	lagging.Kill()
	var batches []*ledger.Batch
	pay := func() {
		batches = append(batches, w.Bulk(Far, 600))
		w.Wait(w.Submit(batches[len(batches)-1]))
	}
	for range 10 { // keys that snapshots have already vouched for
		pay()
	}
	w.Sim.Run(300 * ms)

	before := leader.sizes(".keys")
	pay()
	w.Sim.Run(20 * ms)
	var fresh string
	after := leader.sizes(".keys")
	for _, path := range leader.files(dataDir) {
		if after[path]-before[path] > after[fresh]-before[fresh] {
			fresh = path
		}
	}
	leader.flipBit(fresh, before[fresh]+100)
	id := lagging.Replica.Group().Status().ID
	w.Sim.Run(3 * time.Second)

	lagging.Start()
	w.Converge()
	for _, b := range batches { // a retry makes every replica read the keys
		w.Submit(b)
	}
	w.Finish()
	w.Require(lagging.Replica.Group().Status().ID == id, "the replica that lagged had to be rebuilt")
}
