package disk

import (
	"errors"
	"fmt"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrMoved means that an open file is no longer at its path. It can still be written and synced,
// but a restart won't find it.
var ErrMoved = errors.New("was deleted, moved or replaced while it was open")

// CheckPlace checks that path still names the open file whose Stat gave opened.
func CheckPlace(fs vfs.FS, path string, opened os.FileInfo) (err error) {
	same := true
	if file, onDisk := opened.Sys().(*syscall.Stat_t); onDisk {
		same, err = names(path, file)
	} else {
		_, err = fs.Stat(path) // files in memory have no inodes to tell them apart
	}
	if errors.Is(err, os.ErrNotExist) || err == nil && !same {
		return fmt.Errorf("%s %w", path, ErrMoved)
	}
	return err
}
