package cold

import (
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/replica/raftgroup/transfer"
)

const (
	// ListName is the list of files that may be incomplete. It is in the machine's folder, so it goes wherever they go.
	ListName    = "lacking"
	listVersion = 1
)

// Defer durably notes that a machine's folder lacks some files, which must have Extents. What it has under their names may stay.
func Defer(fs vfs.FS, dir string, files []transfer.File) error {
	var names []string
	for _, f := range files {
		if !f.Archived {
			names = append(names, f.Name)
		}
	}
	return errors.Join(writeList(fs, dir, names), Place(fs, dir, files))
}

// Place makes empty files where there are none. It syncs nothing, since every start does the same.
func Place(fs vfs.FS, dir string, files []transfer.File) error {
	made := map[string]bool{}
	for _, f := range files {
		path := fs.PathJoin(dir, f.Name)
		if folder := fs.PathDir(path); !made[folder] {
			if made[folder] = true; folder != dir {
				if err := disk.MakeDir(fs, folder); err != nil {
					return err
				}
			}
		}
		if _, err := fs.Stat(path); errors.Is(err, os.ErrNotExist) {
			empty, err := fs.Create(path, vfs.WriteCategoryUnspecified)
			if err != nil {
				return err
			}
			_ = empty.Close() // nothing was written
		}
	}
	return nil
}

func writeList(fs vfs.FS, dir string, names []string) error {
	path := fs.PathJoin(dir, ListName)
	if len(names) == 0 {
		return fs.RemoveAll(path) // if a power cut brings it back, its files are only read again
	}
	data := wire.Uint(nil, len(names))
	for _, name := range names {
		data = wire.Bytes(data, name)
	}
	return disk.WriteFile(fs, path, listVersion, data)
}

// Lacked picks those of a snapshot's files that its folder may not have whole, the archived ones included. If the list is damaged, that is all that are cold.
func Lacked(fs vfs.FS, dir string, files []transfer.File) (lacked []transfer.File, _ error) {
	data, err := disk.ReadFile(fs, fs.PathJoin(dir, ListName), listVersion)
	if errors.Is(err, os.ErrNotExist) {
		data, err = wire.Uint(nil, 0), nil
	} else if errors.Is(err, disk.ErrVersion) {
		return nil, err
	}
	in, listed := wire.Reader{Rest: data}, map[string]bool{}
	for range in.Count() {
		listed[string(in.Bytes())] = true
	}
	damaged := err != nil || in.Close() != nil
	for _, f := range files {
		if f.MayWait() && (f.Archived || damaged || listed[f.Name]) {
			lacked = append(lacked, f)
		}
	}
	return lacked, nil
}
