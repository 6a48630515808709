package cold

import (
	"errors"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/replica/raftgroup/transfer"
)

// An archived file is in two stores, and no longer on the disk, where an empty file has its name. It is never filled in.
// Its reads are served from the cache, and fail like any other cold read until the cache has what they need.

// emptyName is an empty file on its way to an archived one's place.
const emptyName = "empty"

// Mark stands for a file in the log of one lineage. A restore may have other stores, so an earlier lineage's marks let nothing leave.
func Mark(lineage uint64, f *transfer.File) uint64 {
	return xxh3.HashSeed(f.Extents.Append(wire.Int(wire.Bytes(nil, f.Name), f.Size)), lineage)
}

// Leave deletes the bytes of files that the snapshot on disk now lists as archived. It is called for every snapshot, after which no earlier command is applied again.
func (f *Filler) Leave(files []transfer.File) error {
	c := f.FS
	for _, l := range files {
		path := c.PathJoin(f.dir, l.Name)
		left := &file{File: l, path: path}
		c.mu.Lock()
		if was := c.byPath[path]; was != nil {
			c.untrackLocked(was, &was.dropped)
		}
		c.byPath[path] = left
		handles := slices.Clone(c.open[path])
		c.mu.Unlock()
		err := Empty(c.FS, f.dir, l.Name)
		for _, h := range handles {
			err = errors.Join(err, h.leave(left))
		}
		if err != nil {
			return err
		}
	}
	f.list()
	return c.cache.release()
}

// Empty puts an empty file in a file's place, so that the name is never missing. It syncs nothing, since every start does the same.
func Empty(fs vfs.FS, dir, name string) error {
	empty, err := fs.Create(fs.PathJoin(dir, emptyName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(empty.Close(), fs.Rename(fs.PathJoin(dir, emptyName), fs.PathJoin(dir, name)))
}

// emptyArchived finishes what Leave began before a crash, and does its work for a snapshot that has been installed.
func emptyArchived(fs vfs.FS, dir string, files []transfer.File) error {
	for _, f := range files {
		if !f.Archived {
			continue
		}
		info, err := fs.Stat(fs.PathJoin(dir, f.Name))
		if err == nil && info.Size() > 0 {
			err = Empty(fs, dir, f.Name)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *FS) readArchived(f *file, buf []byte, offset int64) (int, error) {
	var missing []spot
	n, err := readExtents(&f.File, buf, offset, func(extent int, into []byte, within int64) error {
		if s := (spot{f, extent}); !c.cache.read(s.part(), into, within) {
			missing = append(missing, s)
		}
		return nil
	})
	if len(missing) > 0 {
		return 0, c.missed(missing)
	}
	return n, err
}

// readExtents is a file's ReadAt, by a function that fills a buffer from an offset within one extent.
func readExtents(f *transfer.File, buf []byte, offset int64, read func(extent int, into []byte, within int64) error) (n int, err error) {
	for n < len(buf) && offset < f.Size {
		extent := int(offset / f.Extents.Bytes)
		p := f.Extent(extent)
		size := int(min(int64(len(buf)-n), p.Offset+p.Size-offset))
		if err := read(extent, buf[n:n+size], offset-p.Offset); err != nil {
			return n, err
		}
		n, offset = n+size, offset+int64(size)
	}
	if n < len(buf) {
		return n, io.EOF
	}
	return n, nil
}
