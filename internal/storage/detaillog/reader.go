package detaillog

import (
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/storage/pagelog"
)

// cachedPages lets a read that goes through many sources in step decode each page once.
const cachedPages = 64

// Reader reads a log for one goroutine, beside its changes. It sees at least what the log had when the Reader was made.
type Reader struct {
	log     *Log
	sources map[Source][]readShelf
	cache   map[int64]*Page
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
func (r *Reader) Range(source Source, low, high uint64, visit func(*Record) bool) (err error) {
	wanted, shelves, more := bounds{low, high}, r.shelves(source), true
	for i := 0; i < len(shelves) && more && err == nil; i++ {
		s := &shelves[i]
		for level := len(s.levels) - 1; level >= 0 && more && err == nil; level-- {
			more, err = r.descend(source, level, s.levels[level], wanted, visit)
		}
		if more && err == nil && s.meets(wanted) {
			if s.records == nil {
				s.records, err = r.decoder.Decode(nil, s.tail)
			}
			more = visitWithin(s.records, wanted, visit)
		}
	}
	return err
}

// descend is Range under some pointers to pages of a level.
func (r *Reader) descend(source Source, level int, pointers []pointer, wanted bounds, visit func(*Record) bool) (more bool, _ error) {
	for _, p := range pointers {
		if !p.meets(wanted) {
			continue
		}
		page, err := r.Page(p.page)
		if err != nil {
			return false, err
		}
		if page.Source != source || page.level != level {
			return false, disk.CorruptFile(r.log.files.Path(p.page), "has a page of other details in the place of page %d", p.page)
		}
		if level == 0 {
			more = visitWithin(page.Records, wanted, visit)
		} else {
			more, err = r.descend(source, level-1, page.pointers, wanted, visit)
		}
		if !more {
			return false, err
		}
	}
	return true, nil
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
	if page := r.cache[number]; page != nil {
		return page, nil
	}
	data, err := r.read(number)
	if err != nil {
		return nil, err
	}
	in := wire.Reader{Rest: data}
	in.Fixed(sumBytes)
	page := &Page{Sum: xxh3.Hash(data), level: int(in.Byte()), Source: readSource(&in)}
	if page.level > 0 {
		page.pointers = readPointers(&in, number)
	} else if page.Records, err = r.decoder.Decode(nil, in.Rest); err != nil {
		in.Fail()
	}
	if in.Err() != nil {
		return nil, disk.CorruptFile(r.log.files.Path(number), "has details that can't be read in page %d", number)
	}
	if len(r.cache) == cachedPages || r.cache == nil {
		r.cache = map[int64]*Page{}
	}
	r.cache[number] = page
	return page, nil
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
