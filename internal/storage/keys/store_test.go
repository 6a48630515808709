package keys

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/longtest"
)

func expectFiles(t *testing.T, fs vfs.FS, files []disk.File) {
	t.Helper()
	got, err := fs.List(testDir)
	must(t, err)
	var want []string
	for _, f := range files {
		want = append(want, f.Name)
	}
	slices.Sort(got)
	if slices.Sort(want); !slices.Equal(got, want) {
		t.Fatalf("the directory has %v, and the checkpoint lists %v", got, want)
	}
}

// The sizes are a 128th of production's, so 300,000 keys stand for 38 million.
func TestCostsOnDisk(t *testing.T) {
	longtest.Slow(t)
	const keys = 300_000
	for _, c := range []struct {
		name          string
		pattern       pattern
		bytes, writes float64
	}{{"timed", timed, 32, 1.3}, {"random", random, 38, 3.1}} {
		t.Run(c.name, func(t *testing.T) {
			fs, from := &meteredFS{FS: vfs.NewMem()}, newSource(1)
			s := open(t, fs, Options{MemtableKeys: 1024}, nil)
			from.rareRefusals = true
			fill(t, s, from, c.pattern, keys)
			if bytes := float64(s.Bytes()) / keys; bytes > c.bytes {
				t.Errorf("a key takes %.1f bytes", bytes)
			}
			if writes := float64(fs.written.Load()) / float64(s.Bytes()); writes > c.writes {
				t.Errorf("a key is written %.2f times", writes)
			}
		})
	}
}

func TestRandomKeysLeaveTimedOnesAlone(t *testing.T) {
	from := newSource(1)
	s := open(t, vfs.NewMem(), Options{MemtableKeys: 256}, nil)
	for range 1000 {
		fill(t, s, from, timed, 45)
		fill(t, s, from, random, 5)
	}
	k := from.fresh(timed)
	if n := len(s.indexes[familyTimed].candidates(&k)); n > 2 {
		t.Errorf("a new time-ordered key probes %d sections", n)
	}
	k = from.fresh(random)
	if n := len(s.indexes[familyUUID].candidates(&k)); n > maxFlushedDepth+2*fanIn {
		t.Errorf("a random key probes %d sections", n)
	}
}

func TestFiltersKeepToTheirBudgetAndFollowUse(t *testing.T) {
	const budget = 100 << 10
	fs, from := vfs.NewMem(), newSource(1)
	s := open(t, fs, Options{MemtableKeys: 4096, FilterBytes: budget}, nil)
	inMemory := func(f family) (bytes int) {
		for _, c := range s.indexes[f].sections {
			bytes += 8 * len(c.filter.words)
		}
		return bytes
	}
	for range 150 {
		fill(t, s, from, random, 1000)
		if bytes := inMemory(familyUUID) + s.indexes[familyUUID].bytes(); bytes > budget {
			t.Fatalf("filters and the index take %d bytes", bytes)
		}
	}
	if bytes := inMemory(familyUUID); bytes < budget/2 {
		t.Errorf("busy filters take only %d bytes", bytes)
	}
	fill(t, s, from, timed, 300_000)
	if bytes := inMemory(familyUUID); bytes > 0 {
		t.Errorf("idle filters still take %d bytes", bytes)
	}
	expectPresent(t, s.Get, from.items[:5000]...)
}

func TestManySmallCheckpointsLeaveFewFiles(t *testing.T) {
	fs, from := vfs.NewMem(), newSource(1)
	s := open(t, fs, Options{}, nil)
	for range 1500 {
		fill(t, s, from, timed, 2)
		save(t, s)
		settle(t, s)
	}
	_, files := save(t, s)
	expectFiles(t, fs, files)
	if sections := len(s.indexes[familyTimed].sections); len(files) > 3*fanIn || sections > 3*fanIn+maxFlushedDepth {
		t.Errorf("%d files hold %d sections", len(files), sections)
	}
	expectPresent(t, s.Get, from.items...)
}

