package keys

import (
	"math/rand/v2"
	"runtime/metrics"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
)

const (
	benchBatch      = 4096
	benchCheckpoint = 180 * benchBatch
	benchPerMilli   = 1500 // keys in a millisecond of UUIDv7 time
)

// traffic makes batches of requests: 1% are retries of recent keys, and each
// batch has waited up to 100 ms since its client chose the keys.
type traffic struct {
	rng           *rand.Rand
	randomPercent int
	text, skewed  bool
	made          uint64
	recent        [1 << 18]Key
}

func (t *traffic) fill(batch []Key) {
	now := 1<<40 + t.made/benchPerMilli - t.rng.Uint64N(100)
	for i := range batch {
		if t.made > 0 && t.rng.IntN(100) == 0 {
			batch[i] = t.recent[t.rng.Uint64N(min(t.made, uint64(len(t.recent))))]
			continue
		}
		compact := [1 + uuidBytes]byte{formLowerUUID}
		id := uuidBits(7, now+uint64(i/benchPerMilli), t.rng)
		switch {
		case t.text:
			compact[0] = uuidBytes
			for j := range id {
				id[j] = byte('a' + t.rng.Uint32N(26))
			}
		case t.rng.IntN(100) < t.randomPercent:
			id = uuidBits(4, t.rng.Uint64(), t.rng)
		case t.skewed && t.rng.IntN(1000) == 0:
			id = uuidBits(7, now+1<<36, t.rng)
		}
		copy(compact[1:], id[:])
		batch[i], _, _ = keyFrom(entry.Account(1+t.rng.Uint32N(21000)), compact[:])
		t.recent[t.made%uint64(len(t.recent))] = batch[i]
		t.made++
	}
}

// meteredFS counts the bytes written, and the reads.
type meteredFS struct {
	vfs.FS
	written, reads atomic.Int64
}

type meteredFile struct {
	vfs.File
	written, reads *atomic.Int64
}

func (fs *meteredFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, category)
	return meteredFile{f, &fs.written, &fs.reads}, err
}

func (f meteredFile) Write(p []byte) (int, error) {
	f.written.Add(int64(len(p)))
	return f.File.Write(p)
}

func (f meteredFile) ReadAt(p []byte, offset int64) (int, error) {
	f.reads.Add(1)
	return f.File.ReadAt(p, offset)
}

func goParallel(n int, f func(i int)) {
	var wg sync.WaitGroup
	for i := 1; i < n; i++ {
		wg.Go(func() { f(i) })
	}
	f(0)
	wg.Wait()
}

// BenchmarkApply puts b.N keys as a replica would, on the disk that holds
// TMPDIR. Choose the size with -benchtime, such as 100000000x.
func BenchmarkApply(b *testing.B) { benchmarkAll(b, Options{Parallel: goParallel}) }

// BenchmarkApplySerially is BenchmarkApply with no threads for Prefetch.
func BenchmarkApplySerially(b *testing.B) { benchmarkAll(b, Options{}) }

func benchmarkAll(b *testing.B, o Options) {
	b.Run("timed", func(b *testing.B) { benchmark(b, o, &traffic{}) })
	b.Run("skewed", func(b *testing.B) { benchmark(b, o, &traffic{skewed: true}) })
	b.Run("mixed", func(b *testing.B) { benchmark(b, o, &traffic{randomPercent: 10}) })
	b.Run("random", func(b *testing.B) { benchmark(b, o, &traffic{randomPercent: 100}) })
	b.Run("text", func(b *testing.B) { benchmark(b, o, &traffic{text: true}) })
}

// BenchmarkReplay asks again, in the same order, for b.N keys that are on disk.
func BenchmarkReplay(b *testing.B) {
	for name, randomPercent := range map[string]int{"timed": 0, "random": 100} {
		b.Run(name, func(b *testing.B) {
			s, err := Open(vfs.Default, b.TempDir(), Options{Parallel: goParallel}, nil)
			must(b, err)
			s.PlaceSeals()
			pass := func() {
				t, batch := &traffic{rng: rand.New(rand.NewPCG(1, 2)), randomPercent: randomPercent}, make([]Key, benchBatch)
				for done := 0; done < b.N; done += benchBatch {
					t.fill(batch)
					applyBatch(b, s, batch, uint64(done))
				}
			}
			pass()
			_, _, err = s.Checkpoint().Save()
			must(b, err)
			b.ResetTimer()
			pass()
			must(b, s.Close())
		})
	}
}

