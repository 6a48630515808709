package keys

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
)

func TestARecordInAnothersPlaceIsDamage(t *testing.T) {
	fs, from := vfs.NewMem(), newSource(1)
	s := open(t, fs, Options{MemtableKeys: 4096}, nil)
	s.PlaceSeals()
	for n := range 1000 { // alike enough that pages have one size
		k := from.fresh(random)
		from.items = append(from.items, item{k, Record{Number: uint64(n % 2)}})
		s.Put(&k, from.items[n].record)
	}
	manifest, _ := save(t, s)
	c := s.tables[0].sections[0]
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
		if !inspect(t, fs, manifest, from.items) {
			t.Errorf("%s: look-ups missed it", name)
		}
	}
}

func TestTablesOfBothVersionsAreMerged(t *testing.T) {
	fs, from := vfs.NewMem(), newSource(1)
	s := open(t, fs, Options{MemtableKeys: 16}, nil)
	fill(t, s, from, random, 300)
	s.PlaceSeals()
	fill(t, s, from, allPatterns, 3000)
	manifest, _ := save(t, s)
	must(t, errors.Join(s.Close(), scrubAll(fs, manifest)))
	if inspect(t, fs, manifest, from.items) {
		t.Fatal("the sound store is reported as damaged")
	}
}
