package keys

import (
	"errors"
	"slices"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/wire"
)

const (
	// version is that of the manifest, and of tables before placedVersion.
	version = 1
	// alignedVersion is that of a manifest after Align.
	alignedVersion = 2
	// firstCheckpoint numbers the checkpoint at which a store was opened.
	firstCheckpoint = 1
)

// state is what a manifest holds.
type state struct {
	seed, nextID uint64
	aligned      bool
	sharedSeed   uint64
	extents      []extent
}

func (st *state) marshal() []byte {
	data := wire.Uint(wire.Uint([]byte{version}, st.seed), st.nextID)
	if st.aligned {
		data[0] = alignedVersion
		data = wire.Uint(data, st.sharedSeed)
	}
	for _, e := range st.extents {
		for _, v := range [...]uint64{e.id, uint64(e.size), uint64(e.contentsSize), uint64(e.contentsSum)} {
			data = wire.Uint(data, v)
		}
		if st.aligned && e.alike() {
			data = wire.Bytes(data, []byte(e.summary))
		}
	}
	return disk.Seal(data, 0)
}

func (st *state) unmarshal(manifest []byte) error {
	const what = "the manifest of keys"
	data, err := disk.Unseal(what, manifest)
	if err != nil {
		return err
	}
	if st.aligned = data[0] == alignedVersion; !st.aligned && data[0] != version {
		return disk.CheckVersion(what, data[0], alignedVersion)
	}
	r := &wire.Reader{Rest: data[1:]}
	st.seed, st.nextID = r.Uint(), r.Uint()
	if st.aligned {
		st.sharedSeed = r.Uint()
	}
	for r.Err() == nil && len(r.Rest) > 0 {
		e := extent{id: r.Uint(), size: int64(r.Uint()), contentsSize: int(r.Uint()), contentsSum: uint32(r.Uint())}
		known := e.id < st.nextID
		if p := e.place(); e.alike() {
			e.summary = string(r.Bytes())
			known = st.aligned && p.family < families && (p.level >= unflushedLevel || p.level <= maxLevel && p.index < 1<<(tierBits*(maxLevel-p.level)))
		}
		if !known || e.contentsSize < 0 || int64(e.contentsSize) > e.size {
			return disk.Corruptf("%s lists an impossible table", what)
		}
		st.extents = append(st.extents, e)
	}
	if r.Err() != nil {
		return disk.Corruptf("%s is cut short", what)
	}
	return nil
}

// Checkpoint is the store at one moment.
type Checkpoint struct {
	store  *Store
	number uint64
	// It has the keys of so many freezes, and those of unflushed.
	freezes   uint64
	unflushed *memtable

	// These are set, under Store.work, once its last memtable is written.
	captured bool
	state    state
	unsynced []unsynced
	cold     map[uint64]bool
}

// unsynced is a table that the checkpoint must sync, and the size that it needs.
type unsynced struct {
	table *table
	size  int64
}

// Checkpoint starts a checkpoint of the keys put so far. It does no I/O.
func (s *Store) Checkpoint() *Checkpoint {
	s.checkpoints++
	if s.alignedWith.Load() == nil {
		s.freeze()
	}
	c := &Checkpoint{store: s, number: s.checkpoints, freezes: s.freezes.Load(), unflushed: s.active.rowsSoFar()}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.uncaptured = append(s.uncaptured, c)
	return c
}

// captureDue captures the checkpoints whose frozen memtables have all been flushed. It must be called before the next is.
func (s *Store) captureDue() error {
	s.mu.Lock()
	n := 0
	for n < len(s.uncaptured) && s.uncaptured[n].freezes == s.flushes {
		n++
	}
	due := slices.Clone(s.uncaptured[:n])
	s.uncaptured = slices.Delete(s.uncaptured, 0, n)
	s.mu.Unlock()
	for _, c := range due {
		tables, err := s.writeUnflushed(c.unflushed)
		if err != nil {
			return err
		}
		c.capture(slices.Concat(s.tables, tables))
	}
	return nil
}

// capture records the tables, which hold exactly the checkpoint's keys.
func (c *Checkpoint) capture(tables []*table) {
	s := c.store
	c.captured, c.unflushed, s.unplanned = true, nil, true
	c.state = state{seed: s.options.Seed, nextID: s.nextID, aligned: s.aligned, sharedSeed: s.sharedSeed}
	c.cold = s.coldTables()
	for _, t := range tables {
		t.listed = c.number
		c.state.extents = append(c.state.extents, t.extent)
		if t.synced < t.size {
			c.unsynced = append(c.unsynced, unsynced{t, t.size})
		}
	}
}

// Save makes the checkpoint durable, and returns what Open needs to get back to
// it. The files' names are relative to the store's directory.
func (c *Checkpoint) Save() (manifest []byte, files []disk.File, err error) {
	if err := c.flush(); err != nil {
		return nil, nil, err
	}
	// Flushes go on meanwhile: an fsync can take a long time.
	err = c.sync()
	s := c.store
	s.work.Lock()
	defer s.work.Unlock()
	if err != nil {
		return nil, nil, s.fail(err)
	}
	if s.failed != nil {
		// The kernel reports a failed write-back only once, so a flush may have got the error
		// that sync would have had.
		return nil, nil, s.failed
	}
	for _, u := range c.unsynced {
		u.table.synced = max(u.table.synced, u.size)
	}
	for _, t := range s.tables {
		if t.synced == t.size && t != s.open[t.family] {
			t.file.Rest()
		}
	}
	for _, e := range c.state.extents {
		if e.alike() && disk.Sum([]byte(e.summary)) != disk.SealedSum {
			return nil, nil, s.fail(changedInMemory("the summary of " + e.name()))
		}
		files = append(files, disk.File{Name: e.name(), Size: e.size, Cold: c.cold[e.id]})
	}
	return c.state.marshal(), files, nil
}

// flush writes those of the checkpoint's memtables that Maintain has not.
func (c *Checkpoint) flush() error {
	s := c.store
	s.work.Lock()
	defer s.work.Unlock()
	for s.failed == nil && !c.captured {
		step := s.flush
		if c.freezes == s.flushes {
			step = s.captureDue
		}
		if err := step(); err != nil {
			return s.fail(err)
		}
	}
	return s.failed
}

// sync makes the unsynced tables durable. It opens its own handles, since a table's handle may
// be in use or closed.
func (c *Checkpoint) sync() error {
	if len(c.unsynced) == 0 {
		return nil
	}
	for _, u := range c.unsynced {
		f, err := c.store.fs.Open(u.table.path)
		if err != nil {
			return err
		}
		if err := errors.Join(f.Sync(), f.Close()); err != nil {
			return err
		}
	}
	return disk.SyncDir(c.store.fs, c.store.dir)
}

// Release deletes the files that only earlier checkpoints need.
func (c *Checkpoint) Release() {
	s := c.store
	var paths []string
	s.work.Lock()
	s.retired = slices.DeleteFunc(s.retired, func(t *table) bool {
		if t.listed < c.number {
			paths = append(paths, t.path)
		}
		return t.listed < c.number
	})
	s.work.Unlock()
	for _, path := range paths {
		// A file that stays only takes up room, and the next Open removes it.
		_ = s.fs.Remove(path)
	}
}
