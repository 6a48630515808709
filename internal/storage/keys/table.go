package keys

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
)

const (
	tableSuffix    = ".keys"
	writeBackBytes = 512 << 10
)

// An extent is the part of a table that had been written at some moment. It ends with the
// table's contents, which list its sections so far.
type extent struct {
	id           uint64
	size         int64
	contentsSize int
	contentsSum  uint32 // tells this table from another of the same name
	summary      string // of its chapters; only an aligned store's manifest has it
}

func (e extent) name() string {
	if e.alike() {
		return e.place().String() + tableSuffix
	}
	return fmt.Sprintf("%08d%s", e.id, tableSuffix)
}

// A table is an append-only file of one family's sections. Those of a table
// made by flushes may overlap, and those of a table made by a merge don't.
// Readers use only file, path, placed, salt and id, and the extent once it no longer grows. The rest is guarded by Store.work.
type table struct {
	file   *disk.Handle
	path   string
	placed bool   // it is of placedVersion
	salt   uint64 // goes into its checksums
	extent
	span
	family   family
	chapters []*chapter
	count    int // of sections
	keys     int
	depth    int // the most sections that overlap at one key
	// chapterSections is how many sections a new chapter takes.
	chapterSections int
	// contents has the listings of the chapters that a merge has finished, which are not on disk yet.
	contents []byte

	merging bool   // it is the input of a merge
	listed  uint64 // the last checkpoint that lists it, or 0
	synced  int64  // how much of it is known to be durable
	started int64  // how much of it has been handed to the disk
}

func createTable(files *disk.Handles, dir string, id uint64, f family, placed bool) (*table, error) {
	t := &table{extent: extent{id: id}, family: f, placed: placed}
	t.path = files.FS.PathJoin(dir, t.name())
	file, err := files.FS.Create(t.path, vfs.WriteCategoryUnspecified)
	t.file = files.Kept(t.path, file)
	return t, err
}

func (t *table) contentsOffset() int64 { return t.size - int64(t.contentsSize) }

// write appends data and starts its write-back. Left to pile up until a
// checkpoint, it would stall the Raft log's fsyncs on the same disk.
func (t *table) write(data []byte) error {
	if _, err := t.file.File().WriteAt(data, t.size); err != nil {
		return fmt.Errorf("write %s: %w", t.path, err)
	}
	t.size += int64(len(data))
	if t.size-t.started < writeBackBytes {
		return nil
	}
	t.started = t.size
	if _, err := t.file.File().SyncTo(t.size); err != nil {
		return fmt.Errorf("write back %s: %w", t.path, err)
	}
	return nil
}

// list adds the chapters that are in memory to the contents.
func (t *table) list() (err error) {
	if t.contents == nil {
		t.contents = []byte{version}
		if t.placed {
			t.contents[0] = placedVersion
		}
	}
	for _, ch := range t.chapters {
		if ch.sections != nil && err == nil {
			t.contents, err = ch.appendListings(t.contents)
		}
	}
	return err
}

// shelve lets go of the sections of a merge's output once they fill a chapter, and keeps only their listings.
func (t *table) shelve() error {
	ch := t.chapters[len(t.chapters)-1]
	if ch.count < t.chapterSections {
		return nil
	}
	err := t.list()
	ch.sections = nil
	return err
}

// writeContents appends the list of the table's sections, which completes an extent.
func (t *table) writeContents() error {
	if err := t.list(); err != nil {
		return err
	}
	for _, ch := range t.chapters {
		if c := &ch.cover; c.verify() != nil || disk.Sum(t.contents[c.offset:][:c.pagesSize]) != ch.sum {
			return changedInMemory("the list of the sections of " + t.path)
		}
	}
	data := t.contents
	t.contents, t.contentsSum = nil, disk.Sum(data)
	data = disk.Seal(data, 0)
	t.contentsSize = len(data)
	t.measureDepth()
	t.summary = t.summarize()
	return t.write(data)
}

// appendListing appends the section's part of its table's contents.
func (c *section) appendListing(dst []byte) []byte {
	for _, v := range [...]int64{c.offset, int64(c.keys), int64(c.pagesSize), int64(c.directorySize)} {
		dst = wire.Uint(dst, uint64(v))
	}
	return appendKey(appendKey(dst, &c.first), &c.last)
}

