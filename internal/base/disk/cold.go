package disk

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrCold means that a read needs bytes of a cold file which this replica has yet to fetch (R28). That is neither damage
// nor an answer. The bytes have been sent for, so the same read can work later.
var ErrCold = errors.New("old data has not been fetched yet")

// ColdRead is the ErrCold of one read.
type ColdRead struct {
	Path   string
	Offset int64
	// Archived says that the file has left the disk, so what is fetched of it stays only while the cache has room.
	Archived bool
}

func (c *ColdRead) Error() string {
	return fmt.Sprintf("%v: %s at offset %d", ErrCold, c.Path, c.Offset)
}
func (c *ColdRead) Unwrap() error { return ErrCold }

// Partial is a file system that may lack parts of cold files. Such a file can be opened, and has its whole size.
type Partial interface {
	vfs.FS
	// Lacks reports whether reads of a file may fail with ErrCold.
	Lacks(path string) bool
}

// Lacks is Partial's, for any file system.
func Lacks(fs vfs.FS, path string) bool {
	p, ok := fs.(Partial)
	return ok && p.Lacks(path)
}

// Lacks implements Partial.
func (r *Recorder) Lacks(path string) bool { return Lacks(r.FS, path) }
