package folder

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// InheritingFS is the machine's disk, on which root gives each new file and folder to the owner of the folder that it is in.
// It is for commands that write beside a replica that may be running.
func InheritingFS() vfs.FS { return inheritingFS{vfs.Default} }

type inheritingFS struct{ vfs.FS }

func (fs inheritingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	if err := inheritOwner(name); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

// MkdirAll gives away only the last folder, since disk.MakeDir makes one at a time.
func (fs inheritingFS) MkdirAll(dir string, mode os.FileMode) error {
	if err := fs.FS.MkdirAll(dir, mode); err != nil {
		return err
	}
	return inheritOwner(dir)
}

func inheritOwner(path string) error { return ownLike(path, filepath.Dir(path)) }
