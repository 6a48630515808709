package keys

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/longtest"
)

// replay gives a store the items, and aligns it before one of them. Its own seed, batches, checkpoints,
// power cuts, the absences of its peers and the pace of its merges are drawn from rng.
func replay(t *testing.T, rng *rand.Rand, items []item, alignAt int) (vfs.FS, []disk.File) {
	fs, options := vfs.NewCrashableMem(), Options{MemtableKeys: 8, Seed: rng.Uint64()}
	away := false
	options.PeerAway = func() bool { return away }
	s := openOld(t, fs, options, nil)
	var manifest []byte
	for i, saved, pace := 0, 0, rng.IntN(4); i < len(items); i++ {
		if i == alignAt {
			s.Align(7)
		}
		if rng.IntN(5) == 0 {
			var batch []Key
			for _, it := range items[i:min(i+rng.IntN(20), len(items))] {
				batch = append(batch, it.key)
			}
			s.Prefetch(batch)
		}
		expectAbsent(t, s.Get, items[i].key)
		s.Put(&items[i].key, items[i].record)
		for calls := 0; s.Behind() || calls == 0 && rng.IntN(1<<(2*pace)) == 0; calls++ {
			_, err := s.Maintain()
			must(t, err)
		}
		switch rng.IntN(300) {
		case 0, 1, 2, 3, 4, 5, 6, 7:
			manifest, _ = save(t, s)
			saved = i + 1
		case 8:
			settle(t, s)
		case 9:
			fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rng})
			s, i, pace = openOld(t, fs, options, manifest), saved-1, rng.IntN(4)
		case 10:
			away = !away
		}
	}
	away = false
	save(t, s)
	settle(t, s)
	manifest, files := save(t, s)
	expectFiles(t, fs, files)
	expectPresent(t, s.Lookup, items...)
	expectPresent(t, openOld(t, fs, options, manifest).Lookup, items...)
	slices.SortFunc(files, func(a, b disk.File) int { return bytes.Compare([]byte(a.Name), []byte(b.Name)) })
	return fs, files
}

func TestAlignedStoresWriteTheSameTables(t *testing.T) {
	for seed, patterns := range [][]pattern{{timed}, {random}, {allPatterns}, {random, timed, numbered, timedBadly}} {
		t.Run(fmt.Sprint(patterns), func(t *testing.T) {
			rng, from := rand.New(rand.NewPCG(uint64(seed), 1)), newSource(uint64(seed))
			for i := range 3003 {
				from.add(from.fresh(patterns[i/300%len(patterns)]))
			}
			alignAt := seed * 200
			a, files := replay(t, rng, from.items, alignAt)
			b, others := replay(t, rng, from.items, alignAt)
			if !slices.Equal(files, others) {
				t.Fatalf("one store has %v, and the other %v", files, others)
			}
			for _, f := range files {
				if !bytes.Equal(readFile(t, a, f.Name)[:f.Size], readFile(t, b, f.Name)[:f.Size]) {
					t.Errorf("%s differs", f.Name)
				}
			}
		})
	}
}

func TestAlignedStoresKeepFewTablesOverAKey(t *testing.T) {
	longtest.Slow(t)
	s, from := openAligned(t, vfs.NewMem(), Options{MemtableKeys: 8}, nil), newSource(1)
	fill(t, s, from, random, 10_000)
	// Of the 78 tables that flushes have filled, 64 are one by now, and 8 another.
	if got := len(s.indexes[from.items[0].key.family()].candidates(&from.items[0].key)); got > 1+fanIn+maxFlushedDepth {
		t.Errorf("a key may be in %d sections", got)
	}
}

func TestABatchFindsKeysThatAreFrozenInItsMiddle(t *testing.T) {
	s, from := openAligned(t, vfs.NewMem(), Options{MemtableKeys: 4}, nil), newSource(1)
	batch := make([]Key, 10)
	for i := range batch {
		batch[i] = from.fresh(random)
	}
	s.Prefetch(slices.Concat(batch, batch))
	for _, k := range batch {
		expectAbsent(t, s.Get, k)
		s.Put(&k, from.add(k))
		settle(t, s)
	}
	expectPresent(t, s.Get, from.items...)
}

// Two restores from one copy of format 6 give tables that have the same names and keys, and differ only in their filters' seed.
func TestATableWithAnotherSeedHidesNoKey(t *testing.T) {
	from, options := newSource(1), Options{MemtableKeys: 256}
	for range 2000 {
		from.add(from.fresh(random))
	}
	rewrite := func(seed uint64) (vfs.FS, []byte, string) {
		fs := vfs.NewMem()
		s := openOld(t, fs, options, nil)
		for _, it := range from.items {
			s.Put(&it.key, it.record)
		}
		s.Align(seed)
		settle(t, s)
		manifest, files := save(t, s)
		return fs, manifest, files[0].Name
	}
	fs, manifest, name := rewrite(7)
	other, _, _ := rewrite(8)
	must(t, vfs.CopyAcrossFS(other, other.PathJoin(testDir, name), fs, fs.PathJoin(testDir, name)))
	s := openOld(t, fs, options, manifest)
	for _, it := range from.items {
		if _, found, err := s.Lookup(&it.key); !found && !errors.Is(err, disk.ErrCorrupt) {
			t.Fatalf("a key is not found, with the error %v", err)
		}
	}
}
