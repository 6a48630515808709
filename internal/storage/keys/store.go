// Package keys keeps the first answer to every request under the client's key,
// for ever and in bounded memory (R7).
//
// New keys go into a hash table in memory, the memtable. A full memtable is frozen, sorted,
// and appended to a table on disk as sections. Each section has a span, from its lowest key to
// its highest, and a Bloom filter. A look-up probes only the sections whose span includes the
// key. New time-ordered keys therefore probe almost none, and their tables are never
// rewritten. Tables that do overlap are merged in tiers, alike on every replica (alike.go). The memory for filters goes to the
// sections that are probed most, and other filters are read from disk. So is the list of the sections that are seldom probed (chapter.go).
//
// The store has no log of its own: after a restart, the Raft log is replayed over the last
// checkpoint. docs/formats/keys.md describes the files, and journal/keys.md says why the store
// is not Pebble.
//
// The caller's duties:
//
//   - Call Get, Put, Prefetch, Adopt, Align and Checkpoint one at a time, and never call Lookup
//     during a Put. All other calls may overlap.
//   - Put a key only if Get has not found it. Records never change.
//   - Call Maintain in the background now and then, and again at once while it
//     reports more. While Behind is true, call it before putting more keys.
//   - Save checkpoints in the order in which they were taken, and Release each
//     once its manifest is durable.
//   - Give the store a directory of its own.
//
// Damage gives an error that wraps disk.ErrCorrupt, never a wrong answer.
package keys

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/memory"
)

const (
	maxMemtableKeys = 2 * maxSectionKeys
	// memtableBytes is a full memtable, with its part of the space that one is sorted in.
	memtableBytes = 64 * maxMemtableKeys

	// maxFrozen memtables may wait for Maintain before the store is Behind, or fewer while memory is short.
	maxFrozen = 3

	// mostOpen is how many finished tables have a descriptor. Every look-up of a random key reaches up to 50 at ten years.
	mostOpen = 128
)

var errClosed = errors.New("the store of keys is closed")

// Options tune a store, and never change its answers. Zero values suit production.
type Options struct {
	// MemtableKeys is how many keys are gathered before they are written: at
	// most, and by default, 131,072. All other sizes on disk follow from it.
	MemtableKeys int
	// Memory is the budget that the memtables and the filters take their shares from.
	Memory *memory.Budget
	// FilterBytes, if set, takes the place of the share for the filters and the index of sections.
	FilterBytes int
	// Reserve is the bytes of disk that merges leave free.
	Reserve int64
	// Seed seeds the hash function of a new store, but see Align. If it is unpredictable, clients can't slow
	// the store down by choosing keys that collide.
	Seed uint64
	// Parallel calls f(0) to f(n-1), perhaps at once, and waits for them all.
	// If it is nil, Prefetch works on its caller's thread.
	Parallel func(n int, f func(i int))
	// PeerAway, if set, reports whether a store that is alike has stopped following this one, and may come to fetch its tables.
	PeerAway func() bool
}

// Store is the keys of one replica.
type Store struct {
	fs      vfs.FS
	files   *disk.Handles
	dir     string
	options Options
	hasher  hasher

	memtableShare, filterShare *memory.Share

	// These belong to the caller of Get and Put.
	searcher    searcher
	batch       batch
	checkpoints uint64

	// mu guards what look-ups read, and is held for writing only to swap
	// pointers. It is taken after work.
	mu      sync.RWMutex
	active  *memtable
	frozen  []*memtable // oldest first
	spare   []*memtable
	indexes [families]index
	horizon horizon
	closed  bool
	// uncaptured are the checkpoints whose keys are not all in tables yet, oldest first.
	uncaptured []*Checkpoint
	// sharedHasher takes the place of hasher in the filters of tables that are alike.
	sharedHasher hasher

	searchers sync.Pool    // for Lookup and Prefetch
	lineReads atomic.Int64 // filter lines that memory has lacked since the last planMemory
	puts      atomic.Int64 // counted in steps of putStep
	bytes     atomic.Int64
	freezes   atomic.Uint64 // it changes only while mu is held
	placed    atomic.Bool   // new tables are of placedVersion
	told      atomic.Pointer[Told]
	// alignedWith is nil until Align has been called.
	alignedWith atomic.Pointer[uint64]

	// work guards the rest, and is held for one flush or one step of a merge.
	work         sync.Mutex
	failed       error
	nextID       uint64
	flushes      uint64 // as freezes counts them
	aligned      bool   // new tables are alike
	sharedSeed   uint64
	unplanned    bool // a merge may be due that no flush will start soon: one that a restart ended, or that had no room
	tables       []*table
	open         [families]*table // those that flushes append to
	retired      []*table         // not searched, but listed by a checkpoint
	merges       []*merge
	mergeBudget  int   // how many keys merges may write before they pause
	budgetedPuts int64 // the value of puts when mergeBudget was last raised
	absence      *absence
	resizes      []filterResize
	sorter       sorter
	builder      builder
	workReader   reader
}

