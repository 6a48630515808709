package disk

import (
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// alignment divides the offset, length and address of a read that passes the page cache by.
	alignment = 4 << 10
	// uncachedRead bounds one such read, since ext4 holds up writes to the file until it has ended.
	uncachedRead = 128 << 10
)

var alignedBuffers = sync.Pool{New: func() any {
	buf := make([]byte, uncachedRead+alignment)
	skip := -uintptr(unsafe.Pointer(&buf[0])) % alignment
	return (*[uncachedRead]byte)(buf[skip:])
}}

// CopyUncached copies the bytes [from, end) of a file as the disk has them, which is what a start
// after a power cut would read. It passes the page cache by, or else evicts those bytes from it.
// A file that is missing or too short is damaged.
func CopyUncached(to io.Writer, fs vfs.FS, path string, from, end int64) error {
	return copyUncached(to, fs, path, from, end, bypassCache)
}

func copyUncached(to io.Writer, fs vfs.FS, path string, from, end int64, bypass func(fd uintptr) error) error {
	f, err := fs.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return CorruptFile(path, "is missing")
	} else if err != nil {
		return err
	}
	defer f.Close()
	if info, err := f.Stat(); err != nil {
		return err
	} else if info.Size() < end {
		return CorruptFile(path, "is cut short")
	}
	if fd := f.Fd(); fd != vfs.InvalidFd && from < end && bypass(fd) != nil {
		_ = evict(fd, from, end) // a file system that can do neither, such as tmpfs, has no other way to its bytes
	}
	buf := alignedBuffers.Get().(*[uncachedRead]byte)
	defer alignedBuffers.Put(buf)
	for at := from - from%alignment; at < end; at += uncachedRead {
		need := min(end-at, uncachedRead)
		if n, err := f.ReadAt(buf[:(need+alignment-1)/alignment*alignment], at); int64(n) < need {
			if errors.Is(err, io.EOF) {
				return CorruptFile(path, "is cut short")
			}
			return fmt.Errorf("read %s: %w", path, err)
		}
		if _, err := to.Write(buf[max(from-at, 0):need]); err != nil {
			return err
		}
	}
	return nil
}
