// Package cold lets a replica serve before it has all of its snapshot's files (R28).
//
// A file that the replica lacks is there from the start, with its whole size, and is filled in an extent at a time. The snapshot
// has a sum for each extent, and no byte is given to a reader until its extent has that sum. So the bytes may come from any
// peer or vault, and none of those is trusted. Until then a read fails at once with disk.ErrCold, and has its extent fetched next.
// Nothing here ever makes a reader wait for the network.
//
// The only durable state is a list of the files that may be incomplete (list.go). A file leaves it after it has been synced.
// After a crash, the sums tell which extents had arrived.
//
// On a bounded disk, files also leave again (archived.go).
package cold

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/replica/raftgroup/transfer"
)

// FS is a disk.Partial, which the machine's files must be read through.
type FS struct {
	vfs.FS

	mu  sync.Mutex
	dir string
	// byPath has the files that are not durably whole.
	byPath map[string]*file
	// open has the handles of each file.
	open  map[string][]*handle
	cache cache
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
func Over(base vfs.FS) *FS { return &FS{FS: base, open: map[string][]*handle{}, onMiss: func(spot) {}} }

// Lacking is how many bytes are not known to be here. It is 0 only once every file is durably whole or archived.
func (c *FS) Lacking() int64 { return c.lacking.Load() }

// Lacks implements disk.Partial.
func (c *FS) Lacks(path string) bool { return c.find(path) != nil }

// Holds reports whether some bytes of a file can be read. Unlike a read, it doesn't send for them.
func (c *FS) Holds(path string, from, end int64) bool {
	f := c.find(path)
	return f == nil || !f.Archived && len(c.missing(f, from, end)) == 0
}

func (c *FS) find(path string) *file {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.byPath[path]
}

// track replaces the files that are lacked, and gives those that are to be filled in.
func (c *FS) track(dir string, lacked []transfer.File) (files []*file) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, f := range c.byPath {
		f.dropped.Store(true)
	}
	c.dir, c.byPath = dir, make(map[string]*file, len(lacked))
	clear(c.open) // a later folder may have the same name
	var bytes int64
	for _, l := range lacked {
		if path := c.PathJoin(dir, l.Name); l.Archived {
			c.byPath[path] = &file{File: l, path: path}
			continue
		}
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
	c.untrackLocked(f, why)
}

func (c *FS) untrackLocked(f *file, why *atomic.Bool) {
	if c.byPath[f.path] != f {
		return
	}
	why.Store(true)
	delete(c.byPath, f.path)
	if f.Archived {
		return
	}
	bytes := int64(1)
	for i, p := range f.extents {
		if p != present {
			bytes += spot{f, i}.part().Size
		}
	}
	c.lacking.Add(-bytes)
}

// names lists the files that are being filled in, in order.
func (c *FS) names() (names []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, f := range c.byPath {
		if !f.Archived {
			names = append(names, f.Name)
		}
	}
	slices.Sort(names)
	return names
}

// has reports whether an extent is here, and reads it if nobody has yet.
func (c *FS) has(s spot) bool {
	if s.Archived {
		return c.cache.has(s.part())
	}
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
	return f.left == 0 && !f.Archived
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

// Stat implements vfs.FS.
func (c *FS) Stat(path string) (vfs.FileInfo, error) {
	info, err := c.FS.Stat(path)
	return c.find(path).describe(info, err)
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

// Remove implements vfs.FS.
func (c *FS) Remove(path string) error {
	c.drop(path)
	return c.FS.Remove(path)
}

func (c *FS) drop(path string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.open, path)
	if f := c.byPath[path]; f != nil {
		c.untrackLocked(f, &f.dropped)
	}
}
