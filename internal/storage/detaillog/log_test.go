package detaillog

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/storage/pagelog"
)

const testFilePages = 20

var ownSource, otherSource = Source{To: 1}, Source{Stream: 1, Incarnation: 1 << 63}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openLog(t testing.TB, fs vfs.FS, state []byte) *Log {
	l := new(Log)
	if state != nil {
		r := &wire.Reader{Rest: state}
		l.Load(r)
		must(t, r.Close())
	}
	must(t, l.Open(fs, "/details", testFilePages))
	return l
}

func recordOf(key uint64) Record { return randomRecord(rand.New(rand.NewPCG(key, 3)), key) }

// fill adds own records with even keys, and another source's in runs that come in any order.
func fill(t *testing.T, l *Log, runs []int) {
	for _, run := range runs {
		var records []Record
		for key := uint64(100*run + 2); key <= uint64(100*run+100); key += 2 {
			records = append(records, recordOf(key))
		}
		l.AddRun(NewRun(otherSource, records[:20]))
		l.AddRun(NewRun(otherSource, records[20:]))
		last := l.last[ownSource.To]
		for key := last + 2; key <= last+100; key += 2 {
			must(t, l.Add(ownSource, new(recordOf(key))))
		}
		if l.Flush(); run%3 == 0 {
			_, err := l.Maintain()
			must(t, err)
		}
	}
}

func TestEveryRecordIsFoundAfterAPowerCut(t *testing.T) {
	const runs = 160
	order, fs := rand.New(rand.NewPCG(1, 1)).Perm(runs), vfs.NewCrashableMem()
	l := openLog(t, fs, nil)
	fill(t, l, order[:20])
	l.KeepLocal(1, 5)
	fill(t, l, order[20:30])
	l.KeepLocal(2, 10)
	local := l.Pages()
	fill(t, l, order[30:runs/2])
	state, sync, pages := l.Freeze(), l.Checkpoint(7), l.Pages()
	fill(t, l, order[runs/2:])
	files, err := sync()
	must(t, err)
	if last := files[len(files)-1]; !files[local/testFilePages-1].Cold || files[local/testFilePages].Cold || int64(len(files)-1)*testFilePages+last.Size/pagelog.PageSize != pages {
		t.Fatalf("the files of %d pages are %+v", pages, files)
	}

	again := openLog(t, fs.CrashClone(vfs.CrashCloneCfg{}), state(nil))
	if fill(t, again, order[runs/2:]); again.Hash() != l.Hash() || again.Pages() != l.Pages() || again.book.sum != l.book.sum || len(again.book.bySource[ownSource].shelves[0].levels) < 2 {
		t.Fatalf("the log has another hash after its restart, or too few pages: %d", again.Pages())
	}
	r := again.Reader()
	defer r.Close()
	for key := uint64(1); key <= 100*runs+20; key += 13 {
		for _, source := range []Source{ownSource, otherSource} {
			got, found, err := r.Find(source, key)
			if must(t, err); found != (key%2 == 0 && key <= 100*runs) || found && got != recordOf(key) {
				t.Fatalf("key %d of %v gave %+v", key, source, got)
			}
		}
	}
	var keys []uint64
	must(t, r.Range(ownSource, 101, 15000, func(r *Record) bool { keys = append(keys, r.Key); return true }))
	if !slices.IsSorted(keys) || len(keys) != 7450 {
		t.Errorf("a range has %d keys, or they are out of order", len(keys))
	}
}

// A backlog's parcels and live ones arrive in turns, and a search must still read one page of each level.
func TestTwoFrontsKeepToTheirOwnShelves(t *testing.T) {
	var order []int
	for i := range 100 {
		order = append(order, 1000+i, i)
	}
	l := openLog(t, vfs.NewMem(), nil)
	fill(t, l, order)
	for _, key := range []uint64{5000, 105000} {
		r := l.Reader()
		if _, found, err := r.Find(otherSource, key); err != nil || !found || len(r.cache.pages) > 2 {
			t.Errorf("key %d: found %v in %d pages: %v", key, found, len(r.cache.pages), err)
		}
		r.Close()
	}
}

func TestADamagedPageIsAnErrorAndNotAMissingRecord(t *testing.T) {
	fs := vfs.NewMem()
	l := openLog(t, fs, nil)
	fill(t, l, []int{0, 1, 2, 3})
	f, err := fs.OpenReadWrite("/details/000000", vfs.WriteCategoryUnspecified)
	must(t, err)
	_, err = f.WriteAt([]byte("damage"), 100)
	must(t, err)
	if _, _, err := l.Reader().Find(otherSource, 2); !errors.Is(err, disk.ErrCorrupt) {
		t.Errorf("got %v", err)
	}
}

func TestSerialsMustRise(t *testing.T) {
	l := openLog(t, vfs.NewMem(), nil)
	must(t, l.Add(ownSource, new(recordOf(5))))
	if l.Add(ownSource, new(recordOf(5))) == nil {
		t.Error("a serial got details twice")
	}
	if l.Add(Source{To: 2}, new(recordOf(4))) == nil {
		t.Error("a lower serial got details for another outpost")
	}
}

