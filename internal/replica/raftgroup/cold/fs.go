// Package cold lets a replica serve before it has all of its snapshot's files (R28).
//
// A file that the replica lacks is there from the start, with its whole size, and is filled in an extent at a time. The snapshot
// has a sum for each extent, and no byte is given to a reader until its extent has that sum. So the bytes may come from any
// peer or vault, and none of those is trusted. Until then a read fails at once with disk.ErrCold, and has its extent fetched next.
// Nothing here ever makes a reader wait for the network.
//
// The only durable state is a list of the files that may be incomplete (list.go). A file leaves it after it has been synced.
// After a crash, the sums tell which extents had arrived.
package cold

import (
	"bytes"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/replica/raftgroup/transfer"
)

// FS is a disk.Partial, which the machine's files must be read through. It costs nothing for files that were whole when they were opened.
type FS struct {
	vfs.FS

	mu  sync.Mutex
	dir string
	// byPath has the files that are not durably whole.
	byPath map[string]*file
	// onMiss is told of each read that has failed.
	onMiss func(spot)

	lacking atomic.Int64
}

// file is one that the replica lacked when it was tracked.
type file struct {
	transfer.File
	path string
	// whole says that all its extents are durable, and dropped that they are no longer wanted.
	whole, dropped atomic.Bool

	// These are guarded by FS.mu. left counts the extents that are not present.
	extents []presence
	left    int
}

type presence uint8

const (
	// An extent is unexamined until it has been compared with its sum. An earlier process, or an earlier Raft id, may have left it.
	unexamined presence = iota
	absent
	present
)

// A spot is an extent of a file.
type spot struct {
	*file
	extent int
}

func (s spot) part() transfer.Part { return s.Extent(s.extent) }

func (f *file) spotAt(offset int64) spot { return spot{f, int(offset / f.Extents.Bytes)} }

// Over wraps a file system. It lacks nothing until a Filler is started.
func Over(base vfs.FS) *FS { return &FS{FS: base, onMiss: func(spot) {}} }

// Lacking is how many bytes are not known to be here. It is 0 only once every file is durably whole.
func (c *FS) Lacking() int64 { return c.lacking.Load() }

// Lacks implements disk.Partial.
func (c *FS) Lacks(path string) bool { return c.find(path) != nil }

// Holds reports whether some bytes of a file can be read. Unlike a read, it doesn't send for them.
func (c *FS) Holds(path string, from, end int64) bool {
	f := c.find(path)
	return f == nil || len(c.missing(f, from, end)) == 0
}

func (c *FS) find(path string) *file {
	if c.Lacking() == 0 {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.byPath[path]
}

// track replaces the files that are lacked, and gives them.
func (c *FS) track(dir string, lacked []transfer.File) (files []*file) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, f := range c.byPath {
		f.dropped.Store(true)
	}
	c.dir, c.byPath = dir, make(map[string]*file, len(lacked))
	var bytes int64
	for _, l := range lacked {
		n := len(l.Extents.Sums)
		f := &file{File: l, path: c.PathJoin(dir, l.Name), extents: make([]presence, n), left: n}
		// One more byte stands for the file's sync.
		c.byPath[f.path], files, bytes = f, append(files, f), bytes+l.Size+1
	}
	c.lacking.Store(bytes)
	return files
}

// untrack takes a file off the list, since it is whole or has been deleted.
func (c *FS) untrack(f *file, why *atomic.Bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.byPath[f.path] != f {
		return
	}
	why.Store(true)
	delete(c.byPath, f.path)
	bytes := int64(1)
	for i, p := range f.extents {
		if p != present {
			bytes += spot{f, i}.part().Size
		}
	}
	c.lacking.Add(-bytes)
}

// names lists the files that are lacked, in order.
func (c *FS) names() (names []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, f := range c.byPath {
		names = append(names, f.Name)
	}
	slices.Sort(names)
	return names
}

// has reports whether an extent is here, and reads it if nobody has yet.
func (c *FS) has(s spot) bool {
	c.mu.Lock()
	was := s.extents[s.extent]
	c.mu.Unlock()
	if was != unexamined {
		return was == present
	}
	found := absent
	if onDisk(c.FS, s.path, &s.File, s.extent) != nil {
		found = present
	}
	return c.note(s, unexamined, found) == present
}

