package keys

import (
	"errors"
	"fmt"
	"os"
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
}

func (e extent) name() string {
	if e.alike() {
		return e.place().String() + tableSuffix
	}
	return fmt.Sprintf("%08d%s", e.id, tableSuffix)
}

// A table is an append-only file of one family's sections. Those of a table
// made by flushes may overlap, and those of a table made by a merge don't.
// Readers use only file, path, placed, salt and id; the rest is guarded by Store.work.
type table struct {
	file   vfs.File
	path   string
	placed bool   // it is of placedVersion
	salt   uint64 // goes into its checksums
	extent
	span
	family   family
	sections []*section
	keys     int
	depth    int // the most sections that overlap at one key

	merging bool   // it is the input of a merge
	listed  uint64 // the last checkpoint that lists it, or 0
	synced  int64  // how much of it is known to be durable
	started int64  // how much of it has been handed to the disk
}

func createTable(fs vfs.FS, dir string, id uint64, f family, placed bool) (*table, error) {
	t := &table{extent: extent{id: id}, family: f, placed: placed}
	t.path = fs.PathJoin(dir, t.name())
	var err error
	t.file, err = fs.Create(t.path, vfs.WriteCategoryUnspecified)
	return t, err
}

func (t *table) add(c *section) {
	if len(t.sections) == 0 || c.first.less(&t.first) {
		t.first = c.first
	}
	if len(t.sections) == 0 || t.last.less(&c.last) {
		t.last = c.last
	}
	c.listingSum = disk.Sum(c.appendListing(nil))
	t.sections = append(t.sections, c)
	t.keys += c.keys
}

// write appends data and starts its write-back. Left to pile up until a
// checkpoint, it would stall the Raft log's fsyncs on the same disk.
func (t *table) write(data []byte) error {
	if _, err := t.file.WriteAt(data, t.size); err != nil {
		return fmt.Errorf("write %s: %w", t.path, err)
	}
	t.size += int64(len(data))
	if t.size-t.started < writeBackBytes {
		return nil
	}
	t.started = t.size
	if _, err := t.file.SyncTo(t.size); err != nil {
		return fmt.Errorf("write back %s: %w", t.path, err)
	}
	return nil
}

// writeContents appends the list of the table's sections, which completes an extent.
func (t *table) writeContents() error {
	data := []byte{version}
	if t.placed {
		data[0] = placedVersion
	}
	for _, c := range t.sections {
		if err := c.verify(); err != nil {
			return err
		}
		data = c.appendListing(data)
	}
	t.contentsSum = disk.Sum(data)
	data = disk.Seal(data, 0)
	t.contentsSize = len(data)
	t.measureDepth()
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
	spans := make([]*span, len(t.sections))
	for i, c := range t.sections {
		spans[i] = &c.span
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

// openTable reads a table's contents. Whatever follows the extent is ignored.
func openTable(fs vfs.FS, dir string, e extent) (*table, error) {
	t := &table{extent: e, path: fs.PathJoin(dir, e.name()), synced: e.size, started: e.size}
	_, err := fs.Stat(t.path)
	if err == nil && e.alike() && e.place().level == 0 { // flushes may go on with it
		t.file, err = fs.OpenReadWrite(t.path, vfs.WriteCategoryUnspecified)
	} else if err == nil {
		t.file, err = fs.Open(t.path)
	}
	if errors.Is(err, os.ErrNotExist) {
		return nil, disk.CorruptFile(t.path, "is missing")
	} else if err != nil {
		return nil, err
	}
	if err := t.readContents(); err != nil {
		return nil, errors.Join(err, t.file.Close())
	}
	return t, nil
}

func (t *table) readContents() error {
	info, err := t.file.Stat()
	if err != nil {
		return err
	}
	if info.Size() < t.size {
		return disk.CorruptFile(t.path, "is cut short")
	}
	data, err := disk.ReadSealed(t.file, t.path, make([]byte, t.contentsSize), t.size-int64(t.contentsSize))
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
	r := &wire.Reader{Rest: data[1:]}
	for size := uint64(t.size); len(t.sections) == 0 || len(r.Rest) > 0; {
		offset, keys, pagesSize, directorySize := r.Uint(), r.Uint(), r.Uint(), r.Uint()
		c := &section{
			table: t, span: span{first: readKey(r), last: readKey(r)}, keys: int(keys), lines: filterLines(int(keys)),
			offset: int64(offset), pagesSize: int(pagesSize), directorySize: int(directorySize),
		}
		if r.Err() != nil || keys < 1 || keys > maxSectionKeys || max(offset, pagesSize, directorySize) > size || c.last.less(&c.first) {
			return disk.CorruptFile(t.path, "lists an impossible section")
		}
		t.add(c)
	}
	t.family = t.first.family()
	t.measureDepth()
	return nil
}
