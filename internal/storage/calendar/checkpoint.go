package calendar

import (
	"cmp"
	"errors"
	"os"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/storage/streamstore/record"
)

// retiredFiles lists files that the last durable Checkpoint may still need.
type retiredFiles struct {
	mu    sync.Mutex
	names []string
}

func (rf *retiredFiles) add(f *record.File) {
	rf.mu.Lock()
	defer rf.mu.Unlock()
	rf.names = append(rf.names, f.Name())
}

// Checkpoint is the calendar at one moment. Sync makes it durable. Any may be abandoned.
type Checkpoint struct {
	of      *Calendar
	view    View
	retired []string
}

// Checkpoint captures the present state, without I/O.
func (c *Calendar) Checkpoint() *Checkpoint {
	c.retired.mu.Lock()
	defer c.retired.mu.Unlock()
	return &Checkpoint{c, c.View, slices.Clone(c.retired.names)}
}

// Sync makes the files durable, and lists them.
func (cp *Checkpoint) Sync() (files []disk.File, _ error) {
	added := false
	for _, r := range cp.view.runs {
		if r.file == nil {
			continue
		}
		added = added || r.file.Synced() == 0
		if err := r.file.Sync(r.index.End()); err != nil {
			return nil, err
		}
		files = append(files, disk.File{Name: r.file.Name(), Size: r.index.End()})
	}
	if !added {
		return files, nil
	}
	return files, disk.SyncDir(cp.of.fs, cp.of.dir)
}

// Release deletes the files that only earlier checkpoints needed. Call it once this one's manifest is durable.
func (cp *Checkpoint) Release() (err error) {
	c := cp.of
	for _, name := range cp.retired {
		err = errors.Join(err, c.fs.Remove(c.fs.PathJoin(c.dir, name)))
	}
	c.retired.mu.Lock()
	defer c.retired.mu.Unlock()
	c.retired.names = slices.DeleteFunc(c.retired.names, func(name string) bool { return slices.Contains(cp.retired, name) })
	return err
}

// AppendManifest appends what Open needs: the names of the files, and the records that are in none.
func (v View) AppendManifest(dst []byte) []byte {
	runs := v.runs
	if len(v.fresh) > 0 {
		runs = append(slices.Clip(runs), sortedRun(slices.Clone(v.fresh)))
	}
	for _, r := range runs {
		dst = wire.Uint(wire.Uint(dst, r.count), len(r.upTo))
		for _, stamp := range r.upTo {
			dst = wire.Int(dst, stamp)
		}
		if r.file == nil {
			dst = appendPages(wire.Bytes(dst, ""), r.pages)
		} else {
			dst = wire.Int(wire.Int(wire.Bytes(dst, r.file.Name()), r.index.Offset), r.index.Size)
		}
	}
	return dst
}

// Open opens the calendar at a manifest, which is empty for a new one. It deletes all other files in dir.
func Open(fs vfs.FS, dir string, options Options, manifest []byte) (*Calendar, error) {
	options.InMemory = cmp.Or(options.InMemory, defaultInMemory)
	c := &Calendar{fs: fs, dir: dir, options: options, retired: new(retiredFiles)}
	if err := c.load(manifest); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func (c *Calendar) load(manifest []byte) error {
	in := wire.Reader{Rest: manifest}
	for len(in.Rest) > 0 {
		r := &run{count: int(in.Uint())}
		for range in.Count() {
			r.upTo = append(r.upTo, entry.Stamp(in.Int()))
		}
		c.runs = append(c.runs, r)
		if name := string(in.Bytes()); name == "" {
			r.pages = readPages(&in)
		} else if r.index = (record.Span{Offset: in.Int(), Size: in.Int()}); in.Err() == nil {
			if err := c.openFile(r, name); err != nil {
				return err
			}
		}
	}
	if err := in.Err(); err != nil {
		return disk.Corruptf("the calendar's manifest: %v", err)
	}
	return c.removeOthers()
}

func (c *Calendar) openFile(r *run, name string) (err error) {
	if r.file, err = record.Open(c.fs, c.dir, name, r.index.End()); err != nil {
		return err
	}
	data, err := r.file.Read(r.index, new([]byte))
	if err != nil {
		return err
	}
	in := wire.Reader{Rest: data}
	if r.pages = readPages(&in); in.Close() != nil {
		return disk.Corruptf("the calendar's file %s has a malformed list of pages", name)
	}
	return nil
}

func (c *Calendar) removeOthers() error {
	names, err := c.fs.List(c.dir)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	slices.Sort(names)
	for _, name := range names {
		if !slices.ContainsFunc(c.runs, func(r *run) bool { return r.file != nil && r.file.Name() == name }) {
			err = errors.Join(err, c.fs.Remove(c.fs.PathJoin(c.dir, name)))
		}
	}
	return err
}
