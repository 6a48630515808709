package index

import (
	"encoding/binary"
	"math"
	"math/bits"
	"sort"
	"sync"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/streamstore/record"
)

// MaxSources is the most sources that one table covers.
const MaxSources = 64

// Source gives the next part of a set, and an empty one at its end. A part
// need only stay valid until the next call.
type Source func() (Set, error)

// Source gives the whole set as one part.
func (s Set) Source() Source {
	return func() (part Set, _ error) {
		part, s = s, nil
		return part, nil
	}
}

// window is how many consecutive accounts are merged at a time, in an array that fits the second-level cache.
// Among millions of accounts, a smaller one would take less than one account from each source.
const window = 1 << 15

// masksOfWindow is all zeros between uses.
var masksOfWindow = sync.Pool{New: func() any { return new([window]uint64) }}

// Write adds the table of the sources to a batch, and gives the span that
// Table needs.
func Write(b *record.Batch, sources []Source) (record.Span, error) {
	table, _, err := NewMerger(b, sources).Merge(math.MaxInt)
	return table, err
}

// Merger is Write in parts, for a table that is too large to wait for.
type Merger struct {
	w       tableWriter
	sources []Source
	parts   []Set
	base    uint64 // the first account of the next window
}

// NewMerger begins a table at the batch's end. Nothing else may be added to the batch until the table is done.
func NewMerger(b *record.Batch, sources []Source) *Merger {
	return &Merger{w: tableWriter{batch: b, start: b.End()}, sources: sources, parts: make([]Set, len(sources))}
}

// Merge adds about so many more accounts. After an error the table can't be finished.
func (m *Merger) Merge(accounts int) (table record.Span, done bool, _ error) {
	masks := masksOfWindow.Get().(*[window]uint64)
	var used [window / 64]uint64
	for m.base != math.MaxUint64 && accounts > 0 {
		base, next := m.base, uint64(math.MaxUint64)
		for i, part := range m.parts {
			for {
				n := 0
				for ; n < len(part) && uint64(part[n]) < base+window; n++ {
					slot := part[n] % window
					masks[slot] |= 1 << (i & 63)
					used[slot/64] |= 1 << (slot % 64)
				}
				if part = part[n:]; len(part) > 0 {
					next = min(next, uint64(part[0])&^(window-1))
					break
				}
				var err error
				if part, err = m.sources[i](); err != nil {
					return table, false, err
				} else if len(part) == 0 {
					break
				}
			}
			m.parts[i] = part
		}
		for i := range used {
			for accounts -= bits.OnesCount64(used[i]); used[i] != 0; used[i] &= used[i] - 1 {
				slot := i*64 + bits.TrailingZeros64(used[i])
				m.w.add(entry.Account(base)+entry.Account(slot), masks[slot])
				masks[slot] = 0
			}
		}
		m.base = next
	}
	if masksOfWindow.Put(masks); m.base != math.MaxUint64 {
		return table, false, nil
	}
	m.w.endPage()
	return m.w.batch.Add(m.w.fences), true, nil
}

// A fence is a page's first account, and the page's end from the table's start.
const fenceSize = 8

type tableWriter struct {
	batch  *record.Batch
	start  int64
	page   pageWriter
	fences []byte
}

func (w *tableWriter) add(a entry.Account, mask uint64) {
	if w.page.add(a, mask); w.page.rows == pageRows {
		w.endPage()
	}
}

func (w *tableWriter) endPage() {
	if w.page.rows > 0 {
		w.fences = binary.LittleEndian.AppendUint32(w.fences, uint32(w.page.first))
		end := w.batch.Add(w.page.finish()).End()
		w.fences = binary.LittleEndian.AppendUint32(w.fences, uint32(end-w.start))
	}
}

// Table is a table on disk.
type Table struct {
	File *record.File
	Span record.Span
}

type fences []byte

func (f fences) pages() int { return len(f) / fenceSize }

func (f fences) first(i int) entry.Account {
	return entry.Account(binary.LittleEndian.Uint32(f[i*fenceSize:]))
}

func (f fences) end(i int) int64 {
	if i < 0 {
		return 0
	}
	return int64(binary.LittleEndian.Uint32(f[i*fenceSize+4:]))
}

// page reads page i into buf, which may be what holds the fences.
func (t Table) page(f fences, i int, buf *[]byte) (pageReader, error) {
	first, start := f.first(i), t.Span.Offset-f.end(f.pages()-1)
	data, err := t.File.Read(record.Span{Offset: start + f.end(i-1), Size: f.end(i) - f.end(i-1)}, buf)
	return newPageReader(first, data), err
}

func (t Table) check(p *pageReader) error {
	if p.overran() {
		return disk.Corruptf("%s has a malformed index before %d", t.File.Name(), t.Span.Offset)
	}
	return nil
}

// Lookup gives the mask of the sources that have the account. It uses buf as
// scratch space.
func (t Table) Lookup(a entry.Account, buf *[]byte) (uint64, error) {
	data, err := t.File.Read(t.Span, buf)
	if err != nil {
		return 0, err
	}
	f := fences(data)
	i := sort.Search(f.pages(), func(i int) bool { return f.first(i) > a }) - 1
	if i < 0 {
		return 0, nil
	}
	p, err := t.page(f, i, buf)
	if err != nil {
		return 0, err
	}
	for p.next() && p.account <= a {
		if p.account == a {
			return p.mask(), t.check(&p)
		}
	}
	return 0, t.check(&p)
}

// Source gives the table's accounts, a page at a time.
func (t Table) Source() (Source, error) {
	data, err := t.File.Read(t.Span, new([]byte))
	if err != nil {
		return nil, err
	}
	var buf []byte
	var part Set
	f, i := fences(data), 0
	return func() (Set, error) {
		if i == f.pages() {
			return nil, nil
		}
		p, err := t.page(f, i, &buf)
		if err != nil {
			return nil, err
		}
		i++
		for part = part[:0]; p.next(); {
			part = append(part, p.account)
		}
		return part, t.check(&p)
	}, nil
}
