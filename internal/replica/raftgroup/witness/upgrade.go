package witness

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// Releases up to format 3 name a witness after the data folder, and keep only a DiskState in it.
const versionByFolder = 1

// Inherit takes over the witness that an earlier release kept for the folder dir, and deletes it, so that it can't
// go stale. It can still expose an old disk. Replicas in containers may share that witness, so owns must say whether an id is this replica's.
func (f *File) Inherit(networkID, dir string, owns func(id uint64) bool) error {
	path, err := pathByFolder(dir)
	if err != nil {
		return err
	}
	old, err := open(path, 0, versionByFolder, networkID)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrInUse) {
		return nil
	} else if err != nil {
		return err
	}
	defer old.Close()
	var saw DiskState
	if !old.read(&saw) || !owns(saw.ID) {
		return nil
	}
	// After a step back to that release there are two.
	if own, ok := f.Last(); !ok || own.Before(saw) {
		if err := f.Record(Record{DiskState: saw, Placements: own.Placements}); err != nil {
			return err
		}
	}
	return os.Remove(path)
}

func pathByFolder(dir string) (string, error) {
	dir, err := filepath.Abs(dir)
	return pathOf(resolve(dir)), err
}

// resolve follows the symbolic links in as much of path as exists.
func resolve(path string) string {
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		return resolved
	}
	if parent := filepath.Dir(path); parent != path {
		return filepath.Join(resolve(parent), filepath.Base(path))
	}
	return path
}
