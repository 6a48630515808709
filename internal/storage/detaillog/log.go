package detaillog

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/storage/pagelog"
)

// mostQueued is the records from which the loop that adds them should wait. They take 12 MB, and a reader
// needs 50 ms to code them. A step's parcels, of 1 MiB, must lie well below it.
const mostQueued = 1 << 17

// Log is the log. The zero value is empty, and must be opened before it is read or maintained.
//
// One loop adds to it, and only queues the records. Maintain codes and writes them, and a Reader codes any
// that are left. That keeps their order, so the same calls give the same pages on every replica.
type Log struct {
	// hash stands for all that has been added, and last is by destination: the latest key that Add has had. They belong to the loop that adds.
	hash   uint64
	last   [entry.MaxOutposts]uint64
	latest uint64 // the highest of last
	// staged has what Add has been given since the last Flush, or is nil. It belongs to that loop too.
	staged *[]sourced

	// maintained counts the queue's records that Maintain has dealt with.
	maintained atomic.Int64
	// written counts the pages that are in files.
	written atomic.Int64

	queue queue

	// mu guards book and coded, which counts the records that have left the queue. Changes leave it only under mu.
	// Whoever waits for mu holds turn, so that a coder can't take mu again and again.
	turn, mu sync.Mutex
	book     book
	coded    int64

	// maintaining is held by Maintain.
	maintaining sync.Mutex
	files       pagelog.Folder
}

type sourced struct {
	source Source
	Record
}

var stages = sync.Pool{New: func() any { return new([]sourced) }}

// enqueue queues a change, after all that has been added.
func (l *Log) enqueue(c change) {
	l.Flush()
	l.queue.push(c)
}

// lockAsIs locks the book. It waits for one change to be coded, and not for the queue.
func (l *Log) lockAsIs() *book {
	l.turn.Lock()
	defer l.turn.Unlock()
	l.mu.Lock()
	return &l.book
}

// lock locks the book, with all that has been queued so far.
func (l *Log) lock() *book { return l.lockAfter(math.MaxInt) }

// lockAfter locks the book, once it has all that has been queued so far or some more records.
func (l *Log) lockAfter(records int) *book {
	end := l.queue.end()
	for {
		b := l.lockAsIs()
		c, found := l.queue.pop(end)
		if !found {
			return b
		}
		c.apply(b)
		l.coded += int64(c.records)
		if records -= c.records; records <= 0 {
			return b
		}
		l.mu.Unlock()
	}
}

// hashRecord extends a hash.
func hashRecord(hash uint64, source Source, r *Record) uint64 {
	const odd = 0x9e3779b97f4a7c15
	high, low := binary.LittleEndian.Uint64(r.UETR[:]), binary.LittleEndian.Uint64(r.UETR[8:])
	small := uint64(r.Check)<<16 | uint64(source.Stream)<<8 | uint64(source.To)
	for _, word := range [...]uint64{r.Key, small, uint64(source.Incarnation), high, low, xxh3.HashString(r.EndToEndID), xxh3.HashString(r.Remittance)} {
		hash = bits.RotateLeft64(hash^word, 29) * odd
	}
	return max(hash, 1)
}

// Add appends a record of the outpost's own stream, whose keys must rise over all its sources. The record's texts are kept for a moment.
// Readers see it after Flush. A lock for each record would stall the stores that a batch's rows overlap.
func (l *Log) Add(source Source, r *Record) error {
	if r.Key <= l.latest {
		return fmt.Errorf("details with the serial %d follow those with %d", r.Key, l.latest)
	}
	if l.last[source.To], l.latest = r.Key, r.Key; l.staged == nil {
		l.staged = stages.Get().(*[]sourced)
	}
	*l.staged = append(*l.staged, sourced{source, *r})
	return nil
}

// Flush queues the records that Add has been given.
func (l *Log) Flush() {
	staged := l.staged
	if staged == nil {
		return
	}
	l.staged = nil
	for i := range *staged {
		l.hash = hashRecord(l.hash, (*staged)[i].source, &(*staged)[i].Record)
	}
	for own := range slices.Chunk(*staged, changeRecords) {
		l.queue.push(change{records: len(own), own: own, apply: func(b *book) {
			for i := range own {
				b.add(b.find(own[i].source), 0, &own[i].Record)
			}
		}})
	}
	l.queue.push(change{apply: func(*book) {
		clear(*staged)
		*staged = (*staged)[:0]
		stages.Put(staged)
	}})
}

// Run is some records of another stream, whose keys rise. A source's runs may come in any order.
type Run struct {
	source  Source
	records []Record
	hash    uint64
}

// NewRun takes the records over. There must be some. Any loop may call it.
func NewRun(source Source, records []Record) Run {
	run := Run{source: source, records: records}
	for i := range records {
		run.hash = hashRecord(run.hash, source, &records[i])
	}
	return run
}

// AddRun appends a run.
func (l *Log) AddRun(run Run) {
	l.Flush()
	l.hash = hashRecord(l.hash, run.source, &Record{Key: run.hash})
	var s *shelved
	var shelf int
	for some := range slices.Chunk(run.records, changeRecords) {
		l.queue.push(change{records: len(some), apply: func(b *book) {
			if s == nil {
				s = b.find(run.source)
				shelf = s.shelfFor(some[0].Key)
			}
			for i := range some {
				b.add(s, shelf, &some[i])
			}
		}})
	}
}

// KeepLocal says that the apply loop may read the records that follow until some time, so their files are not cold before then.
func (l *Log) KeepLocal(now, until entry.Time) {
	l.enqueue(change{apply: func(b *book) { b.keepLocal(now, until, l.files.FilePages()) }})
}

// Hash stands for all the records. It is 0 only if there are none. Only the loop that adds may call it.
func (l *Log) Hash() uint64 {
	l.Flush()
	return l.hash
}

// Code codes the records that are queued, and leaves the pages to Maintain.
func (l *Log) Code() {
	l.lock()
	l.mu.Unlock()
}

// Bytes is the size of its files.
func (l *Log) Bytes() int64 { return l.written.Load() * pagelog.PageSize }

// Pages counts the full pages.
func (l *Log) Pages() int64 {
	b := l.lock()
	defer l.mu.Unlock()
	return b.pages
}

// Freeze captures all that is not in the full pages, for a snapshot. The result appends that, and runs beside later changes.
// The snapshot must list the files of a Checkpoint that was taken along with it.
func (l *Log) Freeze() func(dst []byte) []byte {
	state := wire.Uint(nil, l.Hash())
	for _, key := range l.last {
		state = wire.Uint(state, key)
	}
	l.enqueue(change{apply: func(b *book) { state = b.append(state) }})
	return func(dst []byte) []byte {
		l.Code()
		return append(dst, state...)
	}
}

// Load reads what Freeze wrote into an empty log, which is not open yet.
func (l *Log) Load(r *wire.Reader) {
	l.hash = r.Uint()
	for to := range l.last {
		l.last[to] = r.Uint()
	}
	l.latest = slices.Max(l.last[:])
	l.book.read(r)
	l.written.Store(l.book.pages)
}
