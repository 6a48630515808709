package keys

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"meridian.example/meridian/internal/base/disk"
)

const maxChapterKeys = 1 << 16

// A span is the lowest and the highest of some keys.
type span struct{ last, first Key }

// A chapter is a sorted, immutable set of keys in a table: pages, then a
// directory of them, then a filter. The directory is itself a page, with each
// page's first key, and its offset and size in place of a record.
type chapter struct {
	// What every look-up reads comes first, and fits one cache line.
	table  *table
	filter filter // the planes in memory; guarded by Store.mu
	lines  int
	span

	keys          int
	offset        int64
	pagesSize     int
	directorySize int

	probes atomic.Uint32 // a sample of the look-ups since heat was updated
	heat   float32       // probes, with the past fading
	_      [24]byte      // to 256, which aligns it and keeps probes off its neighbour's line
}

func (c *chapter) filterOffset() int64 { return c.offset + int64(c.pagesSize+c.directorySize) }

// A reader reads chapters for one goroutine, and keeps its buffer between reads.
type reader struct {
	buf  []byte
	page page
	// A reader that keeps its page doesn't read the same one twice in a row.
	keeps bool
	kept  place
}

// A place names a page for good, since tables only grow and their ids are not reused.
type place struct {
	table  uint64
	offset int64
	size   int
}

func (r *reader) sealed(t *table, offset int64, size int) ([]byte, error) {
	r.kept = place{}
	r.buf = resize(r.buf, size)
	return disk.ReadSealed(t.file, t.path, r.buf, offset)
}

// readPage loads r.page.
func (r *reader) readPage(t *table, offset int64, size int) error {
	at := place{t.id, offset, size}
	if r.keeps && r.kept == at {
		return nil
	}
	data, err := r.sealed(t, offset, size)
	if err != nil {
		return err
	}
	if err := r.page.parse(data); err != nil {
		return err
	}
	r.kept = at
	return nil
}

func (r *reader) readDirectory(c *chapter) error {
	return r.readPage(c.table, c.offset+int64(c.pagesSize), c.directorySize)
}

// readListed loads the page that a record of c's directory points to.
func (r *reader) readListed(c *chapter, at Record) error {
	if at.Number > uint64(c.pagesSize) || at.Fields > uint64(c.pagesSize)-at.Number {
		return disk.Corruptf("%s lists a page outside its chapter", c.table.path)
	}
	return r.readPage(c.table, c.offset+int64(at.Number), int(at.Fields))
}

// readLine returns all the planes of one line of c's filter.
func (r *reader) readLine(c *chapter, i int) (line [planes]uint64, err error) {
	data, err := r.sealed(c.table, c.filterOffset()+int64(i)*lineSize, lineSize)
	if err == nil {
		decodeLine(line[:], data)
	}
	return line, err
}

// readFilter checks c's whole filter and returns its first n planes.
func (r *reader) readFilter(c *chapter, n int) (filter, error) {
	r.buf = resize(r.buf, c.lines*lineSize)
	if got, err := c.table.file.ReadAt(r.buf, c.filterOffset()); got < len(r.buf) {
		if errors.Is(err, io.EOF) || err == nil {
			return filter{}, disk.Corruptf("%s is cut short", c.table.path)
		}
		return filter{}, fmt.Errorf("read %s: %w", c.table.path, err)
	}
	f := filter{words: make([]uint64, c.lines*n), planes: n}
	for i := range c.lines {
		data, err := disk.Unseal(c.table.path, r.buf[i*lineSize:][:lineSize])
		if err != nil {
			return filter{}, err
		}
		decodeLine(f.line(i), data)
	}
	return f, nil
}

// A cursor reads a chapter's items in order.
type cursor struct {
	chapter *chapter
	pages   []Record // from the directory, those not yet read
	items   []item   // the current page
	at      int
}

// openCursor returns a cursor before the first page.
func (r *reader) openCursor(c *chapter) (*cursor, error) {
	if err := r.readDirectory(c); err != nil {
		return nil, err
	}
	pages := make([]Record, r.page.count)
	for i := range pages {
		pages[i] = r.page.record(i)
	}
	return &cursor{chapter: c, pages: pages}, nil
}

// turnPage moves a cursor to its next page, which must exist.
func (r *reader) turnPage(c *cursor) error {
	if err := r.readListed(c.chapter, c.pages[0]); err != nil {
		return err
	}
	c.pages, c.items, c.at = c.pages[1:], r.page.items(c.items), 0
	return nil
}

// check reads every byte of c.
func (r *reader) check(c *chapter) error {
	cursor, err := r.openCursor(c)
	if err != nil {
		return err
	}
	for _, at := range cursor.pages {
		if err := r.readListed(c, at); err != nil {
			return err
		}
	}
	_, err = r.readFilter(c, 0)
	return err
}

// A builder makes one chapter at a time, from items given in order.
type builder struct {
	hasher      hasher
	pageKeys    int
	chapterKeys int

	encoder   pageEncoder
	page      []item
	directory []item
	hashes    []uint64
	last      Key
	data      []byte
	filter    filter
}

func (b *builder) count() int { return len(b.hashes) + len(b.page) }

func (b *builder) full() bool { return b.count() == b.chapterKeys }

// next returns the place for the next item, which the caller fills.
func (b *builder) next() *item {
	if len(b.page) == b.pageKeys {
		b.endPage()
	}
	b.page = slices.Grow(b.page, 1)[:len(b.page)+1]
	return &b.page[len(b.page)-1]
}

func (b *builder) endPage() {
	for i := range b.page {
		b.hashes = append(b.hashes, b.hasher.hash(&b.page[i].key))
	}
	from := len(b.data)
	b.data = b.encoder.appendPage(b.data, b.page)
	b.directory = append(b.directory, item{b.page[0].key, Record{Number: uint64(from), Fields: uint64(len(b.data) - from)}})
	b.last, b.page = b.page[len(b.page)-1].key, b.page[:0]
}

// finish appends the chapter, which must not be empty, to t. Its filter stays
// in b.filter until the next one is finished.
func (b *builder) finish(t *table) (*chapter, error) {
	b.endPage()
	c := &chapter{
		table: t, span: span{first: b.directory[0].key, last: b.last}, keys: len(b.hashes), lines: filterLines(len(b.hashes)),
		offset: t.size, pagesSize: len(b.data),
	}
	b.data = b.encoder.appendPage(b.data, b.directory)
	c.directorySize = len(b.data) - c.pagesSize
	b.filter = buildFilter(b.filter.words, b.hashes)
	data := b.filter.appendTo(b.data)
	b.data, b.directory, b.hashes = data[:0], b.directory[:0], b.hashes[:0]
	t.add(c)
	return c, t.write(data)
}
