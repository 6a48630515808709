package keys

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/memory"
)

func TestAnIndexThatOutgrowsItsShareIsStillCounted(t *testing.T) {
	budget := memory.New(0)
	s := open(t, vfs.NewMem(), Options{MemtableKeys: 1024, Memory: budget}, nil)
	fill(t, s, newSource(1), timed, 10_000)
	x := &s.indexes[familyTimed]
	x.lists = append(make([]*section, 0, memory.Filters.Most/8), x.lists...) // as large as that of billions of keys
	if s.planFilterMemory(); s.filterShare.Held() < int64(x.bytes()) {
		t.Errorf("it takes %d bytes, and counts as %d", x.bytes(), s.filterShare.Held())
	}
}

func TestTheIndexKeepsToItsShareAtAnyAge(t *testing.T) {
	const limit = 256 << 10
	for name, p := range map[string]pattern{"timed": timed, "random": random} {
		fs, from, o := vfs.NewMem(), newSource(1), Options{MemtableKeys: 128, FilterBytes: limit}
		s := openAligned(t, fs, o, nil)
		s.builder.sectionKeys = 16
		fill(t, s, from, p, 20_000)
		x := &s.indexes[from.items[0].key.family()]
		sections := 0
		for _, tab := range s.tables {
			sections += tab.count
		}
		if x.bytes() > limit || sections*sectionBytes < limit {
			t.Errorf("%s: the index of %d sections takes %d bytes", name, sections, x.bytes())
		}
		expectPresent(t, s.Lookup, from.items...)
	}
}

type openCounter struct {
	vfs.FS
	opened int
}

func (fs *openCounter) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	fs.opened++
	return fs.FS.Open(name, options...)
}

func TestAStartReadsNoFinishedTableAndBusyChaptersComeBack(t *testing.T) {
	fs, from, o := &openCounter{FS: vfs.NewMem()}, newSource(1), Options{MemtableKeys: 16}
	s := openAligned(t, fs, o, nil)
	fill(t, s, from, timed, 10_000)
	manifest, files := save(t, s)
	must(t, s.Close())
	fs.opened = 0
	s = openAligned(t, fs, o, manifest)
	if fs.opened > 3 || len(files) < 10 {
		t.Errorf("a start opened %d of %d files", fs.opened, len(files))
	}
	oldest := &from.items[0].key
	onDisk := func() bool { return s.indexes[familyTimed].candidates(oldest)[0].chapter != nil }
	if !onDisk() {
		t.Error("the oldest section is in memory after a start")
	}
	for range 20 {
		expectPresent(t, s.Get, from.items[:100]...)
		settle(t, s)
	}
	expectPresent(t, s.Get, from.items[:100]...)
	if !slices.ContainsFunc(s.tables[0].chapters, func(ch *chapter) bool { return ch.sections != nil }) {
		t.Error("sections that are probed all the time stay on disk")
	}
	if fill(t, s, from, timed, 2000); !onDisk() {
		t.Error("idle sections stay in memory")
	}
	expectPresent(t, s.Get, from.items...)
}

func TestDamagedListingsHideNoKey(t *testing.T) {
	fs, from, o := vfs.NewMem(), newSource(1), Options{MemtableKeys: 16}
	s := openAligned(t, fs, o, nil)
	fill(t, s, from, timed, 1100)
	manifest, _ := save(t, s)
	tab := s.tables[0]
	at := tab.contentsOffset() + tab.chapters[0].cover.offset
	must(t, s.Close())
	data := readFile(t, fs, tab.name())
	data[at+int64(tab.chapters[0].cover.pagesSize)-1] ^= 1
	writeFile(t, fs, tab.name(), data)
	if _, found, err := openAligned(t, fs, o, manifest).Get(&from.items[0].key); found || !errors.Is(err, disk.ErrCorrupt) {
		t.Errorf("the look-up gave %v, %v", found, err)
	}
}
