// Package streamstore holds one replica's copy of every stream, and verifies the streams'
// chained hashes (R5). Its memory does not grow with their length (R9).
//
// A new entry goes into its stream's tail, which is the unfinished last block. A full block
// waits in memory until Maintain seals it, that is, writes it to an append-only segment file.
// That file also holds the stream's codec models and its indexes by number, stamp and account.
//
// An entry is "held" once all entries before it have arrived. A piece that arrives behind a
// gap is "parked" on disk until the gap closes. If a parked piece is plain, so that it decodes
// without a model, its entries are "early": payees see them as incoming before they are held.
// docs/formats/streams.md describes the files.
//
// The results of Offer and the entries that a View shows depend only on the sequence of calls
// that change the store. They never depend on when Maintain ran, on restarts or on Options, so
// replicas that make the same calls agree.
//
// The caller's duties:
//   - Make one Offer at a time, and one Maintain at a time. While an Offer
//     runs, take no Checkpoint, and Append to no stream that it could extend.
//   - Call Maintain until it has no more to do, since only that bounds the
//     memory that Append uses.
//   - Nothing is durable until a checkpoint is saved. Keep its manifest, and
//     after a restart repeat the calls that came after it.
//   - After an error from Offer, reopen the store from the last manifest.
package streamstore

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/memory"
	"meridian.example/meridian/internal/storage/block"
	"meridian.example/meridian/internal/storage/streamstore/index"
	"meridian.example/meridian/internal/storage/streamstore/record"
)

// Options configure a store. Sizes left at zero get production defaults.
type Options struct {
	// Streams is the number of outposts.
	Streams int
	// Home is this replica's outpost, whose payees find their early entries.
	Home entry.Outpost
	// Parallel is loop.Runtime's Parallel. If it is nil, all work is done on the caller's
	// thread.
	Parallel func(n int, f func(i int))

	// RunBlocks is how many blocks share an account index, and SegmentRuns how
	// many such runs share a file. Both are at most 64, which is the default.
	// A store keeps the values that it was created with.
	RunBlocks, SegmentRuns int
	// Strict makes RefuseCold work. It is for the simulator, where no reader runs beside a command.
	Strict bool
	// ParkFileBytes is the size at which parked pieces move on to a new file.
	ParkFileBytes int64
	// CacheBlocks is how many decoded blocks are cached, at 288 KiB each. Fewer fit if their
	// memos are long. The default keeps the blocks that one ledger step ingests until the next
	// step has merged them into the history. While no merge reads blocks, as in a blackout, only a
	// quarter are kept (journal/byte-bounds.md).
	CacheBlocks int
	// Memory is the budget that the caches, the trainer and an Offer take their shares from.
	Memory *memory.Budget
}

// Store holds every stream.
type Store struct {
	home     entry.Outpost
	parallel func(n int, f func(i int))
	decoding *memory.Share
	layout   layout
	caps     caps
	level    bool
	readable *Readable
	writable block.Format
	strict   *strictness // or nil

	files       *directory
	streams     []*stream
	parkedFiles [parkedKinds]*parkedFiles

	maintaining sync.Mutex // held by Maintain and Rewind
	replacing   sync.Mutex // guards streams and retired against Rewind
	// retired lists the segments that Rewind has replaced, which a durable checkpoint may still need.
	retired []*record.File

	recycler     recycler
	decoded      *cache[decoded]
	stamps       *cache[[]entry.Stamp]
	storedModels *cache[*model]
	training     training
	binder       binder
}

// stream is the mutable part of one stream. Rewind replaces it with a new one.
type stream struct {
	store   *Store
	id      entry.Outpost
	rewinds uint64 // how many times the stream has been rewound

	now      atomic.Pointer[state]
	updating sync.Mutex // held to replace now, and never across I/O
	sealing  sync.Mutex // held to write the stream's segment

	models newModels
	hashes hashCache
}