func TestCheckpointOvertakesMerge(t *testing.T) {
	inBothVersions(t, func(t *testing.T, open opener) {
		fs, from := vfs.NewCrashableMem(), newSource(1)
		s := open(t, fs, Options{MemtableKeys: 16}, nil)
		startMerging(t, s, from)
		_, err := s.Maintain()
		must(t, err)
		fill(t, s, from, random, 5)
		manifest, files := save(t, s)
		if len(s.merges) == 0 {
			t.Fatal("the checkpoint waited for the merge")
		}
		settle(t, s)
		crashed := fs.CrashClone(vfs.CrashCloneCfg{})
		expectPresent(t, open(t, crashed, Options{}, manifest).Get, from.items...)
		expectFiles(t, crashed, files)
	})
}

func TestMergesKeepPaceWithPutsNotWithCalls(t *testing.T) {
	from := newSource(1)
	s := open(t, vfs.NewMem(), Options{MemtableKeys: 4 * putStep}, nil)
	startMerging(t, s, from)
	m := s.merges[0]
	written := func() int {
		before := m.left
		for range 100 {
			_, err := s.Maintain()
			must(t, err)
		}
		return before - m.left
	}
	written() // what earlier puts have earned
	if n := written(); n > 100*idlePace+s.builder.sectionKeys {
		t.Errorf("with no puts, the merge wrote %d keys", n)
	}
	fill(t, s, from, random, 3*putStep)
	if n := written(); n < mergePace*3*putStep {
		t.Errorf("after %d puts, the merge wrote %d keys", 3*putStep, n)
	}
}

func TestMergesWaitForRoomOnDisk(t *testing.T) {
	fs, from := vfs.NewMem(), newSource(1)
	fs.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1})
	s := open(t, fs, Options{MemtableKeys: 16}, nil)
	fill(t, s, from, random, 1000)
	if !slices.ContainsFunc(s.tables, s.fragmented) {
		t.Fatal("tables were merged on a full disk")
	}
	fs.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 29})
	fill(t, s, from, random, 16)
	if slices.ContainsFunc(s.tables, s.fragmented) {
		t.Fatal("merges did not resume")
	}
}

func TestClosedStoreGivesErrors(t *testing.T) {
	s := open(t, vfs.NewMem(), Options{}, nil)
	c := s.Checkpoint()
	must(t, s.Close())
	_, _, lookup := s.Lookup(new(Make(1, "a")))
	_, maintain := s.Maintain()
	_, _, save := c.Save()
	for _, err := range []error{lookup, maintain, save} {
		if !errors.Is(err, errClosed) {
			t.Errorf("got %v", err)
		}
	}
}

// This is at its most useful under the race detector.
func TestEverythingAtOnce(t *testing.T) {
	fs, from := vfs.NewMem(), newSource(1)
	s := open(t, fs, Options{MemtableKeys: 2048, FilterBytes: 64 << 10, Parallel: goParallel}, nil)
	for range 100 * 2 * minPart {
		from.add(from.fresh(allPatterns))
	}
	var (
		wg      sync.WaitGroup
		stop    atomic.Bool
		putting sync.RWMutex
		put     int
	)
	repeat := func(task func() error) {
		wg.Go(func() {
			for !stop.Load() {
				if err := task(); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	var asked int
	repeat(func() error {
		putting.RLock()
		defer putting.RUnlock()
		asked = (asked + 7919) % len(from.items)
		r, ok, err := s.Lookup(&from.items[asked].key)
		if err == nil && (ok != (asked < put) || ok && r != from.items[asked].record) {
			return errors.New("a reader got a wrong answer")
		}
		return err
	})
	saves, wait := background(t, s)
	for batch := range slices.Chunk(from.items, 2*minPart) {
		var keys []Key
		for _, it := range batch {
			keys = append(keys, it.key)
		}
		s.Prefetch(keys)
		putting.Lock()
		for _, it := range batch {
			expectAbsent(t, s.Get, it.key)
			s.Put(&it.key, it.record)
		}
		if put += len(batch); put > len(from.items)/2 {
			s.Align(7)
		}
		putting.Unlock()
		if put%(10*len(batch)) == 0 {
			saves <- s.Checkpoint()
		}
	}
	manifest := wait()
	stop.Store(true)
	wg.Wait()
	must(t, s.Close())
	expectPresent(t, open(t, fs, Options{}, manifest).Get, from.items...)
}
