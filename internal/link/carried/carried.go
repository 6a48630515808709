// Package carried stores the parcels that a relay holds for other outposts, until their destinations have them (R26).
//
// A parcel's home keeps it for ever, and sends it again if a relay stops reporting it. So nothing here is synced or
// replicated, and any file may be lost or damaged. Each file has parcels for one destination, and goes with the last of them.
//
// Parcel and Held are safe for concurrent use. All else belongs to one goroutine.
package carried

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sort"
	"strconv"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/parcel"
	"meridian.example/meridian/internal/base/spans"
	"meridian.example/meridian/internal/base/wire"
)

const (
	// A file takes parcels until it has fileBytes or is fileAge old. So a delivered parcel soon leaves the disk, and two weeks make few files.
	fileBytes, fileAge = 4 << 20, time.Hour
	// leastWeight is what a smaller parcel counts as, so that a limit in bytes also bounds the index in memory, at 1/64 of itself.
	leastWeight = 4 << 10
	// A record is a length, a parcel and a checksum.
	lengthBytes = 4
	suffix      = ".v1"
)

// ErrGone means that a parcel has been dropped, or can't be read.
var ErrGone = errors.New("the parcel is no longer carried")

// Store is a folder of parcels.
type Store struct {
	fs     vfs.FS
	dir    string
	files  []*file // oldest first
	serial uint64  // of the newest file
	// open is the file that takes each destination's parcels, and weights is what all of those weigh.
	open    [entry.MaxOutposts]*file
	weights [entry.MaxOutposts]int64

	mu sync.Mutex
	// No slot of a route lies within another, so they are in order by both ends.
	slots map[parcel.Route][]slot
	held  map[parcel.Route]spans.Set
}

type file struct {
	path         string
	to           entry.Outpost
	size, weight int64
	slots        int
	begun        time.Duration
	unwritten    []byte
	damaged      bool // mu guards it
}

type slot struct {
	entry.Range
	incarnation  entry.Incarnation
	file         *file
	offset, size int32
}

// Open reads what an earlier process carried. The folder is made only when it is first needed.
func Open(fs vfs.FS, dir string) *Store {
	s := &Store{fs: fs, dir: dir, slots: map[parcel.Route][]slot{}, held: map[parcel.Route]spans.Set{}}
	names, _ := fs.List(dir) // a folder that can't be read carries nothing
	slices.Sort(names)
	for _, name := range names {
		f := &file{path: fs.PathJoin(dir, name)}
		s.files = append(s.files, f)
		if serial, err := strconv.ParseUint(name[:max(len(name)-len(suffix), 0)], 16, 63); err == nil && name == fileName(serial) {
			s.serial = serial
			s.scan(f)
		}
	}
	s.removeEmpty()
	return s
}

func fileName(serial uint64) string { return fmt.Sprintf("%016x%s", serial, suffix) }

// scan takes in a file's parcels, up to the first that is damaged.
func (s *Store) scan(f *file) {
	in, err := s.fs.Open(f.path)
	if err != nil {
		return
	}
	defer in.Close()
	data, _ := io.ReadAll(io.LimitReader(in, 2*fileBytes))
	for len(data) > lengthBytes {
		size := min(int(binary.LittleEndian.Uint32(data)), len(data))
		p, err := readRecord(data[:size])
		if err != nil || f.size > 0 && p.To != f.to {
			return
		}
		f.to, data = p.To, data[size:]
		s.place(f, p, size)
	}
}

func appendRecord(dst []byte, p parcel.Parcel) []byte {
	at := len(dst)
	dst = p.Append(append(dst, make([]byte, lengthBytes)...))
	binary.LittleEndian.PutUint32(dst[at:], uint32(len(dst)-at+disk.SumSize))
	return disk.Seal(dst, at)
}

func readRecord(record []byte) (parcel.Parcel, error) {
	content, err := disk.Unseal("carried parcel", record)
	if err != nil || len(content) < lengthBytes {
		return parcel.Parcel{}, ErrGone
	}
	r := &wire.Reader{Rest: content[lengthBytes:]}
	p := parcel.Read(r)
	return p, r.Close()
}

// place counts a record at a file's end, and gives it a slot if it has anything new.
func (s *Store) place(f *file, p parcel.Parcel, size int) {
	at, weight := f.size, int64(max(size, leastWeight))
	f.size, f.weight, s.weights[f.to] = at+int64(size), f.weight+weight, s.weights[f.to]+weight
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.held[p.Route].Covers(p.Range) {
		return
	}
	slots := s.slots[p.Route]
	from := sort.Search(len(slots), func(i int) bool { return slots[i].First >= p.First })
	to := from
	for ; to < len(slots) && slots[to].Last <= p.Last; to++ {
		slots[to].file.slots--
	}
	f.slots++
	s.slots[p.Route] = slices.Replace(slots, from, to, slot{p.Range, p.Incarnation, f, int32(at), int32(size)})
	s.held[p.Route] = s.held[p.Route].With(p.Range)
}

