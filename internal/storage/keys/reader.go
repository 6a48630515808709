package keys

import (
	"errors"
	"fmt"
	"io"

	"meridian.example/meridian/internal/base/disk"
)

// A reader reads sections for one goroutine, and keeps its buffer between reads.
type reader struct {
	buf  []byte
	page page
	// If keeps is set, asking for the same page twice in a row reads it only once.
	keeps bool
	kept  pageID
	// listed is the section that eachListed shows.
	listed *section
}

// A pageID names a page permanently, since tables only grow and their ids are not reused.
type pageID struct {
	table  uint64
	offset int64
	size   int
}

func (r *reader) sealed(t *table, offset int64, size int) ([]byte, error) {
	r.kept = pageID{}
	if err := r.read(t, offset, size); err != nil {
		return nil, err
	}
	return t.unseal(r.buf, offset)
}

// read fills r.buf.
func (r *reader) read(t *table, offset int64, size int) error {
	r.buf = resize(r.buf, size)
	got, err := t.file.ReadAt(r.buf, offset)
	switch {
	case got == size:
		return nil
	case err == nil || errors.Is(err, io.EOF):
		return disk.CorruptFile(t.path, "is cut short")
	}
	return fmt.Errorf("read %s: %w", t.path, err)
}

// readPage loads r.page.
func (r *reader) readPage(t *table, offset int64, size int) error {
	at := pageID{t.id, offset, size}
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

func (r *reader) readDirectory(c *section) error {
	if err := r.readPage(c.table, c.offset+int64(c.pagesSize), c.directorySize); err != nil {
		return err
	}
	return r.checkPlace(c, c.first.mark())
}

// checkPlace requires that the page just read begins with the key that it is listed under. Only the
// seals of a table of placedVersion would show that it is another.
func (r *reader) checkPlace(c *section, listed uint64) error {
	if r.page.mark(0) != listed {
		return disk.CorruptFile(c.table.path, "has a page of keys in another's place")
	}
	return nil
}

// readListed loads the page that a row of c's directory points to.
func (r *reader) readListed(c *section, at listing) error {
	if at.Number > uint64(c.pagesSize) || at.Fields > uint64(c.pagesSize)-at.Number {
		return disk.CorruptFile(c.table.path, "lists a page outside its section")
	}
	if err := r.readPage(c.table, c.offset+int64(at.Number), int(at.Fields)); err != nil {
		return err
	}
	return r.checkPlace(c, at.first)
}

// A listing is a row of a directory, with only the mark of its key, since a merge holds many.
type listing struct {
	Record
	first uint64
}

func (p *page) listing(i int) listing { return listing{p.record(i), p.mark(i)} }

func (p *page) mark(i int) uint64 {
	var k Key
	p.key(i, &k)
	return k.mark()
}

var marker = newHasher(0)

func (k *Key) mark() uint64 { return marker.hash(k) }

// readLine returns all the planes of one line of c's filter.
func (r *reader) readLine(c *section, i int) (line [planes]uint64, err error) {
	data, err := r.sealed(c.table, c.filterOffset()+int64(i)*lineSize, lineSize)
	if err == nil {
		decodeLine(line[:], data)
	}
	return line, err
}

// readFilter checks c's whole filter and returns its first n planes.
func (r *reader) readFilter(c *section, n int) (filter, error) {
	if err := r.read(c.table, c.filterOffset(), c.lines*lineSize); err != nil {
		return filter{}, err
	}
	f := filter{words: make([]uint64, c.lines*n), planes: n}
	for i := range c.lines {
		data, err := c.table.unseal(r.buf[i*lineSize:][:lineSize], c.filterOffset()+int64(i)*lineSize)
		if err != nil {
			return filter{}, err
		}
		decodeLine(f.line(i), data)
	}
	return f, nil
}

// makeFilter returns the first n planes of c's filter, and works them out from its keys.
func (r *reader) makeFilter(c *section, h hasher, n int) (filter, error) {
	at, err := r.openCursor(c)
	if err != nil {
		return filter{}, err
	}
	f := filter{words: make([]uint64, c.lines*n), planes: n}
	var p probe
	for len(at.pages) > 0 {
		if err := r.nextPage(at); err != nil {
			return filter{}, err
		}
		for i := range at.items {
			hash := h.hash(&at.items[i].key)
			p.set(hash)
			line := f.line(lineOf(hash, c.lines))
			for plane := range line {
				line[plane] |= p[plane]
			}
		}
	}
	return f, nil
}

// A cursor reads a section's items in order.
type cursor struct {
	section *section
	pages   []listing // from the directory, those not yet read
	items   []item    // the current page
	at      int
}

// openCursor returns a cursor before the first page.
func (r *reader) openCursor(c *section) (*cursor, error) {
	if err := r.readDirectory(c); err != nil {
		return nil, err
	}
	pages := make([]listing, r.page.count)
	for i := range pages {
		pages[i] = r.page.listing(i)
	}
	return &cursor{section: c, pages: pages}, nil
}

// nextPage moves a cursor to its next page, which must exist.
func (r *reader) nextPage(c *cursor) error {
	if err := r.readListed(c.section, c.pages[0]); err != nil {
		return err
	}
	c.pages, c.items, c.at = c.pages[1:], r.page.items(c.items), 0
	return nil
}
