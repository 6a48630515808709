package detaillog

import (
	"errors"
	"maps"
	"slices"
	"unsafe"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/storage/pagelog"
)

// cachedBytes holds about 64 ordinary pages once they are decoded. One page of long texts that nearly repeat can take more.
const cachedBytes = 2 << 20

// Reader reads a log for one goroutine, beside its changes. It sees at least what the log had when the Reader was made.
type Reader struct {
	log     *Log
	sources map[Source][]readShelf
	cache   pageCache
	decoder Decoder
	file    pagelog.Reader
}

// readShelf is a shelf at one time.
type readShelf struct {
	levels [][]pointer
	tail   []byte
	bounds
	records []Record // the tail's, once they are needed
}

// Page is a full page. One of the index has no records.
type Page struct {
	Source
	Records []Record
	// Sum stands for this page and all before it.
	Sum      uint64
	level    int
	pointers []pointer
}

// Reader makes a reader, which must be closed.
func (l *Log) Reader() *Reader { return &Reader{log: l} }

// Close ends the reader.
func (r *Reader) Close() { r.file.Close() }

func (r *Reader) shelves(source Source) []readShelf {
	if shelves, known := r.sources[source]; known {
		return shelves
	}
	b := r.log.lock()
	defer r.log.mu.Unlock()
	return r.noteShelves(b, source)
}

func (r *Reader) noteShelves(b *book, source Source) (shelves []readShelf) {
	if s := b.bySource[source]; s != nil {
		for _, sh := range s.shelves {
			shelves = append(shelves, readShelf{levels: slices.Clone(sh.levels), tail: sh.tail.AppendTo(nil), bounds: sh.bounds})
		}
	}
	if r.sources == nil {
		r.sources = map[Source][]readShelf{}
	}
	r.sources[source] = shelves
	return shelves
}

// Find gives a source's record with a key. Its texts may keep those of its whole page in memory.
func (r *Reader) Find(source Source, key uint64) (record Record, found bool, _ error) {
	err := r.Range(source, key, key, func(match *Record) bool {
		record, found = *match, true
		return false
	})
	return record, found, err
}

// FindOwn is Find for a record of the outpost's own stream. It codes nothing, so the loop that adds may call it.
func (l *Log) FindOwn(source Source, key uint64) (Record, bool, error) {
	r := l.Reader()
	defer r.Close()
	b := l.lockAsIs()
	record, queued := l.queue.findOwn(source, key)
	if !queued {
		r.noteShelves(b, source)
	}
	if l.mu.Unlock(); queued {
		return record, true, nil
	}
	return r.Find(source, key)
}

// Range visits a source's records from one key to another, until visit gives false. They come in order if the source's keys rise.
func (r *Reader) Range(source Source, low, high uint64, visit func(*Record) bool) error {
	wanted := bounds{low, high}
	return r.walk(source, wanted, func(l leaf) (bool, error) {
		records, err := r.recordsOf(source, l)
		return err == nil && visitWithin(records, wanted, visit), err
	})
}

// leaf is a page of records, or if tailOf is set, that shelf's tail.
type leaf struct {
	pointer
	tailOf *readShelf
}

// walk visits the leaves that may have some keys of a source, until visit gives false, as it must with an error.
func (r *Reader) walk(source Source, wanted bounds, visit func(leaf) (bool, error)) (err error) {
	shelves, more := r.shelves(source), true
	for i := 0; i < len(shelves) && more; i++ {
		s := &shelves[i]
		for level := len(s.levels) - 1; level >= 0 && more; level-- {
			more, err = r.descend(source, level, s.levels[level], wanted, visit)
		}
		if more && s.meets(wanted) {
			more, err = visit(leaf{pointer{bounds: s.bounds}, s})
		}
	}
	return err
}

// descend is walk under some pointers to pages of a level.
func (r *Reader) descend(source Source, level int, pointers []pointer, wanted bounds, visit func(leaf) (bool, error)) (more bool, err error) {
	for _, p := range pointers {
		if !p.meets(wanted) {
			continue
		}
		var page *Page
		if level == 0 {
			more, err = visit(leaf{pointer: p})
		} else if page, err = r.pageOf(source, level, p.page); err == nil {
			more, err = r.descend(source, level-1, page.pointers, wanted, visit)
		}
		if !more || err != nil {
			return false, err
		}
	}
	return true, nil
}

// pageOf reads a page that must be of a source and a level.
func (r *Reader) pageOf(source Source, level int, number int64) (*Page, error) {
	page, err := r.Page(number)
	if err == nil && (page.Source != source || page.level != level) {
		return nil, r.misplaced(number)
	}
	return page, err
}

func (r *Reader) misplaced(number int64) error {
	return disk.CorruptFile(r.log.files.Path(number), "has a page of other details in the place of page %d", number)
}