func (t *table) measureDepth() {
	var spans []*span
	for _, c := range t.indexed() { // only a merge's output has covers yet, and nothing in it overlaps
		spans = append(spans, &c.span)
	}
	_, t.depth = deepest(spans)
}

// deepest returns a key at which the most spans overlap, and how many do.
func deepest(spans []*span) (at *Key, depth int) {
	firsts, lasts := make([]*Key, len(spans)), make([]*Key, len(spans))
	for i, s := range spans {
		firsts[i], lasts[i] = &s.first, &s.last
	}
	slices.SortFunc(firsts, (*Key).compare)
	slices.SortFunc(lasts, (*Key).compare)
	ended := 0
	for i, first := range firsts {
		for lasts[ended].less(first) {
			ended++
		}
		if i+1-ended > depth {
			at, depth = first, i+1-ended
		}
	}
	return at, depth
}

func appendKey(dst []byte, k *Key) []byte {
	dst = wire.Uint(wire.Uint(dst, k.form), k.scope)
	for _, word := range k.words[:wordsOf(k.form)] {
		dst = wire.Uint(dst, word)
	}
	return dst
}

func readKey(r *wire.Reader) Key {
	k := Key{form: uint8(r.Uint()), scope: entry.Account(r.Uint())}
	for i := range wordsOf(k.form) {
		k.words[i] = r.Uint()
	}
	return k
}

// openTable reads a table's contents, unless it has a summary. Whatever follows the extent is ignored.
func openTable(files *disk.Handles, dir string, e extent, chapterSections int) (t *table, err error) {
	t = &table{extent: e, path: files.FS.PathJoin(dir, e.name()), synced: e.size, started: e.size, chapterSections: chapterSections}
	if t.file, err = files.Resting(t.path, t.size); err != nil {
		return nil, err
	}
	if t.summary != "" {
		err = t.readSummary()
	} else {
		err = t.readContents()
	}
	if err != nil {
		return nil, errors.Join(err, t.file.Close())
	}
	return t, nil
}

// resume readies a table for more flushes.
func (t *table) resume(files *disk.Handles) error {
	t.chapters, t.count, t.keys = nil, 0, 0
	if err := t.readContents(); err != nil {
		return err
	}
	file, err := files.FS.OpenReadWrite(t.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	resting := t.file
	t.file = files.Kept(t.path, file)
	return resting.Close()
}

func (t *table) readContents() error {
	data, err := disk.ReadSealed(t.file, t.path, make([]byte, t.contentsSize), t.contentsOffset())
	if err != nil {
		return err
	}
	if disk.Sum(data) != t.contentsSum {
		return disk.CorruptFile(t.path, "is not the table that the manifest lists")
	}
	return t.parseContents(data)
}

func (t *table) parseContents(data []byte) error {
	if t.placed = data[0] == placedVersion; !t.placed && data[0] != version {
		return disk.CheckVersion(t.path, data[0], placedVersion)
	}
	for in := (wire.Reader{Rest: data[1:]}); t.count == 0 || len(in.Rest) > 0; {
		c := new(section)
		if err := t.readListing(&in, c); err != nil {
			return err
		}
		t.add(c)
	}
	err := t.list() // it finds where each chapter lies
	t.family, t.contents = t.first.family(), nil
	t.measureDepth()
	return err
}

// readListing undoes appendListing.
func (t *table) readListing(in *wire.Reader, c *section) error {
	offset, keys, pagesSize, directorySize := in.Uint(), in.Uint(), in.Uint(), in.Uint()
	c.table, c.first, c.last, c.keys, c.lines = t, readKey(in), readKey(in), int(keys), filterLines(int(keys))
	c.offset, c.pagesSize, c.directorySize = int64(offset), int(pagesSize), int(directorySize)
	if in.Err() != nil || keys < 1 || keys > maxSectionKeys || max(offset, pagesSize, directorySize) > uint64(t.size) || c.last.less(&c.first) {
		return disk.CorruptFile(t.path, "lists an impossible section")
	}
	return nil
}
