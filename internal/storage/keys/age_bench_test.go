package keys

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// BenchmarkAge builds stores with as many sections and tables as an outpost has after one year and after ten, at 20 billion keys.
// A section has 64 keys in place of 65,536, so it says nothing of filters. Run it with -benchtime 1x.
func BenchmarkAge(b *testing.B) {
	for _, kind := range []string{"timed", "random"} {
		for _, years := range []int{1, 10} {
			b.Run(fmt.Sprintf("%s/years=%d", kind, years), func(b *testing.B) { benchmarkAge(b, kind == "random", years*2_000_000) })
		}
	}
}

func benchmarkAge(b *testing.B, random bool, n int) {
	// Built in memory, where thousands of syncs cost nothing.
	mem, dir, o := vfs.NewMem(), b.TempDir(), Options{MemtableKeys: 128, FilterBytes: 1}
	key := func(i int) (k Key) {
		rng := rand.New(rand.NewPCG(uint64(i), 1))
		id := uuidBits(7, 1<<40+uint64(i), rng)
		if random {
			id = uuidBits(4, rng.Uint64(), rng)
		}
		k, _, _ = keyFrom(1, append([]byte{formLowerUUID}, id[:]...))
		return k
	}
	s := openAligned(b, mem, o, nil)
	growQuickly(b, s, n, key)
	manifest, files := save(b, s)
	_, err := vfs.Clone(mem, vfs.Default, testDir, dir)
	must(b, err)
	must(b, s.Close())
	o.FilterBytes = 0

	runtime.GC()
	before, began := liveHeap(), time.Now()
	s, err = Open(vfs.Default, dir, o, manifest)
	must(b, err)
	b.ReportMetric(time.Since(began).Seconds()*1e3, "open-ms")
	runtime.GC()
	b.ReportMetric((float64(liveHeap())-float64(before))/(1<<20), "open-MiB")
	const lookUps = 2000
	began = time.Now()
	for i := range lookUps {
		if _, found, err := s.Get(new(key(i * (n / lookUps)))); !found {
			b.Fatalf("an old key is missing: %v", err)
		}
	}
	b.ReportMetric(time.Since(began).Seconds()*1e6/lookUps, "old-key-µs")
	b.ReportMetric(float64(len(files)), "files")
	b.ReportMetric(float64(len(manifest))/1024, "manifest-KiB")
	must(b, s.Close())
}

// growQuickly writes the tables that n puts would leave, or nearly, without the work that each of 150,000 flushes does on the index.
func growQuickly(b *testing.B, s *Store, n int, key func(int) Key) {
	settle(b, s)
	var m memtable
	for i := range n {
		k := key(i)
		if m.put(&k, s.hasher.hash(&k), Record{Fields: uint64(i), Number: uint64(i)}); len(m.rows) < s.options.MemtableKeys {
			continue
		}
		f := k.family()
		if s.open[f] == nil {
			t, err := s.newTable(s.nextFlushedID(f), f)
			must(b, err)
			s.open[f], s.tables = t, append(s.tables, t)
		}
		must(b, s.writeRows(s.open[f], &m, s.sorter.sort(&m, f)))
		if m.reset(); s.full(s.open[f]) {
			s.open[f] = nil
			must(b, s.planMerges())
			settle(b, s)
		}
	}
}
