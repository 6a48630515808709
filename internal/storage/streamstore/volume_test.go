package streamstore

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/lab/workload"
	"meridian.example/meridian/internal/storage/block"
)

// tiny has a segment for every two blocks, and a level of volumes for each doubling.
var tiny = Options{Streams: 3, RunBlocks: 1, SegmentRuns: 2, CacheBlocks: 4}

// openedFS counts the files that are opened for reading, whose reads fail while cold is set.
type openedFS struct {
	vfs.FS
	opened atomic.Int64
	cold   bool
}

func (fs *openedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if fs.opened.Add(1); fs.cold {
		return nil, disk.ErrCold
	}
	return fs.FS.Open(name, options...)
}

func postingsOf(t failer, v *View, account entry.Account, within entry.Range, newestFirst bool) (numbers []entry.Number) {
	t.Helper()
	for p, err := range v.Postings(0, account, within, newestFirst) {
		check(t, err)
		numbers = append(numbers, p.Number)
	}
	return numbers
}

func TestASearchPassesOverTheSegmentsThatLackItsAccount(t *testing.T) {
	const blocks = 70
	fs, dormant := &openedFS{FS: vfs.NewMem()}, entry.NewAccount(0, 99999)
	entries, want := people.Stream(0, blocks*block.Size, testStart, workload.PeakRate), []entry.Number{lastOf(20), firstOf(21), lastOf(43)}
	for _, n := range want {
		entries[n-1].To = dormant
	}
	s := open(t, fs, tiny, nil)
	s.Append(0, entries)
	settle(t, s)
	earlier := save(t, s)
	check(t, s.Close())

	fs.cold = true
	s = open(t, fs.FS, tiny, earlier)
	s.files.handles.FS = fs
	s.BindVolumes()
	if settle(t, s); len(s.View().streams[0].sealed.volumes) > 0 {
		t.Fatal("a volume was made of segments that can't be read")
	}
	for fs.cold = false; s.binder.paused > 0; {
		settle(t, s)
	}
	manifest := save(t, s)
	if len(manifest) > len(earlier)+200 || len(s.View().streams[0].sealed.runs) > 6 {
		t.Errorf("the manifest went from %d bytes to %d, with %d runs", len(earlier), len(manifest), len(s.View().streams[0].sealed.runs))
	}
	check(t, s.Close())

	fs.opened.Store(0)
	v := open(t, fs, tiny, manifest).View()
	if n := fs.opened.Load(); n > 0 {
		t.Errorf("a start opened %d finished files", n)
	}
	if got := postingsOf(t, v, dormant, everything, false); !slices.Equal(got, want) || fs.opened.Load() > 20 {
		t.Errorf("it found %d in %d files, of %d segments", got, fs.opened.Load(), blocks/2)
	}
	for first := entry.Number(1); first < lastOf(blocks); first += 7 * block.Size {
		for last := first; last < lastOf(blocks); last += 9*block.Size - 1 {
			within := slices.DeleteFunc(slices.Clone(want), func(n entry.Number) bool { return n < first || n > last })
			back := postingsOf(t, v, dormant, entry.Range{First: first, Last: last}, true)
			if slices.Reverse(back); !slices.Equal(back, within) || !slices.Equal(postingsOf(t, v, dormant, entry.Range{First: first, Last: last}, false), within) {
				t.Fatalf("from %d to %d it found %d", first, last, back)
			}
		}
	}
	for n := 1; n < len(entries); n += 3001 {
		count, err := v.CountAt(0, entries[n-1].Stamp)
		near := v.StampNear(0, entry.Number(n))
		if err != nil || count != entry.Number(n) || near < entries[max(n-2*block.Size, 0)].Stamp || near > entries[min(n+2*block.Size, len(entries)-1)].Stamp {
			t.Fatalf("entry %d is counted as %d, %v, or its stamp is not near %d", n, count, err, near)
		}
	}
}

func TestARewindDropsTheVolumesThatItChanges(t *testing.T) {
	longtest.Slow(t)
	before := truths()[1]
	for _, count := range []entry.Number{0, 77, lastOf(3), lastOf(6), lastOf(15), lastOf(16) + 5, lastOf(30)} {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			t.Parallel()
			entries := slices.Clone(before.entries)
			for i := int(count); i < len(entries); i++ {
				entries[i].From, entries[i].To = entries[i].To, before.entries[(i*7)%len(entries)].From
			}
			after, fs := newTruth(before.id, entries), vfs.NewCrashableMem()
			s := open(t, fs, tiny, nil)
			s.BindVolumes()
			s.Append(before.id, before.entries)
			settle(t, s)
			old, oldManifest := s.View(), save(t, s)
			s.files.handles.Most = 1
			check(t, s.Rewind(before.id, count))
			s.Append(before.id, entries[count:])
			settle(t, s)
			c := s.Checkpoint()
			manifest, files, err := c.Save()
			check(t, err)
			mustHave(t, "the old checkpoint", open(t, fs.CrashClone(vfs.CrashCloneCfg{}), tiny, oldManifest).View(), before)
			check(t, c.Release())
			mustHave(t, "the new view", s.View(), after)
			mustHave(t, "the new checkpoint", open(t, fs.CrashClone(vfs.CrashCloneCfg{}), tiny, manifest).View(), after)
			mustHave(t, "the old view, once its files are deleted", old, before)
			names, _ := fs.List(testDir)
			if len(names) != len(files) || !slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "volume-01-3-") }) {
				t.Fatalf("the folder has %v, and the checkpoint needs %v", names, files)
			}
		})
	}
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
		s.BindVolumes()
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
