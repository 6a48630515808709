package disk

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// CopyWithoutBypass is CopyUncached on a file system that refuses direct reads.
func CopyWithoutBypass(to io.Writer, fs vfs.FS, path string, from, end int64) error {
	return copyUncached(to, fs, path, from, end, func(uintptr) error { return errors.ErrUnsupported })
}