// Open opens the store in dir as of a checkpoint's manifest, and discards all
// that is later. A nil manifest gives an empty store.
func Open(fs vfs.FS, dir string, o Options, manifest []byte) (*Store, error) {
	o.MemtableKeys = min(max(cmp.Or(o.MemtableKeys, maxMemtableKeys), 2), maxMemtableKeys)
	state := state{seed: o.Seed, nextID: 1}
	if len(manifest) > 0 {
		if err := state.unmarshal(manifest); err != nil {
			return nil, err
		}
	}
	o.Seed = state.seed
	s := &Store{
		fs: fs, dir: dir, options: o, hasher: newHasher(o.Seed), nextID: state.nextID,
		searcher: *newSearcher(), active: &memtable{}, checkpoints: firstCheckpoint, unplanned: true,
		memtableShare: o.Memory.Share(memory.Memtables), filterShare: o.Memory.Share(memory.Filters),
	}
	s.files = &disk.Handles{FS: fs, Most: min(o.MemtableKeys/8+1, mostOpen)}
	s.searchers.New = func() any { return newSearcher() }
	s.builder = builder{hasher: s.hasher, sectionKeys: o.MemtableKeys / 2, pageKeys: min(o.MemtableKeys/8+1, 128)}
	if state.aligned {
		s.alignedWith.Store(&state.sharedSeed)
		s.PlaceSeals()
		s.align(state.sharedSeed)
	}
	if err := s.load(state.extents); err != nil {
		return nil, errors.Join(fmt.Errorf("open keys: %w", err), s.Close())
	}
	return s, nil
}

func (s *Store) load(extents []extent) error {
	if err := disk.MakeDir(s.fs, s.dir); err != nil {
		return err
	}
	listed := make(map[string]bool, len(extents))
	for _, e := range extents {
		t, err := openTable(s.files, s.dir, e, s.chapterSections())
		if err != nil {
			return err
		}
		t.salt, t.listed, listed[e.name()] = s.saltOf(e), firstCheckpoint, true
		if t.alike() && t.place().level == unflushedLevel {
			if err := s.loadUnflushed(t); err != nil {
				return err
			}
			continue
		}
		s.tables = append(s.tables, t)
		if t.alike() && t.place().level == 0 && !s.full(t) {
			s.open[t.family], err = t, t.resume(s.files)
		} else {
			for _, ch := range t.chapters {
				ch.sections = nil
			}
		}
		if err != nil {
			return err
		}
	}
	names, err := s.fs.List(s.dir)
	if err != nil {
		return err
	}
	slices.Sort(names)
	for _, name := range names {
		if strings.HasSuffix(name, tableSuffix) && !listed[name] {
			if err := s.fs.Remove(s.fs.PathJoin(s.dir, name)); err != nil {
				return err
			}
		}
	}
	for f := range families {
		s.publish(f)
	}
	return nil
}

// publish rebuilds a family's index, so that look-ups see its current tables.
func (s *Store) publish(f family) {
	x, h := newIndex(s.tables, f), s.horizon
	if f == familyTimed {
		h = s.findHorizon()
	}
	s.mu.Lock()
	s.indexes[f], s.horizon = x, h
	s.mu.Unlock()
	s.bytes.Store(sizeOf(s.tables))
}

// Put records the answer under a key that the store doesn't have. It does no I/O.
func (s *Store) Put(k *Key, r Record) {
	s.active.put(k, s.hasher.hash(k), r)
	if len(s.active.rows)%putStep == 0 {
		s.puts.Add(putStep)
	}
	if s.active.load() >= s.options.MemtableKeys {
		s.freeze()
	}
}

// freeze queues the active memtable for Maintain.
func (s *Store) freeze() {
	s.batch.cover(s.active)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.freezes.Add(1)
	s.frozen = append(s.frozen, s.active)
	if n := len(s.spare) - 1; n >= 0 {
		s.active, s.spare[n], s.spare = s.spare[n], nil, s.spare[:n]
	} else {
		s.active = &memtable{}
	}
	s.fitMemtables()
}

// mayFreeze is how many memtables there is room for beside the active one.
func (s *Store) mayFreeze() int { return min(int(s.memtableShare.Limit()/memtableBytes)-1, maxFrozen) }

// fitMemtables drops the spare memtables that there is no room for, and counts the rest. The caller holds mu.
func (s *Store) fitMemtables() {
	if room := max(s.mayFreeze()-len(s.frozen), 0); len(s.spare) > room {
		s.spare = slices.Delete(s.spare, room, len(s.spare))
	}
	s.memtableShare.Hold(int64(1+len(s.frozen)+len(s.spare)) * memtableBytes)
}

// Behind reports whether memory would pass its bound if more keys were put
// before Maintain has run.
func (s *Store) Behind() bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return len(s.frozen) >= s.mayFreeze()
}

// Bytes is the size of the tables in use. It leaves out keys still in memory,
// unfinished merges, and tables kept only for a checkpoint.
func (s *Store) Bytes() int64 { return s.bytes.Load() }

// Close closes the files. Keys put since the last saved checkpoint are lost.
func (s *Store) Close() error {
	s.work.Lock()
	defer s.work.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	var err error
	for _, t := range s.tables {
		err = errors.Join(err, t.file.Close())
	}
	for _, m := range s.merges {
		err = errors.Join(err, m.output.file.Close())
	}
	s.tables, s.merges, s.retired, s.failed, s.closed = nil, nil, nil, errClosed, true
	return err
}
