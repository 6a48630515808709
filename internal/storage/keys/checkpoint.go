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
	// firstCheckpoint numbers the checkpoint at which a store was opened.
	firstCheckpoint = 1
)

// state is what a manifest holds.
type state struct {
	seed, nextID uint64
	extents      []extent
}

func (st *state) marshal() []byte {
	data := wire.Uint(wire.Uint([]byte{version}, st.seed), st.nextID)
	for _, e := range st.extents {
		for _, v := range [...]uint64{e.id, uint64(e.size), uint64(e.contentsSize), uint64(e.contentsSum)} {
			data = wire.Uint(data, v)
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
	if err := disk.CheckVersion(what, data[0], version); err != nil {
		return err
	}
	r := &wire.Reader{Rest: data[1:]}
	st.seed, st.nextID = r.Uint(), r.Uint()
	for r.Err() == nil && len(r.Rest) > 0 {
		e := extent{id: r.Uint(), size: int64(r.Uint()), contentsSize: int(r.Uint()), contentsSum: uint32(r.Uint())}
		if e.id >= st.nextID || e.contentsSize < 0 || int64(e.contentsSize) > e.size {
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

	// These are set, under Store.work, once its last memtable is written.
	captured bool
	state    state
	unsynced []unsynced
}

// unsynced is a table that the checkpoint must sync, and the size that it needs.
type unsynced struct {
	table *table
	size  int64
}

// Checkpoint starts a checkpoint of the keys put so far. It does no I/O.
func (s *Store) Checkpoint() *Checkpoint {
	s.checkpoints++
	c := &Checkpoint{store: s, number: s.checkpoints}
	s.freeze(c)
	return c
}

// capture records the tables, at the moment when they hold exactly the checkpoint's keys.
func (c *Checkpoint) capture() {
	s := c.store
	c.captured, c.state = true, state{seed: s.options.Seed, nextID: s.nextID}
	for _, t := range s.tables {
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
	for _, e := range c.state.extents {
		files = append(files, disk.File{Name: e.name(), Size: e.size})
	}
	return c.state.marshal(), files, nil
}

// flush writes those of the checkpoint's memtables that Maintain has not.
func (c *Checkpoint) flush() error {
	s := c.store
	s.work.Lock()
	defer s.work.Unlock()
	for s.failed == nil && !c.captured {
		if err := s.flush(); err != nil {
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
