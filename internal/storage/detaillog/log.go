package detaillog

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/storage/pagelog"
)

// Log is the log. The zero value is empty, and must be opened before it is read or maintained. The same calls
// of Add and Commit give the same pages on every replica. One loop at a time may change it, and any may read it.
type Log struct {
	mu sync.Mutex
	// sources is in the order of their first records.
	sources  []*shelved
	bySource map[Source]*shelved
	// pages counts the full pages, and sum stands for them. The last of them may still be unwritten.
	pages     int64
	sum       uint64
	unwritten [][]byte

	files   folder
	scratch []byte
}

// find gives a source's shelves, and adds the source if it is new. It needs the lock.
func (l *Log) find(source Source) *shelved {
	s := l.bySource[source]
	if s == nil {
		if l.bySource == nil {
			l.bySource = map[Source]*shelved{}
		}
		s = &shelved{Source: source}
		l.sources, l.bySource[source] = append(l.sources, s), s
	}
	return s
}

// Add appends a record of a source whose keys rise. No Batch may have records of that source. Add never waits for the disk.
func (l *Log) Add(source Source, r *Record) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	s := l.find(source)
	if s.shelves == nil {
		s.shelves = []shelf{{tail: new(tail)}}
	} else if last := s.shelves[0].tail.last; r.Key <= last {
		return fmt.Errorf("details with the serial %d follow those with %d", r.Key, last)
	}
	if full := s.shelves[0].tail.add(r); full.body != nil {
		l.place(source, &s.shelves[0], full)
	}
	return nil
}

// place appends a page of records, and the pages of pointers that it fills. It needs the lock.
func (l *Log) place(source Source, s *shelf, full leaf) {
	for level, body, under := 0, full.body, full.bounds; ; level++ {
		page := binary.LittleEndian.AppendUint64(make([]byte, 0, pagelog.Capacity), l.sum)
		page = append(source.append(append(page, byte(level))), body...)
		if level == len(s.levels) {
			s.levels = append(s.levels, nil)
		}
		s.levels[level] = append(s.levels[level], pointer{l.pages, under})
		l.pages, l.sum, l.unwritten = l.pages+1, xxh3.Hash(page), append(l.unwritten, page)
		if len(s.levels[level]) < fanOut {
			return
		}
		for _, p := range s.levels[level] {
			under = under.with(p.bounds)
		}
		body, s.levels[level] = appendPointers(nil, s.levels[level]), nil
	}
}

// Batch codes records away from the loop that changes the log, so that Commit has little to do. Its keys may come in any order.
// A log has at most one Batch at a time.
type Batch struct {
	log     *Log
	sources []*batched
}

type batched struct {
	Source
	tails []*tail
	// leaves is by tail, and so is changed, which says that the tail is the batch's own copy.
	leaves  [mostShelves][]leaf
	changed [mostShelves]bool
}

// Begin starts a batch.
func (l *Log) Begin() *Batch { return &Batch{log: l} }

// Add appends records whose keys rise.
func (b *Batch) Add(source Source, records []Record) {
	if len(records) == 0 {
		return
	}
	s := b.find(source)
	i := tailFor(s.tails, records[0].Key)
	if i == len(s.tails) {
		s.tails = append(s.tails, new(tail))
	} else if was := s.tails[i]; !s.changed[i] {
		s.tails[i] = &tail{Encoder: was.clone(), bounds: was.bounds}
	}
	s.changed[i] = true
	for j := range records {
		if full := s.tails[i].add(&records[j]); full.body != nil {
			s.leaves[i] = append(s.leaves[i], full)
		}
	}
}

func (b *Batch) find(source Source) *batched {
	if i := slices.IndexFunc(b.sources, func(s *batched) bool { return s.Source == source }); i >= 0 {
		return b.sources[i]
	}
	s := &batched{Source: source}
	b.sources = append(b.sources, s)
	b.log.mu.Lock()
	defer b.log.mu.Unlock()
	if held := b.log.bySource[source]; held != nil {
		for _, sh := range held.shelves {
			s.tails = append(s.tails, sh.tail)
		}
	}
	return s
}

// Commit appends a batch's records.
func (l *Log) Commit(b *Batch) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, from := range b.sources {
		s := l.find(from.Source)
		for i, t := range from.tails {
			if i == len(s.shelves) {
				s.shelves = append(s.shelves, shelf{})
			}
			s.shelves[i].tail = t
			for _, full := range from.leaves[i] {
				l.place(s.Source, &s.shelves[i], full)
			}
		}
	}
}

// Pages counts the full pages.
func (l *Log) Pages() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.pages
}

// Hash stands for all the records. It is 0 only if there are none.
func (l *Log) Hash() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.sources) == 0 {
		return 0
	}
	hash := l.sum
	for _, s := range l.sources {
		for _, sh := range s.shelves {
			if sh.tail.hash == 0 {
				l.scratch = sh.tail.AppendTo(s.append(l.scratch[:0]))
				sh.tail.hash = xxh3.Hash(l.scratch)
			}
			l.scratch = binary.LittleEndian.AppendUint64(l.scratch[:0], sh.tail.hash)
			hash = xxh3.HashSeed(l.scratch, hash)
		}
	}
	return max(hash, 1)
}

// AppendState appends all that is not in the full pages, for a snapshot. That must list the files that Sync gives.
func (l *Log) AppendState(dst []byte) []byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	dst = wire.Uint(wire.Uint(wire.Uint(dst, uint64(l.pages)), l.sum), len(l.sources))
	for _, s := range l.sources {
		dst = wire.Uint(s.append(dst), len(s.shelves))
		for _, sh := range s.freeze() {
			dst = wire.Uint(wire.Bytes(dst, sh.tail), len(sh.levels))
			for _, pointers := range sh.levels {
				dst = appendPointers(dst, pointers)
			}
		}
	}
	return dst
}

// ReadState reads what AppendState wrote into an empty log, which is not open yet.
func (l *Log) ReadState(r *wire.Reader) {
	l.pages, l.sum = int64(r.Below(1<<50)), r.Uint()
	var d Decoder
	for range r.Count() {
		s := l.find(readSource(r))
		for range r.Below(mostShelves + 1) {
			sh := shelf{tail: new(tail)}
			records, err := d.Decode(nil, r.Bytes())
			for i := range records {
				sh.tail.add(&records[i])
			}
			if err != nil || sh.tail.Len() != len(records) {
				r.Fail()
			}
			for range r.Below(mostLevels) {
				sh.levels = append(sh.levels, readPointers(r, l.pages))
			}
			s.shelves = append(s.shelves, sh)
		}
	}
}