func TestReadsAndCheckpointsRunBesideChanges(t *testing.T) {
	l := openLog(t, vfs.NewMem(), nil)
	var flushed atomic.Uint64
	var done atomic.Bool
	var others sync.WaitGroup
	again := func(f func() error) {
		others.Go(func() {
			for !done.Load() {
				if err := f(); err != nil {
					t.Error(err)
					return
				}
				runtime.Gosched()
			}
		})
	}
	again(func() error { _, err := l.Maintain(); return err })
	again(func() error {
		last, r := flushed.Load(), l.Reader()
		defer r.Close()
		for _, key := range []uint64{last, (last + 1) / 2} {
			if got, _, err := r.Find(ownSource, key); err != nil || key > 0 && got != recordOf(key) {
				return fmt.Errorf("key %d gave %+v: %w", key, got, err)
			}
		}
		return nil
	})
	again(func() error {
		last := flushed.Load()
		if got, _, err := l.FindOwn(ownSource, last); err != nil || last > 0 && got != recordOf(last) {
			return fmt.Errorf("the own key %d gave %+v: %w", last, got, err)
		}
		return nil
	})
	saved := make(chan error, 1)
	saved <- nil
	for key := uint64(1); key <= 2000; key++ {
		if must(t, l.Add(ownSource, new(recordOf(key)))); key%7 == 0 {
			l.Flush()
			flushed.Store(key)
		}
		if key%300 == 0 {
			must(t, <-saved)
			state, sync := l.Freeze(), l.Checkpoint(0)
			go func() { _, err := sync(); state(nil); saved <- err }()
		}
	}
	done.Store(true)
	others.Wait()
	must(t, errors.Join(<-saved, l.Close()))
}

func runOf(first uint64, count int) Run {
	records := make([]Record, count)
	for i := range records {
		records[i] = recordOf(first + uint64(i))
	}
	return NewRun(otherSource, records)
}

// A capture reads its hold's details on the apply loop.
func TestFindingAnOwnRecordCodesNothing(t *testing.T) {
	l := openLog(t, vfs.NewMem(), nil)
	fill(t, l, []int{0, 1, 2, 3, 4})
	l.Code() // so that some full pages are not written
	l.AddRun(runOf(1000, 2000))
	fill(t, l, []int{5})
	for key := uint64(602); key <= 1200; key += 2 {
		must(t, l.Add(ownSource, new(recordOf(key))))
	}
	l.Flush()
	must(t, l.Add(Source{To: 2}, new(recordOf(1202))))
	l.Flush()
	pages := l.book.pages
	for key := uint64(1); key < 1210; key++ {
		got, found, err := l.FindOwn(ownSource, key)
		if must(t, err); found != (key%2 == 0 && key <= 1200) || found && got != recordOf(key) {
			t.Fatalf("key %d gave %+v", key, got)
		}
	}
	if l.book.pages != pages || l.Pages() == pages {
		t.Errorf("the log had %d pages, and has %d", pages, l.book.pages)
	}
}

// BenchmarkFindOwn times a capture's look-up while a step's parcels are being coded.
func BenchmarkFindOwn(b *testing.B) {
	var waits []time.Duration
	run := runOf(1, 43_000)
	for b.Loop() {
		l := openLog(b, vfs.NewMem(), nil)
		must(b, l.Add(ownSource, new(recordOf(1))))
		l.AddRun(run)
		var coder sync.WaitGroup
		coder.Go(l.Code)
		time.Sleep(time.Millisecond)
		start := time.Now()
		_, _, err := l.FindOwn(ownSource, 1)
		waits = append(waits, time.Since(start))
		must(b, err)
		coder.Wait()
	}
	slices.Sort(waits)
	b.ReportMetric(float64(waits[len(waits)/2].Microseconds()), "median-µs")
	b.ReportMetric(float64(waits[len(waits)*9/10].Microseconds()), "p90-µs")
}

func TestFirstFileIsTheFirstThatARangeReads(t *testing.T) {
	l := openLog(t, vfs.NewMem(), nil)
	fill(t, l, rand.New(rand.NewPCG(1, 1)).Perm(200))
	if len(l.Reader().shelves(ownSource)[0].levels) < 2 {
		t.Fatal("the index has no page")
	}
	last := l.last[ownSource.To]
	for low := uint64(1); low <= last+50; low += 37 {
		r, want := l.Reader(), ""
		must(t, r.Range(ownSource, low, last+50, func(*Record) bool { return false }))
		for page := range r.cache.pages {
			if name := l.files.Name(page); want == "" || name < want {
				want = name
			}
		}
		got, found, err := r.FirstFile(ownSource, low)
		if r.Close(); got != want || found != (want != "") || err != nil {
			t.Fatalf("from key %d the first file is %q, %v, %v; want %q", low, got, found, err, want)
		}
	}
}