// Add stores some parcels. If a file can't be written, all that it had is dropped.
func (s *Store) Add(parcels []parcel.Parcel, now time.Duration) (err error) {
	type record struct {
		parcel.Parcel
		size int
	}
	var waiting []record
	var f *file
	flush := func() {
		if len(waiting) == 0 {
			return
		}
		if failed := s.write(f); failed != nil {
			err = failed
			s.dropFile(f)
		} else {
			for _, r := range waiting {
				s.place(f, r.Parcel, r.size)
			}
		}
		waiting, f.unwritten = waiting[:0], nil
	}
	for _, p := range parcels {
		if s.holds(p.Route).Covers(p.Range) {
			continue
		}
		if f == nil || f.to != p.To || f.size+int64(len(f.unwritten)) >= fileBytes {
			flush()
			f = s.fileFor(p.To, now)
		}
		before := len(f.unwritten)
		f.unwritten = appendRecord(f.unwritten, p)
		waiting = append(waiting, record{p, len(f.unwritten) - before})
	}
	flush()
	return err
}

func (s *Store) fileFor(to entry.Outpost, now time.Duration) *file {
	if f := s.open[to]; f == nil || f.size >= fileBytes || now-f.begun >= fileAge {
		s.serial++
		s.open[to] = &file{path: s.fs.PathJoin(s.dir, fileName(s.serial)), to: to, begun: now}
		s.files = append(s.files, s.open[to])
	}
	return s.open[to]
}

func (s *Store) write(f *file) error {
	if f.size == 0 {
		if err := s.fs.MkdirAll(s.dir, 0o700); err != nil {
			return err
		}
	}
	out, err := s.fs.OpenReadWrite(f.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = out.WriteAt(f.unwritten, f.size)
	return errors.Join(err, out.Close())
}

// Parcel gives a parcel that has a number, and reaches as far beyond it as any. If that can't be read, the next Drop takes its whole file.
func (s *Store) Parcel(route parcel.Route, n entry.Number) (parcel.Parcel, error) {
	var found slot
	s.mu.Lock()
	slots := s.slots[route]
	if i := sort.Search(len(slots), func(i int) bool { return slots[i].First > n }); i > 0 {
		found = slots[i-1]
	}
	s.mu.Unlock()
	if found.Last < n || found.file == nil {
		return parcel.Parcel{}, ErrGone
	}
	record := make([]byte, found.size)
	if in, err := s.fs.Open(found.file.path); err == nil {
		_, _ = in.ReadAt(record, int64(found.offset)) // the checksum shows a failure
		_ = in.Close()
	}
	if p, err := readRecord(record); err == nil && p.Route == route && p.Range == found.Range {
		return p, nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	found.file.damaged = true
	return parcel.Parcel{}, ErrGone
}

func (s *Store) holds(route parcel.Route) spans.Set {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.held[route]
}

// Held is the numbers that are carried of each route that has any.
func (s *Store) Held() map[parcel.Route]spans.Set {
	s.mu.Lock()
	defer s.mu.Unlock()
	return maps.Clone(s.held)
}

// Drop forgets the parcels that meet a test, which is not given their bodies.
func (s *Store) Drop(unwanted func(parcel.Parcel) bool) {
	s.mu.Lock()
	for route, slots := range s.slots {
		var rest spans.Set
		slots = slices.DeleteFunc(slots, func(x slot) bool {
			if x.file.damaged || unwanted(parcel.Parcel{Route: route, Incarnation: x.incarnation, Range: x.Range}) {
				x.file.slots--
				return true
			}
			rest = spans.Gather(rest, x.Range)
			return false
		})
		if s.slots[route], s.held[route] = slots, spans.Of(rest...); len(slots) == 0 {
			delete(s.slots, route)
			delete(s.held, route)
		}
	}
	s.mu.Unlock()
	s.removeEmpty()
}

func (s *Store) dropFile(f *file) {
	s.mu.Lock()
	f.damaged = true
	s.mu.Unlock()
	s.Drop(func(parcel.Parcel) bool { return false })
}

func (s *Store) removeEmpty() {
	s.files = slices.DeleteFunc(s.files, func(f *file) bool {
		if f.slots > 0 {
			return false
		}
		if s.weights[f.to] -= f.weight; s.open[f.to] == f {
			s.open[f.to] = nil
		}
		_ = s.fs.Remove(f.path) // one that stays is found at the next start
		return true
	})
}

// Weight is at least the bytes on disk.
func (s *Store) Weight() (all int64) {
	for _, w := range s.weights {
		all += w
	}
	return all
}

// Above is the destinations whose parcels weigh more than some floor.
func (s *Store) Above(floor int64) (heavy entry.Outposts) {
	for to, w := range s.weights {
		if w > floor {
			heavy |= 1 << to
		}
	}
	return heavy
}

// Shrink drops the newest files until the rest weigh at most limit. It leaves each destination more than floor, if it had that.
func (s *Store) Shrink(limit, floor int64) {
	for _, f := range slices.Backward(slices.Clone(s.files)) {
		if s.Weight() <= limit {
			return
		}
		if s.weights[f.to]-f.weight > floor {
			s.dropFile(f)
		}
	}
}
