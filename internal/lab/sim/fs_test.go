package sim

import (
	"bytes"
	"os"
	"runtime/debug"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// osLike lets the links read a ledger that has just been closed, and fails that
// read as a real disk does. Any other read of a closed file panics, as in a
// MemFS: it is a bug, and a caller that logs or retries an error would hide it.
type osLike struct{ vfs.FS }

func (fs osLike) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return likeOS(fs.FS.Create(name, category))
}

func (fs osLike) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return likeOS(fs.FS.Open(name, options...))
}

func (fs osLike) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return likeOS(fs.FS.OpenReadWrite(name, category, options...))
}

func likeOS(f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &osLikeFile{File: f}, nil
}

type osLikeFile struct {
	vfs.File
	closed, withLedger bool
}

func (f *osLikeFile) Close() error {
	f.closed, f.withLedger = true, calledBy("/internal/ledger.(*Ledger).Close(")
	return f.File.Close()
}

func (f *osLikeFile) ReadAt(p []byte, offset int64) (int, error) {
	switch {
	case !f.closed:
		return f.File.ReadAt(p, offset)
	case f.withLedger && calledBy("/internal/link."):
		return 0, os.ErrClosed
	}
	panic("read of a closed file")
}

func calledBy(name string) bool { return bytes.Contains(debug.Stack(), []byte(name)) }
