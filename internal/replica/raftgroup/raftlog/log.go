// Package raftlog keeps a replica's Raft log and hard state in checksummed,
// recycled segment files. Each write is one record and one sync.
//
// Two loops share a Log. One calls Write, which waits for the disk. The other
// calls everything else, and passes each written record to Publish before the
// next Write begins. After a failed Write the log may only be closed.
//
// A log that has lost its last records looks like one whose last write was
// torn. The caller tells them apart, by remembering Seq somewhere else.
package raftlog

import (
	"cmp"
	"errors"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"slices"
	"sort"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/xdiag"
)

// DefaultSegmentBytes is the size of a segment in production.
const DefaultSegmentBytes = 8 << 20

const (
	// leastRetainedBytes is what an entry counts for at least when it is kept behind a snapshot. Its place in the index
	// takes 40 bytes of memory, so that is under a twelfth of the bound on bytes.
	leastRetainedBytes = 512
	// fewRetained entries take no memory to speak of.
	fewRetained = 10_000
	// cachedOverhead is about what a cached entry takes beyond its data.
	cachedOverhead = 160
	maxKeptBuffer  = 2 << 20
	// quietRate is the log's growth, in bytes a second, up to which the next segment is filled
	// with zeros. Filling makes syncs quicker but doubles the bytes written, which a busy disk
	// can't afford. journal/raft-log.md has the measurements.
	quietRate = 8 << 20
)

// Config is what a Log needs.
type Config struct {
	FS  vfs.FS
	Dir string
	// Rand draws the segments' salts, and Now is a monotonic clock.
	Rand rand.Source
	Now  func() time.Duration
	// Background prepares segments ahead of need.
	Background loop.Loop
	// Failed is called as soon as preparing a segment fails. A later Write returns the error too.
	Failed       func(error)
	SegmentBytes int64
	CacheBytes   int
}

// Log is an open log.
type Log struct {
	config Config
	files  *files

	// The published side.
	seq     uint64
	state   State
	base    Point
	baseEnd int64
	places  []place     // of the entries after base
	cache   []*pb.Entry // the last entries
	cached  int
	newest  *segment // holds the last record

	// The writing side.
	written uint64
	tail    *segment
	offset  int64
	began   time.Duration
	next    loop.Future[prepared]
	buf     []byte
}

type prepared struct {
	segment *segment
	err     error
}

// Write makes a record durable where Open will find it. It fails with disk.ErrMoved if the file that
// it synced is no longer there.
func (l *Log) Write(r *Record) error { return l.WriteBy(r, writeSynced) }

// WriteBy is Write for a caller that makes something else durable along with the record. write must write data and sync it.
func (l *Log) WriteBy(r *Record, write func(file vfs.File, data []byte, offset int64) error) error {
	if l.offset >= l.files.capacity(l.tail.number) {
		// The next segment may be made in a folder that has replaced ours.
		if err := l.tail.checkPlace(l.files.fs); err != nil {
			return err
		}
		l.prepareNext()
		next := l.next()
		if next.err != nil {
			return next.err
		}
		l.tail, l.offset, l.began, l.next = next.segment, segmentHeaderSize, l.config.Now(), nil
	}
	r.seq = l.written + 1
	buf := r.encode(l.buf[:0], l.tail, l.offset)
	if cap(buf) <= maxKeptBuffer {
		l.buf = buf
	}
	if err := write(l.tail.file, buf, l.offset); err != nil {
		return err
	}
	if err := l.tail.checkPlace(l.files.fs); err != nil {
		return err
	}
	l.tail.wrote(buf)
	l.written++
	l.offset += int64(len(buf))
	// The salt picks the moment, so that replicas that share a disk don't all prepare at once.
	if eighth := l.files.capacity(l.tail.number) / 8; l.offset >= eighth+int64(l.tail.salt%64)*eighth/16 {
		l.prepareNext()
	}
	return nil
}

// Append is Write and Publish, for a log that one thread has to itself.
func (l *Log) Append(r *Record) error {
	err := l.Write(r)
	if err == nil {
		l.Publish(r)
	}
	return err
}

func (l *Log) prepareNext() {
	if l.next != nil {
		return
	}
	number, salt := l.tail.number+1, l.config.Rand.Uint64()
	young := l.files.capacity(number) < l.files.maxSize
	fill := young || xdiag.On("fill") || float64(l.offset) <= quietRate*(l.config.Now()-l.began).Seconds()
	l.next = loop.Start(l.config.Background, func() prepared {
		s, err := l.files.prepare(number, salt, fill)
		if err != nil && l.config.Failed != nil && !errors.Is(err, os.ErrClosed) {
			l.config.Failed(err)
		}
		return prepared{s, err}
	}, nil)
}

// Publish makes the record that was just written readable.
func (l *Log) Publish(r *Record) {
	for replaced := l.Last().Index - r.Prev.Index; len(l.cache) > 0 && (replaced > 0 || r.reset); replaced-- {
		last := len(l.cache) - 1
		l.cached -= len(l.cache[last].Data) + cachedOverhead
		l.cache = l.cache[:last]
	}
	l.index(r, l.tail)
	for _, e := range r.Entries {
		l.cached += len(e.Data) + cachedOverhead
	}
	l.cache = append(l.cache, r.Entries...)
	l.trimCache()
}

