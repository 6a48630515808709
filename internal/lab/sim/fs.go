package sim

import (
	"os"
	goruntime "runtime"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// osLike lets the links read a ledger that has just been closed, and the shipper a log, and fails that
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
	// closedBy is nil while the file is open.
	closedBy stack
}

func (f *osLikeFile) Close() error {
	f.closedBy = callers()
	return f.File.Close()
}

func (f *osLikeFile) ReadAt(p []byte, offset int64) (int, error) {
	switch {
	case f.closedBy == nil:
		return f.File.ReadAt(p, offset)
	case callers().has("raftlog.(*Log).Fetch"), f.closedBy.has("/internal/ledger.(*Ledger).Close") && callers().has("/internal/link."):
		return 0, os.ErrClosed
	}
	panic("read of a closed file")
}

// A stack is kept as program counters, because printing one takes a lock that all tests share.
type stack []uintptr

func callers() stack {
	s := make(stack, 64)
	return s[:goruntime.Callers(2, s)]
}

func (s stack) has(function string) bool {
	for frames := goruntime.CallersFrames(s); ; {
		frame, more := frames.Next()
		if found := strings.Contains(frame.Function, function); found || !more {
			return found
		}
	}
}
