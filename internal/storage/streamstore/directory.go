package streamstore

import (
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/storage/streamstore/record"
)

// mostOpen is how many finished files have a descriptor. Ten years make 11,000 of them.
const mostOpen = 256

// directory owns the store's files.
type directory struct {
	fs      vfs.FS
	path    string
	handles *disk.Handles

	mu   sync.Mutex
	open map[string]*record.File

	syncing sync.Mutex
	failure error // kept, since a retry would not report data that a failed sync lost
}

// extent is the valid part of a file.
type extent struct {
	file *record.File
	size int64
}

func newDirectory(fs vfs.FS, path string) *directory {
	return &directory{fs: fs, path: path, handles: &disk.Handles{FS: fs, Most: mostOpen}, open: map[string]*record.File{}}
}

// create makes a file, or gives the one that a failed write left behind.
func (d *directory) create(name string) (extent, error) {
	f, err := d.add(name, func() (*record.File, error) { return record.CreateAmong(d.handles, d.path, name) })
	return extent{f, record.Start}, err
}

// reopen opens a file that a manifest lists.
func (d *directory) reopen(name string, size int64) (extent, error) {
	f, err := d.add(name, func() (*record.File, error) { return record.OpenAmong(d.handles, d.path, name, size) })
	return extent{f, size}, err
}

// reopenFinished is reopen for a file that will not grow. It reads nothing.
func (d *directory) reopenFinished(name string, size int64) (extent, error) {
	f, err := d.add(name, func() (*record.File, error) { return record.OpenResting(d.handles, d.path, name, size) })
	return extent{f, size}, err
}

func (d *directory) add(name string, open func() (*record.File, error)) (*record.File, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.open[name] == nil {
		f, err := open()
		if err != nil {
			return nil, err
		}
		d.open[name] = f
	}
	return d.open[name], nil
}

// remove deletes a file but leaves it open, as old views may still read it.
// The garbage collector closes it after the last of them, which frees its space.
func (d *directory) remove(f *record.File) error {
	d.mu.Lock()
	delete(d.open, f.Name())
	d.mu.Unlock()
	_ = f.Keep() // if it can't be opened now, the reader that needs it will say so
	return d.fs.Remove(d.fs.PathJoin(d.path, f.Name()))
}

// removeUnknown deletes the files that have not been opened.
func (d *directory) removeUnknown() error {
	names, err := d.fs.List(d.path)
	slices.Sort(names)
	for _, name := range names {
		if d.open[name] == nil {
			err = errors.Join(err, d.fs.Remove(d.fs.PathJoin(d.path, name)))
		}
	}
	return err
}

// sync makes extents durable, and the names of new files.
func (d *directory) sync(extents []extent) error {
	d.syncing.Lock()
	defer d.syncing.Unlock()
	created := false
	for _, e := range extents {
		created = created || e.file.Synced() == 0
		if d.failure == nil {
			d.failure = e.file.Sync(e.size)
		}
	}
	if created && d.failure == nil {
		d.failure = disk.SyncDir(d.fs, d.path)
	}
	return d.failure
}

func (d *directory) close() (err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(d.open)) {
		err = errors.Join(err, d.open[name].Close())
	}
	clear(d.open)
	return err
}
