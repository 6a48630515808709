package keys

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
)

// storeWithTwins saves a store of one section, and gives the offsets and size of two records of each kind that have one size.
func storeWithTwins(t *testing.T, fs vfs.FS, placed bool) ([]byte, []item, *section, map[string][3]int64) {
	from := newSource(1)
	s := openOld(t, fs, Options{MemtableKeys: 4096}, nil)
	if placed {
		s.PlaceSeals()
	}
	for n := range 1000 { // alike enough that pages have one size
		k := from.fresh(random)
		from.items = append(from.items, item{k, Record{Number: uint64(n % 2)}})
		s.Put(&k, from.items[n].record)
	}
	manifest, _ := save(t, s)
	c := sectionsOf(t, s.tables[0])[0]
	cursor, err := s.workReader.openCursor(c)
	must(t, errors.Join(err, s.Close()))
	pairs := map[string][3]int64{"a line of the filter": {c.filterOffset(), c.filterOffset() + lineSize, lineSize}}
	bySize := map[uint64]uint64{}
	for _, page := range cursor.pages {
		if twin, found := bySize[page.Fields]; found {
			pairs["a page"] = [3]int64{c.offset + int64(twin), c.offset + int64(page.Number), int64(page.Fields)}
		}
		bySize[page.Fields] = page.Number
	}
	if len(pairs) != 2 || inspect(t, fs, manifest, from.items) {
		t.Fatal("no two pages have one size, or the sound store is reported as damaged")
	}
	return manifest, from.items, c, pairs
}

func TestARecordInAnothersPlaceIsDamage(t *testing.T) {
	fs := vfs.NewMem()
	manifest, items, c, pairs := storeWithTwins(t, fs, true)
	sound := readFile(t, fs, c.table.name())
	written := []disk.Written{{Path: c.table.path, Size: int64(len(sound)), Sum: disk.Sum(sound)}}
	for name, pair := range pairs {
		data := bytes.Clone(sound)
		copy(data[pair[1]:][:pair[2]], sound[pair[0]:])
		writeFile(t, fs, c.table.name(), data)
		scrubber := disk.Scrubber{FS: fs, Pace: 1 << 20, List: func() []disk.Written { return written }}
		if err := scrubber.Step(); !errors.Is(err, disk.ErrCorrupt) {
			t.Errorf("%s: the scrub gave %v", name, err)
		}
		if !inspect(t, fs, manifest, items) {
			t.Errorf("%s: look-ups missed it", name)
		}
	}
}

func TestTablesOfBothVersionsAreMerged(t *testing.T) {
	fs, from := vfs.NewMem(), newSource(1)
	s := openOld(t, fs, Options{MemtableKeys: 16}, nil)
	fill(t, s, from, allPatterns, 3000)
	s.PlaceSeals()
	fill(t, s, from, random, 300)
	for range len(s.tables) {
		settle(t, s)
	}
	for _, table := range s.tables {
		if !table.placed {
			t.Errorf("%s has not been rewritten", table.path)
		}
	}
	manifest, _ := save(t, s)
	must(t, errors.Join(s.Close(), scrubAll(fs, manifest)))
	if inspect(t, fs, manifest, from.items) {
		t.Fatal("the sound store is reported as damaged")
	}
}

// A table of version 1 has plain checksums, which a record in another's place passes.
func TestARecordInAnothersPlaceInAnOldTableHidesNoKeyForGood(t *testing.T) {
	for _, name := range []string{"a page", "a line of the filter"} {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewMem()
			manifest, items, c, pairs := storeWithTwins(t, fs, false)
			data, pair := readFile(t, fs, c.table.name()), pairs[name]
			copy(data[pair[1]:][:pair[2]], data[pair[0]:])
			writeFile(t, fs, c.table.name(), data)
			if name == "a page" && !inspect(t, fs, manifest, items) {
				t.Error("look-ups missed it")
			}

			s := openOld(t, fs, Options{MemtableKeys: 4096}, manifest)
			defer s.Close()
			s.PlaceSeals()
			var err error
			for i := 0; err == nil && i < 1000; i++ {
				_, err = s.Maintain()
			}
			if name == "a page" {
				if !errors.Is(err, disk.ErrCorrupt) {
					t.Errorf("its rewriting gave %v", err)
				}
				return
			}
			must(t, err)
			expectPresent(t, s.Get, items...)
		})
	}
}

func TestALineInAnothersPlaceHidesNoKeyOfAnOldTable(t *testing.T) {
	fs := vfs.NewMem()
	manifest, items, c, pairs := storeWithTwins(t, fs, false)
	data, pair := readFile(t, fs, c.table.name()), pairs["a line of the filter"]
	copy(data[pair[1]:][:pair[2]], data[pair[0]:])
	writeFile(t, fs, c.table.name(), data)
	if inspect(t, fs, manifest, items) {
		t.Error("look-ups failed")
	}
}

func TestAnOldSectionsFilterIsMadeAsItWasWritten(t *testing.T) {
	fs, from := vfs.NewMem(), newSource(1)
	s := openOld(t, fs, Options{MemtableKeys: 4096}, nil)
	fill(t, s, from, allPatterns, 1000)
	save(t, s)
	for _, table := range s.tables {
		for n := range planes + 1 {
			made, err := s.workReader.makeFilter(sectionsOf(t, table)[0], s.hasher, n)
			must(t, err)
			written, err := s.workReader.readFilter(sectionsOf(t, table)[0], n)
			must(t, err)
			if !reflect.DeepEqual(made, written) {
				t.Errorf("%d planes of %s differ", n, table.path)
			}
		}
	}
}

// The inputs of each rewrite stay until the next checkpoint.
func TestRewritesLeaveTheReserveOfDisk(t *testing.T) {
	fs, from := vfs.NewMem(), newSource(1)
	s := openOld(t, fs, Options{MemtableKeys: 16}, nil)
	fill(t, s, from, timed, 7000)
	manifest, _ := save(t, s)
	must(t, s.Close())
	const reserve = 1 << 20
	s = open(t, fs, Options{MemtableKeys: 16, Reserve: reserve}, manifest)
	used := func() int64 { return sizeOf(s.tables) + sizeOf(s.retired) }
	capacity := used() + reserve + used()/16
	rewriteAll := func(after func()) {
		for range 2 * len(s.tables) {
			fs.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: uint64(capacity), AvailBytes: uint64(capacity - used())})
			settle(t, s)
			if free := capacity - used(); free < reserve {
				t.Fatalf("only %d bytes are free", free)
			}
			after()
		}
	}
	rewriteAll(func() {})
	capacity += used()
	rewriteAll(func() { save(t, s) })
	if slices.ContainsFunc(s.tables, func(table *table) bool { return !table.placed }) {
		t.Error("with room, a table was not rewritten")
	}
}
