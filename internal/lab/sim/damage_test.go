package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/ledger"
)

// sizes gives the size of each of the machine's files whose name has the suffix.
func (m *machine) sizes(suffix string) map[string]int64 {
	sizes := map[string]int64{}
	for _, path := range m.files(dataDir) {
		if strings.HasSuffix(path, suffix) {
			info, err := m.disk.Stat(path)
			m.w.must(err)
			sizes[path] = info.Size()
		}
	}
	return sizes
}

// flipBit damages a file under a running replica.
func (m *machine) flipBit(path string, offset int64) {
	f, err := m.disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	m.w.must(err)
	var b [1]byte
	_, err = f.ReadAt(b[:], offset)
	m.w.must(err)
	b[0] ^= 1
	_, err = f.WriteAt(b[:], offset)
	m.w.must(err)
	m.w.must(f.Close())
}

// One bit flips in keys that no snapshot lists yet. If the next snapshot vouched
// for it, a replica that had merely lagged would copy it, and a majority would be damaged.
func TestDamageBeforeASnapshotDoesNotSpread(t *testing.T) {
	w := calmWorld(t)
	w.watch()
	leader, lagging, _ := w.roles(far)
	lagging.kill()
	var batches []*ledger.Batch
	pay := func() {
		batches = append(batches, w.bulk(far, 600))
		w.wait(w.submit(batches[len(batches)-1]))
	}
	for range 10 { // keys that snapshots have already vouched for
		pay()
	}
	w.sim.Run(300 * ms)

	before := leader.sizes(".keys")
	pay()
	w.sim.Run(20 * ms)
	var fresh string
	after := leader.sizes(".keys")
	for _, path := range leader.files(dataDir) {
		if after[path]-before[path] > after[fresh]-before[fresh] {
			fresh = path
		}
	}
	leader.flipBit(fresh, before[fresh]+100)
	id := lagging.replica.Group().Status().ID
	w.sim.Run(3 * time.Second)

	lagging.start()
	w.converge()
	for _, b := range batches { // a retry makes every replica read the keys
		w.submit(b)
	}
	w.finish()
	w.require(lagging.replica.Group().Status().ID == id, "the replica that lagged had to be rebuilt")
}
