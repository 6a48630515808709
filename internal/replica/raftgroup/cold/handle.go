package cold

import (
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
)

// handle is an open file. Any file may be archived while it is open, and the handle then lets go of its bytes, so that the disk has their room back.
// Only a cold file is archived, so no write runs beside that.
type handle struct {
	fs *FS
	// path is guarded by FS.mu.
	path string

	mu sync.RWMutex
	vfs.File
	// of is nil while the file has been whole ever since it was opened.
	of     *file
	closed bool
	offset int64 // of the next Read
}

// Open implements vfs.FS.
func (c *FS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	return c.guard(path)(c.FS.Open(path, options...))
}

// OpenReadWrite implements vfs.FS.
func (c *FS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return c.guard(path)(c.FS.OpenReadWrite(path, category, options...))
}

// Create implements vfs.FS.
func (c *FS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	c.drop(path)
	return c.guard(path)(c.FS.Create(path, category))
}

// guard looks the path up only once it is open, since a file is listed as archived before it is emptied.
func (c *FS) guard(path string) func(vfs.File, error) (vfs.File, error) {
	return func(opened vfs.File, err error) (vfs.File, error) {
		if err != nil {
			return nil, err
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		h := &handle{fs: c, path: path, File: opened, of: c.byPath[path]}
		c.open[path] = append(c.open[path], h)
		return h, nil
	}
}

// Rename implements vfs.FS.
func (c *FS) Rename(from, to string) error {
	c.drop(to)
	err := c.FS.Rename(from, to)
	c.mu.Lock()
	defer c.mu.Unlock()
	if moved := c.open[from]; err == nil && moved != nil {
		for _, h := range moved {
			h.path = to
		}
		delete(c.open, from)
		c.open[to] = moved
	}
	return err
}

// leave puts the handle on the empty file that has taken its file's place.
func (h *handle) leave(f *file) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.closed {
		return nil
	}
	h.of = f
	empty, err := h.fs.FS.Open(f.path)
	if err == nil {
		err, h.File = h.File.Close(), empty
	}
	return err
}

func (h *handle) Close() error {
	c := h.fs
	c.mu.Lock()
	if c.open[h.path] = slices.DeleteFunc(c.open[h.path], func(o *handle) bool { return o == h }); len(c.open[h.path]) == 0 {
		delete(c.open, h.path)
	}
	c.mu.Unlock()
	h.mu.Lock()
	defer h.mu.Unlock()
	h.closed = true
	return h.File.Close()
}

func (h *handle) Stat() (vfs.FileInfo, error) {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return h.of.describe(h.File.Stat())
}

func (h *handle) Sync() error     { return h.unlessArchived(vfs.File.Sync) }
func (h *handle) SyncData() error { return h.unlessArchived(vfs.File.SyncData) }

func (h *handle) unlessArchived(sync func(vfs.File) error) error {
	h.mu.RLock()
	defer h.mu.RUnlock()
	if h.of != nil && h.of.Archived {
		return nil
	}
	return sync(h.File)
}

func (h *handle) Fd() uintptr {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return h.File.Fd()
}

func (h *handle) ReadAt(buf []byte, offset int64) (int, error) {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return h.readAt(buf, offset)
}

func (h *handle) readAt(buf []byte, offset int64) (int, error) {
	switch {
	case h.of == nil:
	case h.of.Archived:
		return h.fs.readArchived(h.of, buf, offset)
	default:
		if missing := h.fs.missing(h.of, offset, offset+int64(len(buf))); len(missing) > 0 {
			return 0, h.fs.missed(missing)
		}
	}
	return h.File.ReadAt(buf, offset)
}

func (h *handle) Read(buf []byte) (n int, err error) {
	h.mu.RLock()
	defer h.mu.RUnlock()
	if h.of == nil {
		n, err = h.File.Read(buf)
	} else if n, err = h.readAt(buf, h.offset); n > 0 && errors.Is(err, io.EOF) {
		err = nil
	}
	h.offset += int64(n)
	return n, err
}

// missed sends for some extents of a file, and gives the error of the read that needs them.
func (c *FS) missed(spots []spot) error {
	for _, s := range spots {
		c.onMiss(s)
	}
	return &disk.ColdRead{Path: spots[0].path, Offset: spots[0].part().Offset, Archived: spots[0].Archived}
}
