package calendar

import (
	"slices"
	"sync/atomic"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/storage/streamstore/record"
)

// pageRecords trades the memory of a run's pages, a tenth of a byte for each record, against the cost of a look-up, which decodes one.
const pageRecords = 1024

// run is records in order, in a file or in memory. It is never changed.
type run struct {
	pages []page
	count int
	// file is nil in memory. Its last record, at index, describes the pages.
	file  *record.File
	index record.Span
	// upTo, unless it is nil, has the highest stamp of each stream that Cut has left.
	upTo []entry.Stamp
}

// page describes some consecutive records of one list.
type page struct {
	first, last Place
	newest      entry.Stamp
	span        record.Span
	data        []byte // in memory
	list        List
	// lull is nil unless all its records have one At. It holds nil until a page from a file has been read.
	lull *atomic.Pointer[lull]
}

func (p *page) remember(l *lull) {
	if p.first.At == p.last.At {
		p.lull = new(atomic.Pointer[lull])
		p.lull.Store(l)
	}
}

func (r *run) read(p *page, q *Query, dst []Record, buf *[]byte) (_ []Record, err error) {
	data := p.data
	if r.file != nil {
		if data, err = r.file.Read(p.span, buf); err != nil {
			return nil, err
		}
	} else if data, err = disk.Unseal("a page of the calendar in memory", data); err != nil {
		return nil, err
	}
	if dst, err = readRecords(dst, p.list, data, q); err != nil {
		return nil, disk.Corruptf("a page of the calendar: %v", err)
	}
	if q.remembers(p) { // before the cut, since an older View shares the page
		p.lull.Store(lullAround(q.DueAfter, dst))
	}
	if r.upTo != nil {
		dst = slices.DeleteFunc(dst, func(x Record) bool { return isCut(&x, r.upTo) })
	}
	return dst, nil
}

func isCut(r *Record, upTo []entry.Stamp) bool {
	return int(r.Stream) < len(upTo) && r.Stamp > upTo[r.Stream]
}

// builder makes a run of the records that it is given in order.
type builder struct {
	run
	batch   *record.Batch // nil in memory
	pending []Record
	scratch []byte
}

func (b *builder) add(r *Record) (err error) {
	if n := len(b.pending); n == pageRecords || n > 0 && b.pending[0].List != r.List {
		err = b.endPage()
	}
	b.pending, b.count = append(b.pending, *r), b.count+1
	return err
}

func (b *builder) endPage() error {
	if len(b.pending) == 0 {
		return nil
	}
	p := page{list: b.pending[0].List, first: b.pending[0].Place, last: b.pending[len(b.pending)-1].Place}
	for i := range b.pending {
		p.newest = max(p.newest, b.pending[i].Stamp)
	}
	p.remember(lullAround(End, b.pending))
	b.scratch, b.pending = appendRecords(b.scratch[:0], b.pending), b.pending[:0]
	if b.batch == nil {
		p.data = slices.Clone(disk.Seal(b.scratch, 0))
		b.pages = append(b.pages, p)
		return nil
	}
	p.span = b.batch.Add(b.scratch)
	b.pages = append(b.pages, p)
	return b.batch.Write()
}

func (b *builder) finish() (*run, error) {
	err := b.endPage()
	if err == nil && b.batch != nil {
		b.index = b.batch.Add(appendPages(nil, b.pages))
		err = b.batch.Write()
	}
	return new(b.run), err
}

// sortedRun sorts records, and makes a run of them in memory.
func sortedRun(records []Record) *run {
	slices.SortFunc(records, compare)
	var b builder
	for i := range records {
		_ = b.add(&records[i]) // only a file can fail
	}
	r, _ := b.finish()
	return r
}

func appendPages(dst []byte, pages []page) []byte {
	dst = wire.Uint(dst, len(pages))
	for _, p := range pages {
		dst = wire.Int(wire.Int(append(dst, byte(p.list)), p.first.At), p.first.Stamp)
		dst = wire.Int(wire.Int(wire.Int(dst, p.last.At-p.first.At), p.last.Stamp-p.first.Stamp), p.newest-p.first.Stamp)
		dst = wire.Bytes(wire.Int(dst, p.span.Size), p.data)
	}
	return dst
}

func readPages(in *wire.Reader) []page {
	pages, offset := make([]page, in.Count()), int64(record.Start)
	for i := range pages {
		p := &pages[i]
		p.list = List(in.Byte())
		p.first = Place{in.Int(), entry.Stamp(in.Int())}
		p.last = Place{p.first.At + in.Int(), p.first.Stamp + entry.Stamp(in.Int())}
		p.newest = p.first.Stamp + entry.Stamp(in.Int())
		p.span = record.Span{Offset: offset, Size: in.Int()}
		if data := in.Bytes(); len(data) > 0 {
			p.data = slices.Clone(data)
		}
		p.remember(nil)
		offset = p.span.End()
	}
	return pages
}
