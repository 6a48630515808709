package keys

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/longtest"
)

// A model drives a store beside a plain list of what it should hold.
type model struct {
	fs      *vfs.MemFS
	store   *Store
	source  *source
	taken   []snapshot // not yet saved, oldest first
	saved   []snapshot // saved, and not yet known to be durable
	durable snapshot
}

type snapshot struct {
	checkpoint *Checkpoint
	keys       int
	manifest   []byte
	files      []disk.File
}

func drawOptions(t *rapid.T) Options {
	return Options{
		MemtableKeys: rapid.SampledFrom([]int{2, 7, 32, 1200}).Draw(t, "memtable"),
		FilterBytes:  rapid.SampledFrom([]int{0, 1, 8 << 10, 64 << 10}).Draw(t, "filters"),
		Seed:         rapid.Uint64().Draw(t, "seed"),
		Parallel:     serially,
	}
}

// apply takes a batch of new keys, retries and repeats as the ledger would.
func (m *model) apply(t *rapid.T) {
	p := pattern(rapid.IntRange(0, int(allPatterns)).Draw(t, "pattern"))
	batch := make([]Key, rapid.SampledFrom([]int{1, 5, 40, 200, 2 * minPart}).Draw(t, "count"))
	rng, records := m.source.rng, map[Key]Record{}
	for i := range batch {
		switch dice := rng.IntN(10); {
		case dice == 0 && len(m.source.items) > 0:
			old := m.source.items[rng.IntN(len(m.source.items))]
			batch[i], records[old.key] = old.key, old.record
		case dice == 1 && i > 0:
			batch[i] = batch[rng.IntN(i)]
		default:
			batch[i] = m.source.fresh(p)
		}
	}
	m.store.Prefetch(batch)
	for _, k := range batch {
		if rng.IntN(20) == 0 {
			continue // an invalid request
		}
		if r, ok := records[k]; ok {
			expectPresent(t, m.store.Get, item{k, r})
			continue
		}
		expectAbsent(t, m.store.Get, k)
		records[k] = m.source.add(k)
		m.store.Put(&k, records[k])
		for m.store.Behind() {
			_, err := m.store.Maintain()
			must(t, err)
		}
	}
}

func (m *model) maintain(t *rapid.T) {
	for range rapid.SampledFrom([]int{1, 10, 1000}).Draw(t, "calls") {
		_, err := m.store.Maintain()
		must(t, err)
	}
	must(t, checkSections(m.store))
}

func (m *model) checkpoint(*rapid.T) {
	m.taken = append(m.taken, snapshot{checkpoint: m.store.Checkpoint(), keys: len(m.source.items)})
}

func (m *model) save(t *rapid.T) {
	if len(m.taken) == 0 {
		m.checkpoint(t)
	}
	s := m.taken[0]
	var err error
	s.manifest, s.files, err = s.checkpoint.Save()
	must(t, err)
	m.taken, m.saved = m.taken[1:], append(m.saved, s)
}

func (m *model) release(t *rapid.T) {
	if len(m.saved) == 0 {
		m.save(t)
	}
	m.durable, m.saved = m.saved[0], m.saved[1:]
	m.durable.checkpoint.Release()
}

// restart comes back at any manifest that may have become durable, after a
// power loss or from a copy of the files.
func (m *model) restart(t *rapid.T) {
	m.durable = rapid.SampledFrom(append(m.saved, m.durable)).Draw(t, "snapshot")
	if rapid.Bool().Draw(t, "copy") {
		m.fs = copyFiles(t, m.fs, m.durable.files)
	} else {
		survives := rapid.SampledFrom([]int{0, 50, 100}).Draw(t, "unsynced")
		m.fs = m.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: survives, RNG: rand.New(rand.NewPCG(1, 2))})
	}
	must(t, m.store.Close())
	m.store, m.taken, m.saved = openOld(t, m.fs, drawOptions(t), m.durable.manifest), nil, nil
	for _, lost := range m.source.rewind(m.durable.keys) {
		expectAbsent(t, m.store.Get, lost.key)
	}
	expectPresent(t, m.store.Lookup, m.source.items...)
}

func TestStoreMatchesModel(t *testing.T) {
	longtest.Slow(t)
	rapid.Check(t, func(t *rapid.T) {
		m := &model{fs: vfs.NewCrashableMem(), source: newSource(rapid.Uint64().Draw(t, "keys"))}
		m.store = openOld(t, m.fs, drawOptions(t), nil)
		t.Repeat(map[string]func(*rapid.T){
			"apply": m.apply, "apply more": m.apply, "apply again": m.apply, "maintain": m.maintain,
			"checkpoint": m.checkpoint, "save": m.save, "release": m.release, "restart": m.restart,
			"place seals": func(*rapid.T) { m.store.PlaceSeals() },
			"align":       func(t *rapid.T) { m.store.Align(rapid.Uint64().Draw(t, "shared seed")) },
		})
		expectPresent(t, m.store.Get, m.source.items...)
		must(t, m.store.Close())
	})
}
