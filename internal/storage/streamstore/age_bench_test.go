package streamstore

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/lab/workload"
	"meridian.example/meridian/internal/storage/block"
)

func postingsOf(t failer, v *View, account entry.Account, within entry.Range, newestFirst bool) (numbers []entry.Number) {
	t.Helper()
	for p, err := range v.Postings(0, account, within, newestFirst) {
		check(t, err)
		numbers = append(numbers, p.Number)
	}
	return numbers
}

// BenchmarkAge searches one stream with as many segments as after one year and after ten, at 20 billion entries, for an account that
// has one old entry. A segment has 8 runs of one block, in place of 64 of 64. Run it with -benchtime 1x.
func BenchmarkAge(b *testing.B) {
	o, dir, dormant := Options{Streams: 3, RunBlocks: 1, SegmentRuns: 8, Parallel: atOnce}, b.TempDir(), entry.NewAccount(0, 99999)
	entries := people.Stream(0, 8*block.Size, testStart, workload.PeakRate)
	var manifest []byte
	for _, segments := range []uint64{119, 1192} {
		s, err := Open(vfs.Default, dir, o, manifest)
		check(b, err)
		for v := s.View(); uint64(v.Count(0)) < segments*8*block.Size; v = s.View() {
			next, shift := slices.Clone(entries), max(v.LastStamp(0)+1-entries[0].Stamp, 0)
			for i := range next {
				next[i].Stamp += shift
			}
			if v.Count(0) == 50*8*block.Size {
				next[9].To = dormant
			}
			s.Append(0, next)
			settle(b, s)
		}
		manifest = save(b, s)
		check(b, s.Close())
		b.Run(fmt.Sprint("segments=", segments), func(b *testing.B) {
			var before, after runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&before)
			began := time.Now()
			s, err := Open(vfs.Default, dir, o, manifest)
			check(b, err)
			b.ReportMetric(time.Since(began).Seconds()*1e3, "open-ms")
			runtime.GC()
			runtime.ReadMemStats(&after)
			b.ReportMetric((float64(after.HeapAlloc)-float64(before.HeapAlloc))/1024, "open-KiB")
			const searches = 200
			began = time.Now()
			for range searches {
				if found := postingsOf(b, s.View(), dormant, everything, true); len(found) != 1 {
					b.Fatalf("it found %d", found)
				}
			}
			b.ReportMetric(time.Since(began).Seconds()*1e6/searches, "search-µs")
			b.ReportMetric(float64(len(manifest))/1024, "manifest-KiB")
			check(b, s.Close())
		})
	}
}