func liveHeap() uint64 {
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}

func benchmark(b *testing.B, o Options, t *traffic) {
	t.rng = rand.New(rand.NewPCG(1, 2))
	fs, dir := &meteredFS{FS: vfs.Default}, b.TempDir()
	s, err := Open(fs, dir, o, nil)
	must(b, err)
	s.PlaceSeals()
	saves, wait := background(b, s)
	var times []time.Duration
	var heap, number uint64
	batch := make([]Key, benchBatch)
	for done := 0; done < b.N; done += benchBatch {
		t.fill(batch)
		start := time.Now()
		number = applyBatch(b, s, batch, number)
		if done%benchCheckpoint == 0 {
			saves <- s.Checkpoint()
		}
		times, heap = append(times, time.Since(start)), max(heap, liveHeap())
		if tenth := b.N / benchBatch / 10; tenth > 0 && len(times)%tenth == 0 {
			b.Logf("up to %d million keys: %.0f ns and %.2f reads a key", t.made/1e6, meanPerKey(times[len(times)-tenth:]), float64(fs.reads.Swap(0))/float64(tenth*benchBatch))
		}
	}
	saves <- s.Checkpoint()
	manifest := wait()
	b.StopTimer()

	keys := float64(len(times) * benchBatch)
	b.ReportMetric(meanPerKey(times), "apply-ns/key")
	b.ReportMetric(meanPerKey(times[len(times)*9/10:]), "last-tenth-ns/key")
	slices.Sort(times)
	b.ReportMetric(times[len(times)*99/100].Seconds()*1e3, "batch-p99-ms")
	b.ReportMetric(times[len(times)-1].Seconds()*1e3, "batch-max-ms")
	b.ReportMetric(float64(s.Bytes())/float64(t.made), "disk-B/key")
	b.ReportMetric(float64(fs.written.Load())/keys, "written-B/key")
	const recentBytes = len(t.recent) * 72
	b.ReportMetric((float64(heap)-float64(recentBytes))/1e6, "heap-MB")
	must(b, s.Close())
	start := time.Now()
	s, err = Open(fs, dir, o, manifest)
	must(b, err)
	s.PlaceSeals()
	b.ReportMetric(time.Since(start).Seconds()*1e3, "open-ms")
	if _, ok, err := s.Get(&batch[0]); !ok || err != nil {
		b.Fatalf("a saved key is gone: %v", err)
	}
	must(b, s.Close())
}

func applyBatch(b *testing.B, s *Store, batch []Key, number uint64) uint64 {
	for s.Behind() {
		if _, err := s.Maintain(); err != nil {
			b.Fatal(err)
		}
	}
	s.Prefetch(batch)
	for _, k := range batch {
		_, ok, err := s.Get(&k)
		switch fields := mix(k.words[1], mixA); {
		case err != nil:
			b.Fatal(err)
		case ok:
		case fields%200 == 0:
			s.Put(&k, Record{Fields: fields, Code: 3})
		default:
			number++
			s.Put(&k, Record{Fields: fields, Number: number})
		}
	}
	return number
}

// background runs Maintain and saves checkpoints until wait is called, which
// returns the last manifest.
func background(b testing.TB, s *Store) (saves chan *Checkpoint, wait func() []byte) {
	saves = make(chan *Checkpoint, 1)
	var wg sync.WaitGroup
	var stop atomic.Bool
	var manifest []byte
	wg.Go(func() {
		for !stop.Load() {
			if more, err := s.Maintain(); err != nil {
				b.Error(err)
				return
			} else if !more {
				time.Sleep(10 * time.Millisecond)
			}
		}
	})
	wg.Go(func() {
		defer stop.Store(true)
		for c := range saves {
			var err error
			if manifest, _, err = c.Save(); err != nil {
				b.Error(err)
			}
			c.Release()
		}
	})
	return saves, func() []byte {
		close(saves)
		wg.Wait()
		return manifest
	}
}

func meanPerKey(times []time.Duration) float64 {
	var sum time.Duration
	for _, d := range times {
		sum += d
	}
	return float64(sum) / float64(len(times)*benchBatch)
}

// BenchmarkRandomKeysWith4GiB has the filters of an outpost with that memory setting.
func BenchmarkRandomKeysWith4GiB(b *testing.B) {
	benchmark(b, Options{Parallel: goParallel, FilterBytes: 330 << 20}, &traffic{randomPercent: 100})
}
