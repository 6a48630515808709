package detaillog

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/storage/pagelog"
)

// book is the log's records as they are coded: the count of its full pages, and each source's open ends.
type book struct {
	// sources is in the order of their first records.
	sources  []*shelved
	bySource map[Source]*shelved
	// pages counts the full pages, and sum stands for them. The last of them may still be unwritten.
	pages     int64
	sum       uint64
	unwritten [][]byte
	// local is in order of page.
	local []localPages
}

// localPages says that the pages from one on must stay local until some time.
type localPages struct {
	from  int64
	until entry.Time
}

// find gives a source's shelves, and adds the source if it is new.
func (b *book) find(source Source) *shelved {
	s := b.bySource[source]
	if s == nil {
		if b.bySource == nil {
			b.bySource = map[Source]*shelved{}
		}
		s = &shelved{Source: source}
		b.sources, b.bySource[source] = append(b.sources, s), s
	}
	return s
}

// add appends a record to one of a source's shelves, or to its next.
func (b *book) add(s *shelved, index int, r *Record) {
	if index == len(s.shelves) {
		s.shelves = append(s.shelves, new(shelf))
	}
	sh := s.shelves[index]
	if !sh.tail.Fits(r, bodyBytes) {
		b.seal(s.Source, sh)
	}
	sh.add(r)
}

// seal makes a shelf's tail a page, and appends the pages of pointers that this fills.
func (b *book) seal(source Source, s *shelf) {
	for level, under := 0, s.bounds; ; level++ {
		page := binary.LittleEndian.AppendUint64(make([]byte, 0, pagelog.Capacity), b.sum)
		if page = source.append(append(page, byte(level))); level == 0 {
			page = s.tail.AppendTo(page)
			s.tail.Reset()
		} else {
			page, s.levels[level-1] = appendPointers(page, s.levels[level-1]), nil
		}
		if level == len(s.levels) {
			s.levels = append(s.levels, nil)
		}
		s.levels[level] = append(s.levels[level], pointer{b.pages, under})
		b.pages, b.sum, b.unwritten = b.pages+1, xxh3.Hash(page), append(b.unwritten, page)
		if len(s.levels[level]) < fanOut {
			return
		}
		for _, p := range s.levels[level] {
			under = under.with(p.bounds)
		}
	}
}

// keepLocal needs at most one item for each file.
func (b *book) keepLocal(now, until entry.Time, filePages int64) {
	b.local = slices.DeleteFunc(b.local, func(l localPages) bool { return l.until <= now })
	if last := len(b.local) - 1; last >= 0 && (b.local[last].from/filePages == b.pages/filePages || until <= b.local[last].until) {
		b.local[last].until = max(b.local[last].until, until)
	} else {
		b.local = append(b.local, localPages{b.pages, until})
	}
}

// coldPages counts the first pages that need not be local.
func (b *book) coldPages(now entry.Time) int64 {
	for _, l := range b.local {
		if l.until > now {
			return l.from
		}
	}
	return b.pages
}

func (b *book) append(dst []byte) []byte {
	dst = wire.Uint(wire.Uint(wire.Int(dst, b.pages), b.sum), len(b.local))
	for _, l := range b.local {
		dst = wire.Int(wire.Int(dst, l.from), l.until)
	}
	dst = wire.Uint(dst, len(b.sources))
	for _, s := range b.sources {
		dst = wire.Uint(s.append(dst), len(s.shelves))
		for _, sh := range s.shelves {
			dst = wire.Uint(wire.Bytes(dst, sh.tail.AppendTo(nil)), len(sh.levels))
			for _, pointers := range sh.levels {
				dst = appendPointers(dst, pointers)
			}
		}
	}
	return dst
}

func (b *book) read(r *wire.Reader) {
	if b.pages, b.sum = r.Int(), r.Uint(); b.pages < 0 {
		r.Fail()
	}
	for range r.Count() {
		b.local = append(b.local, localPages{r.Int(), entry.Time(r.Int())})
	}
	var d Decoder
	for range r.Count() {
		s := b.find(readSource(r))
		for range r.Below(mostShelves + 1) {
			sh := new(shelf)
			records, err := d.Decode(nil, r.Bytes())
			if err != nil {
				r.Fail()
			}
			for i := range records {
				sh.add(&records[i])
			}
			for range r.Below(mostLevels) {
				sh.levels = append(sh.levels, readPointers(r, b.pages))
			}
			s.shelves = append(s.shelves, sh)
		}
	}
}