func (l *Log) trimCache() {
	for l.cached > l.config.CacheBytes || len(l.cache) > len(l.places) {
		l.cached -= len(l.cache[0].Data) + cachedOverhead
		l.cache[0] = nil
		l.cache = l.cache[1:]
	}
}

func (l *Log) index(r *Record, s *segment) {
	// During recovery, a record may replace entries of segments that are gone.
	if r.reset || l.newest == nil || r.Prev.Index <= l.base.Index {
		l.base, l.places = r.Prev, nil
	}
	l.places = l.places[:r.Prev.Index-l.base.Index]
	end := l.end(r.Prev.Index)
	for _, p := range r.places {
		end += int64(p.size)
		p.end = end
		l.places = append(l.places, p)
	}
	l.seq, l.state, l.newest = r.seq, r.State, s
}

// Seq counts the records ever published. An older copy of a log has a lower count.
func (l *Log) Seq() uint64 { return l.seq }

// State is the hard state in the last record.
func (l *Log) State() State { return l.state }

// Base is the entry before the first that the log holds.
func (l *Log) Base() Point { return l.base }

// Last is the end of the log.
func (l *Log) Last() Point {
	if n := len(l.places); n > 0 {
		return Point{l.places[n-1].term, l.base.Index + uint64(n)}
	}
	return l.base
}

// Term gives the term of an entry from Base to Last.
func (l *Log) Term(index uint64) (uint64, bool) {
	switch {
	case index == l.base.Index:
		return l.base.Term, true
	case index < l.base.Index || index > l.Last().Index:
		return 0, false
	}
	return l.places[index-l.base.Index-1].term, true
}

// Has reports whether p is in the log or is its base.
func (l *Log) Has(p Point) bool {
	term, ok := l.Term(p.Index)
	return ok && term == p.Term
}

func (l *Log) end(index uint64) int64 {
	if index = min(index, l.Last().Index); index <= l.base.Index {
		return l.baseEnd
	}
	return l.places[index-l.base.Index-1].end
}

// Bytes is the size of the entries held in (after, upTo].
func (l *Log) Bytes(after, upTo uint64) int64 { return l.end(upTo) - l.end(after) }

// Entries reads [lo, hi), which the log must hold. It stops before maxBytes is
// passed, but gives at least one entry. The entries are read-only.
func (l *Log) Entries(lo, hi, maxBytes uint64) ([]*pb.Entry, error) {
	var entries []*pb.Entry
	firstCached := l.Last().Index + 1 - uint64(len(l.cache))
	for i := lo; i < hi && (i == lo || uint64(l.Bytes(lo-1, i)) <= maxBytes); i++ {
		if i >= firstCached {
			entries = append(entries, l.cache[i-firstCached])
			continue
		}
		e, err := l.places[i-l.base.Index-1].read(i)
		if err != nil {
			return nil, err
		}
		entries = append(entries, e)
	}
	return entries, nil
}

// Retain gives the index to compact to, given a snapshot up to covered. It keeps the entries after
// wanted, but no more than maxBytes of those that the snapshot covers.
func (l *Log) Retain(wanted, covered uint64, maxBytes int64) uint64 {
	held := int(covered - l.base.Index)
	return l.base.Index + uint64(sort.Search(held, func(i int) bool {
		index := l.base.Index + uint64(i)
		return index >= wanted && int64(held-i) <= max(maxBytes/leastRetainedBytes, fewRetained) && l.Bytes(index, covered) <= maxBytes
	}))
}

// Compact forgets the entries up to index, which a durable snapshot must cover.
// The function that it returns frees their files, and may run on any loop.
func (l *Log) Compact(index uint64) func() error {
	if index > l.base.Index {
		n := index - l.base.Index
		last := l.places[n-1]
		l.base, l.baseEnd = Point{last.term, index}, last.end
		l.places = slices.Clone(l.places[n:])
		l.trimCache()
	}
	keep := l.newest.number
	if len(l.places) > 0 {
		keep = l.places[0].segment.number
	}
	return func() error { return l.files.dropBelow(keep) }
}

// Files says what each segment must hold. Any loop may call it.
func (l *Log) Files() (all []disk.Written) {
	l.files.each(func(s *segment) {
		written := s.written.Load()
		all = append(all, disk.Written{Path: s.path, Size: int64(written >> 32), Sum: uint32(written), Table: crc32.IEEETable})
	})
	return all
}

// CheckPlace fails with disk.ErrMoved unless every segment is still where Open will look. Any loop may call it.
func (l *Log) CheckPlace() (err error) {
	l.files.each(func(s *segment) { err = cmp.Or(err, s.checkPlace(l.files.fs)) })
	return err
}

// Close closes the files. No Write may be running.
func (l *Log) Close() error { return l.files.close() }
