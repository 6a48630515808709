package keys

import (
	"slices"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/wire"
)

// maxChapterSections trades the memory of a chapter that is left on disk, 400 bytes for four million keys, against the
// 3 KB that a look-up in it reads (journal/key-index.md).
const maxChapterSections = 64

// A chapter is some consecutive sections of a table. Only a chapter that look-ups often reach has them in memory.
// For the others, the index has the chapter's cover, and a look-up reads that part of the table's contents.
type chapter struct {
	// cover has the span and the count of all the keys. Its offset and pagesSize locate the sections' listings, and it has no filter.
	cover section
	count int
	sum   uint32 // of the listings
	// sections is nil while they are on disk. It is guarded by Store.work.
	sections []*section
}

func (t *table) newChapter() *chapter {
	ch := new(chapter)
	ch.cover.table, ch.cover.chapter = t, ch
	t.chapters = append(t.chapters, ch)
	return ch
}

// add appends a section to the table's last chapter, or to a new one.
func (t *table) add(c *section) {
	if n := len(t.chapters); n == 0 || t.chapters[n-1].count >= t.chapterSections {
		t.newChapter()
	}
	ch := t.chapters[len(t.chapters)-1]
	ch.cover.widen(&c.span, ch.count == 0)
	t.widen(&c.span, t.count == 0)
	c.listingSum = disk.Sum(c.appendListing(nil))
	ch.sections, ch.count, ch.cover.keys = append(ch.sections, c), ch.count+1, ch.cover.keys+c.keys
	t.count, t.keys = t.count+1, t.keys+c.keys
}

func (s *span) widen(o *span, empty bool) {
	if empty || o.first.less(&s.first) {
		s.first = o.first
	}
	if empty || s.last.less(&o.last) {
		s.last = o.last
	}
}

// appendListings appends the chapter's part of its table's contents, and works the cover out afresh from the sections, which have been checked.
// The cover's offset is left relative to the start of contents.
func (ch *chapter) appendListings(contents []byte) ([]byte, error) {
	from := len(contents)
	for i, c := range ch.sections {
		if err := c.verify(); err != nil {
			return nil, err
		}
		contents = c.appendListing(contents)
		ch.cover.widen(&c.span, i == 0)
	}
	ch.cover.offset, ch.cover.pagesSize, ch.sum = int64(from), len(contents)-from, disk.Sum(contents[from:])
	ch.cover.listingSum = disk.Sum(ch.cover.appendListing(nil))
	return contents, nil
}

// eachListed shows visit the sections of a chapter on disk, one after another in the same place, until it says to stop.
func (r *reader) eachListed(ch *chapter, visit func(*section) (stop bool, _ error)) error {
	t := ch.cover.table
	r.kept = pageID{}
	if err := r.read(t, t.contentsOffset()+ch.cover.offset, ch.cover.pagesSize); err != nil {
		return err
	}
	if disk.Sum(r.buf) != ch.sum {
		return disk.CorruptFile(t.path, "is not the table that the manifest lists")
	}
	if r.listed == nil {
		r.listed = new(section)
	}
	for in := (wire.Reader{Rest: r.buf}); len(in.Rest) > 0; {
		if err := t.readListing(&in, r.listed); err != nil {
			return err
		}
		if stop, err := visit(r.listed); stop || err != nil {
			return err
		}
	}
	return nil
}

// readChapter gives the sections of a chapter on disk.
func (r *reader) readChapter(ch *chapter) (sections []*section, _ error) {
	err := r.eachListed(ch, func(c *section) (bool, error) {
		sections = append(sections, &section{
			table: c.table, lines: c.lines, span: c.span, keys: c.keys, offset: c.offset, pagesSize: c.pagesSize, directorySize: c.directorySize,
			listingSum: disk.Sum(c.appendListing(nil)),
		})
		return false, nil
	})
	return sections, err
}

// opened gives c, or the sections that it covers.
func (r *reader) opened(c *section) ([]*section, error) {
	if c.chapter == nil {
		return []*section{c}, nil
	}
	return r.readChapter(c.chapter)
}

// indexed gives what stands for the table's keys in an index.
func (t *table) indexed() (all []*section) {
	for _, ch := range t.chapters {
		if ch.sections == nil {
			all = append(all, &ch.cover)
		}
		all = append(all, ch.sections...)
	}
	return all
}

// summarize describes the chapters for a manifest, so that Open need not read the table. It is sealed, since it stays in memory for good.
func (t *table) summarize() string {
	data := wire.Uint(nil, t.depth)
	for _, ch := range t.chapters {
		for _, v := range [...]int{ch.count, ch.cover.keys, ch.cover.pagesSize} {
			data = wire.Uint(data, v)
		}
		data = appendKey(appendKey(wire.Uint(data, ch.sum), &ch.cover.first), &ch.cover.last)
	}
	return string(disk.Seal(data, 0))
}

// readSummary gives the table its chapters, all on disk.
func (t *table) readSummary() error {
	data, err := disk.Unseal("the summary of "+t.path, []byte(t.summary))
	if err != nil {
		return err
	}
	in := &wire.Reader{Rest: data}
	t.placed, t.depth = true, int(in.Below(uint64(t.contentsSize)))
	for offset := 1; in.Err() == nil && (t.count == 0 || len(in.Rest) > 0); {
		ch := t.newChapter()
		c := &ch.cover
		ch.count, c.keys = int(in.Below(maxChapterSections+1)), int(in.Below(maxChapterSections*maxSectionKeys+1))
		c.offset, c.pagesSize, ch.sum = int64(offset), int(in.Below(uint64(max(t.contentsSize-offset, 0)))), uint32(in.Below(1<<32))
		if c.first, c.last = readKey(in), readKey(in); ch.count == 0 || c.keys == 0 || c.last.less(&c.first) {
			in.Fail()
		}
		c.listingSum = disk.Sum(c.appendListing(nil))
		t.widen(&c.span, t.count == 0)
		t.count, t.keys, offset = t.count+ch.count, t.keys+c.keys, offset+c.pagesSize
	}
	if in.Err() != nil {
		return disk.Corruptf("the manifest of keys has an impossible summary of %s", t.path)
	}
	t.family, t.chapters = t.first.family(), slices.Clip(t.chapters)
	return nil
}