// Open opens the store in dir as of a manifest from Checkpoint.Save, and discards everything
// in dir that was written later. A nil manifest gives an empty store.
func Open(fs vfs.FS, dir string, o Options, manifest []byte) (*Store, error) {
	if o.Streams < 1 || o.Streams > entry.MaxOutposts || int(o.Home) >= o.Streams {
		return nil, fmt.Errorf("store: outpost %d of %d is impossible", o.Home, o.Streams)
	}
	if min(o.RunBlocks, o.SegmentRuns) < 0 || max(o.RunBlocks, o.SegmentRuns) > index.MaxSources {
		return nil, fmt.Errorf("store: runs and segments have at most %d parts", index.MaxSources)
	}
	if err := disk.MakeDir(fs, dir); err != nil {
		return nil, err
	}
	s := newStore(newDirectory(fs, dir), o)
	var err error
	if manifest != nil {
		err = s.load(manifest)
	}
	if err == nil {
		err = s.files.removeUnknown()
	}
	if err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// Inspect opens the store in dir as of a manifest, for its View alone. It changes nothing in dir.
func Inspect(fs vfs.FS, dir string, o Options, manifest []byte) (*Store, error) {
	s := newStore(newDirectory(readOnly{fs}, dir), o)
	if err := s.load(manifest); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// readOnly opens files for reading alone, so that a store on a read-only disk can be inspected.
type readOnly struct{ vfs.FS }

func (fs readOnly) OpenReadWrite(name string, _ vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	return fs.Open(name, opts...)
}

func newStore(files *directory, o Options) *Store {
	s := &Store{
		home:     o.Home,
		parallel: o.Parallel,
		decoding: o.Memory.Share(memory.Decoding),
		layout: layout{
			runBlocks:   uint64(cmp.Or(o.RunBlocks, index.MaxSources)),
			segmentRuns: uint64(cmp.Or(o.SegmentRuns, index.MaxSources)),
		},
		caps:         productionCaps,
		files:        files,
		decoded:      newCache(o.Memory.Share(memory.Blocks), 4, decoded.size),
		stamps:       newCache(o.Memory.Share(memory.Stamps), 1, func(stamps []entry.Stamp) int { return 8 * len(stamps) }),
		storedModels: newCache(o.Memory.Share(memory.StoredModels), 1, (*model).size),
		training:     training{share: o.Memory.Share(memory.Trainer), trained: o.Memory.Share(memory.NewModels)},
	}
	if o.Strict {
		s.strict = new(strictness)
	}
	s.decoded.onEvict, s.decoded.limit = s.recycler.evict, cmp.Or(o.CacheBlocks*blockBytes, s.decoded.limit)
	if s.parallel == nil {
		s.parallel = func(n int, f func(int)) {
			for i := range n {
				f(i)
			}
		}
	}
	for kind := range s.parkedFiles {
		s.parkedFiles[kind] = &parkedFiles{dir: files, prefix: parkedPrefixes[kind], fileBytes: cmp.Or(o.ParkFileBytes, 32<<20)}
	}
	s.Widen(o.Streams)
	return s
}

// Append adds entries to a stream. It copies them, does no I/O and waits for
// nothing slow. Their stamps must rise.
func (s *Store) Append(id entry.Outpost, entries []entry.Entry) {
	st := s.streams[id]
	st.updating.Lock()
	defer st.updating.Unlock()
	next := *st.now.Load()
	if !rising(next.count > 0, next.last, entries) {
		panic(fmt.Sprintf("store: stamps of stream %d don't rise after entry %d", id, next.count))
	}
	next.extend(entries, s.writable)
	st.now.Store(&next)
}

// Close closes the files, after which no View may be used. No other call may be running.
func (s *Store) Close() error { return s.files.close() }

// each runs n jobs, perhaps at once, and joins their errors.
func (s *Store) each(n int, job func(i int) error) error {
	errs := make([]error, n)
	s.parallel(n, func(i int) { errs[i] = job(i) })
	return errors.Join(errs...)
}

// Widen adds empty streams until there are so many. No Offer may be running.
func (s *Store) Widen(streams int) {
	s.replacing.Lock()
	defer s.replacing.Unlock()
	for id := len(s.streams); id < streams; id++ {
		st := &stream{store: s, id: entry.Outpost(id)}
		st.now.Store(&state{stream: st, sealed: new(sealed)})
		s.streams = append(s.streams, st)
	}
}

// all lists the streams for Maintain, which runs beside Widen.
func (s *Store) all() []*stream {
	s.replacing.Lock()
	defer s.replacing.Unlock()
	return s.streams
}
