package disk

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Recorder is a file system that remembers the checksum of each write, until
// Verify has read it back. That finds damage in any format, and is safe for
// concurrent use. Files written through it must not be renamed.
type Recorder struct {
	vfs.FS

	mu    sync.Mutex
	files map[string]*writes
}

// writes is the writes to one file that Verify has not checked yet.
type writes struct {
	list []write
	end  int64 // no write reaches beyond this offset
}

type write struct {
	from, to int64
	sum      uint32
}

// Record wraps fs.
func Record(fs vfs.FS) *Recorder { return &Recorder{FS: fs, files: map[string]*writes{}} }

// Create implements vfs.FS.
func (r *Recorder) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	r.forget(path)
	f, err := r.FS.Create(path, category)
	return r.watch(path, f, err)
}

// OpenReadWrite implements vfs.FS.
func (r *Recorder) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := r.FS.OpenReadWrite(path, category, options...)
	return r.watch(path, f, err)
}

// Remove implements vfs.FS.
func (r *Recorder) Remove(path string) error {
	r.forget(path)
	return r.FS.Remove(path)
}

func (r *Recorder) forget(path string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.files, path)
}

func (r *Recorder) watch(path string, f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.files[path] == nil {
		r.files[path] = &writes{}
	}
	return &recordedFile{File: f, mu: &r.mu, writes: r.files[path]}, nil
}

// Verify checks that the first size bytes of a file are as they were written. Those bytes must
// no longer change. Each write is checked only once, by the first call that covers it.
func (r *Recorder) Verify(path string, size int64) error {
	due := r.take(path, size)
	if len(due) == 0 {
		return nil
	}
	f, err := r.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return CorruptFile(path, "is missing")
	} else if err != nil {
		return err
	}
	defer f.Close()
	var buf []byte
	for _, w := range due {
		buf = slices.Grow(buf[:0], int(w.to-w.from))[:w.to-w.from]
		n, err := f.ReadAt(buf, w.from)
		if n < len(buf) && !errors.Is(err, io.EOF) {
			return fmt.Errorf("read %s: %w", path, err)
		}
		if n < len(buf) || Sum(buf) != w.sum {
			return CorruptFile(path, "no longer holds what was written at offset %d", w.from)
		}
	}
	return nil
}

func (r *Recorder) take(path string, size int64) (due []write) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if ws := r.files[path]; ws != nil {
		var later []write
		for _, w := range ws.list {
			if w.to <= size {
				due = append(due, w)
			} else {
				later = append(later, w)
			}
		}
		ws.list = later
	}
	return due
}

type recordedFile struct {
	vfs.File
	mu     *sync.Mutex
	writes *writes
	offset int64 // of the next Write
}

// Write takes the checksum before it writes, since a vfs.File may modify data.
func (f *recordedFile) Write(data []byte) (int, error) {
	f.remember(f.offset, data)
	n, err := f.File.Write(data)
	f.offset += int64(n)
	return n, err
}

func (f *recordedFile) WriteAt(data []byte, offset int64) (int, error) {
	f.remember(offset, data)
	return f.File.WriteAt(data, offset)
}

func (f *recordedFile) remember(offset int64, data []byte) {
	w, ws := write{offset, offset + int64(len(data)), Sum(data)}, f.writes
	f.mu.Lock()
	defer f.mu.Unlock()
	if w.from < ws.end {
		ws.list = slices.DeleteFunc(ws.list, func(old write) bool { return old.from < w.to && w.from < old.to })
	}
	ws.list, ws.end = append(ws.list, w), max(ws.end, w.to)
}
