package cold

import (
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/replica/raftgroup/transfer"
)

// This file is for tools, which read a folder from outside its replica, and can wait.

// A Source gives what it has of a part, right or wrong. It may block.
type Source func(transfer.Part) []byte

// Fetch gives an extent from the first source that has it, or nil.
func Fetch(sources []Source, p transfer.Part) []byte {
	for _, source := range sources {
		if data := source(p); p.Fits(data) {
			return data
		}
	}
	return nil
}

// Reader reads a cold file of a folder, and takes what is missing there from some sources.
// If none has an extent, the error wraps disk.ErrCold. It has one caller at a time. With no FS it reads only the sources.
type Reader struct {
	FS      vfs.FS
	Dir     string
	File    transfer.File
	Sources []Source

	// data is the extent that a read has ended in the middle of.
	extent int
	data   []byte
}

// ReadAt implements io.ReaderAt.
func (r *Reader) ReadAt(buf []byte, offset int64) (int, error) {
	return readExtents(&r.File, buf, offset, func(extent int, into []byte, within int64) error {
		p := r.File.Extent(extent)
		if r.data == nil || r.extent != extent {
			if r.extent, r.data = extent, nil; r.FS != nil {
				r.data = onDisk(r.FS, r.FS.PathJoin(r.Dir, p.Name), &r.File, extent)
			}
			if r.data == nil {
				r.data = Fetch(r.Sources, p)
			}
		}
		if r.data == nil {
			why := "its replica was still fetching the history, and no other copy has what it lacks"
			if r.File.Archived {
				why = "a file has left its replica's disk, and neither the archive nor the vault gives it"
			}
			return fmt.Errorf("%s: %w", why, &disk.ColdRead{Path: p.Name, Offset: p.Offset})
		}
		if copy(into, r.data[within:]) == len(r.data[within:]) {
			r.data = nil
		}
		return nil
	})
}

// Close implements io.Closer. A Reader keeps no file open.
func (r *Reader) Close() error { return nil }

// Complete writes a whole copy of a lacked file from one folder to another. If the error wraps disk.ErrCold, it has written all that there is.
func Complete(fs vfs.FS, from, to string, f transfer.File, sources []Source) (err error) {
	if err := Place(fs, to, []transfer.File{f}); err != nil {
		return err
	}
	path := fs.PathJoin(to, f.Name)
	out, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	in := &Reader{FS: fs, Dir: from, File: f, Sources: sources}
	var lacking error
	for i := 0; i < len(f.Extents.Sums) && err == nil; i++ {
		p := f.Extent(i)
		if _, err = io.Copy(io.NewOffsetWriter(out, p.Offset), io.NewSectionReader(in, p.Offset, p.Size)); errors.Is(err, disk.ErrCold) {
			lacking, err = err, nil
		}
	}
	return cmp.Or(errors.Join(err, out.Sync(), out.Close(), disk.SyncDir(fs, fs.PathDir(path))), lacking)
}