func (r *Reader) recordsOf(source Source, l leaf) (_ []Record, err error) {
	if s := l.tailOf; s != nil {
		if s.records == nil {
			s.records, err = r.decoder.Decode(nil, s.tail)
		}
		return s.records, err
	}
	page, err := r.pageOf(source, 0, l.page)
	if err != nil {
		return nil, err
	}
	return page.Records, nil
}

// codingOf is recordsOf, left as they are coded.
func (r *Reader) codingOf(source Source, l leaf) ([]byte, error) {
	if l.tailOf != nil {
		return l.tailOf.tail, nil
	}
	data, err := r.read(l.page)
	if err != nil {
		return nil, err
	}
	in := wire.Reader{Rest: data}
	if level, of := readHead(&in); in.Err() != nil || level != 0 || of != source {
		return nil, r.misplaced(l.page)
	}
	return in.Rest, nil
}

func readHead(in *wire.Reader) (level int, _ Source) {
	in.Fixed(sumBytes)
	return int(in.Byte()), readSource(in)
}

// FirstFile names the first file that Range can read for the keys from low on, if it can read any. The source's keys must rise.
// A page of the index follows those that it points to, so it too lies in that file or a later one.
func (r *Reader) FirstFile(source Source, low uint64) (name string, found bool, _ error) {
	for _, s := range r.shelves(source) {
		for level, pointers := range slices.Backward(s.levels) {
			for ; ; level-- {
				i := slices.IndexFunc(pointers, func(p pointer) bool { return p.high >= low })
				if i < 0 {
					break
				} else if level == 0 {
					return r.log.files.Name(pointers[i].page), true, nil
				}
				page, err := r.Page(pointers[i].page)
				if err != nil {
					return "", false, err
				}
				pointers = page.pointers
			}
		}
	}
	return "", false, nil
}

func visitWithin(records []Record, wanted bounds, visit func(*Record) bool) (more bool) {
	for i := range records {
		if key := records[i].Key; wanted.low <= key && key <= wanted.high && !visit(&records[i]) {
			return false
		}
	}
	return true
}

// Page reads one of the full pages.
func (r *Reader) Page(number int64) (*Page, error) {
	if page := r.cache.pages[number]; page != nil {
		return page, nil
	}
	data, err := r.read(number)
	if err != nil {
		return nil, err
	}
	in := wire.Reader{Rest: data}
	page := &Page{Sum: xxh3.Hash(data)}
	if page.level, page.Source = readHead(&in); page.level > 0 {
		page.pointers = readPointers(&in, number)
	} else if page.Records, err = r.decoder.Decode(nil, in.Rest); err != nil {
		in.Fail()
	}
	if in.Err() != nil {
		return nil, disk.CorruptFile(r.log.files.Path(number), "has details that can't be read in page %d", number)
	}
	size := len(data)
	if page.level == 0 {
		size = cap(page.Records)*int(unsafe.Sizeof(Record{})) + len(r.decoder.texts)
	}
	r.cache.put(number, page, size)
	return page, nil
}

// pageCache has a Reader's decoded pages. It keeps each source's latest beyond cachedBytes, so that a read which
// goes through several sources in step decodes each page once.
type pageCache struct {
	pages  map[int64]*Page
	latest map[Source]int64
	// added is the size of the pages that have come since it last made room.
	added int
}

func (c *pageCache) put(number int64, page *Page, size int) {
	if c.pages == nil {
		c.pages, c.latest = map[int64]*Page{}, map[Source]int64{}
	}
	if c.pages[number] = page; page.level == 0 {
		c.latest[page.Source] = number
	}
	if c.added += size; c.added > cachedBytes {
		maps.DeleteFunc(c.pages, func(n int64, p *Page) bool { return c.latest[p.Source] != n })
		c.added = 0
	}
}

func (r *Reader) read(number int64) (data []byte, err error) {
	l := r.log
	pages := l.written.Load()
	if number >= pages {
		b := l.lockAsIs()
		written := b.pages - int64(len(b.unwritten))
		if pages = b.pages; written <= number && number < pages {
			data = b.unwritten[number-written]
		}
		l.mu.Unlock()
	}
	if number < 0 || number >= pages {
		return nil, errors.New("the log of details has no such page")
	} else if data != nil {
		return data, nil
	}
	return r.file.Get(&l.files, number)
}

// Tails gives the records that are in no full page, as pages, and the count of the full pages at the same time.
func (r *Reader) Tails() (tails []Page, pages int64, err error) {
	var bodies [][]byte
	b := r.log.lock()
	for _, s := range b.sources {
		for _, sh := range s.shelves {
			tails, bodies = append(tails, Page{Source: s.Source}), append(bodies, sh.tail.AppendTo(nil))
		}
	}
	pages = b.pages
	r.log.mu.Unlock()
	for i := 0; i < len(tails) && err == nil; i++ {
		tails[i].Records, err = r.decoder.Decode(nil, bodies[i])
	}
	return tails, pages, err
}