// onDisk gives an extent if it has its sum. It passes the page cache by, which after a failed sync may have what the disk has not.
func onDisk(base vfs.FS, path string, f *transfer.File, extent int) []byte {
	p := f.Extent(extent)
	buf := new(bytes.Buffer)
	if disk.CopyUncached(buf, base, path, p.Offset, p.Offset+p.Size) != nil || !f.Holds(p.Offset, buf.Bytes()) {
		return nil
	}
	return buf.Bytes()
}

// note changes an extent's presence, unless another goroutine has, and gives what it then is.
func (c *FS) note(s spot, from, to presence) presence {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s.extents[s.extent] == from {
		if s.extents[s.extent] = to; to == present && !s.dropped.Load() {
			s.left--
			c.lacking.Add(-s.part().Size)
		}
	}
	return s.extents[s.extent]
}

// complete reports whether all of a file's extents are here.
func (c *FS) complete(f *file) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return f.left == 0
}

// missing lists the extents that some bytes need, and that are not here. What lies beyond the file's listed size is the machine's own.
func (c *FS) missing(f *file, from, end int64) (spots []spot) {
	if end = min(end, f.Size); f.whole.Load() || from < 0 || from >= end {
		return nil
	}
	for s := f.spotAt(from); s.extent <= f.spotAt(end-1).extent; s.extent++ {
		if !c.has(s) {
			spots = append(spots, s)
		}
	}
	return spots
}

// Open implements vfs.FS.
func (c *FS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	f := c.find(path)
	opened, err := c.FS.Open(path, options...)
	return c.guard(f, opened, err)
}

// OpenReadWrite implements vfs.FS.
func (c *FS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	f := c.find(path)
	opened, err := c.FS.OpenReadWrite(path, category, options...)
	return c.guard(f, opened, err)
}

func (c *FS) guard(f *file, opened vfs.File, err error) (vfs.File, error) {
	if f == nil || err != nil {
		return opened, err
	}
	return &handle{File: opened, fs: c, of: f}, nil
}

// Stat implements vfs.FS.
func (c *FS) Stat(path string) (vfs.FileInfo, error) {
	f := c.find(path)
	info, err := c.FS.Stat(path)
	return f.describe(info, err)
}

func (f *file) describe(info vfs.FileInfo, err error) (vfs.FileInfo, error) {
	if f == nil || err != nil || f.whole.Load() || info.Size() >= f.Size {
		return info, err
	}
	return resized{info, f.Size}, nil
}

type resized struct {
	vfs.FileInfo
	size int64
}

func (r resized) Size() int64 { return r.size }

// Create implements vfs.FS.
func (c *FS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	c.drop(path)
	return c.FS.Create(path, category)
}

// Remove implements vfs.FS.
func (c *FS) Remove(path string) error {
	c.drop(path)
	return c.FS.Remove(path)
}

func (c *FS) drop(path string) {
	if f := c.find(path); f != nil {
		c.untrack(f, &f.dropped)
	}
}

// handle is an open file that may still lack extents.
type handle struct {
	vfs.File
	fs     *FS
	of     *file
	offset int64 // of the next Read
}

func (h *handle) Stat() (vfs.FileInfo, error) { return h.of.describe(h.File.Stat()) }

func (h *handle) ReadAt(buf []byte, offset int64) (int, error) {
	missing := h.fs.missing(h.of, offset, offset+int64(len(buf)))
	if len(missing) == 0 {
		return h.File.ReadAt(buf, offset)
	}
	for _, s := range missing {
		h.fs.onMiss(s)
	}
	return 0, &disk.ColdRead{Path: h.of.path, Offset: missing[0].part().Offset}
}

func (h *handle) Read(buf []byte) (int, error) {
	n, err := h.ReadAt(buf, h.offset)
	if h.offset += int64(n); n > 0 && err == io.EOF { //nolint:errorlint // Readers give it bare.
		err = nil
	}
	return n, err
}
