package cold

import (
	"errors"
	"fmt"
	"os"
	"slices"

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
	names := make([]string, len(files))
	for i, f := range files {
		names[i] = f.Name
	}
	return errors.Join(writeList(fs, dir, names), place(fs, dir, files))
}

// place makes empty files where there are none. It syncs nothing, since every start does the same.
func place(fs vfs.FS, dir string, files []transfer.File) error {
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

// Lacked picks those of a snapshot's files that its folder may not have whole. If the list is damaged, that is all that are cold.
func Lacked(fs vfs.FS, dir string, files []transfer.File) ([]transfer.File, error) {
	data, err := disk.ReadFile(fs, fs.PathJoin(dir, ListName), listVersion)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	} else if errors.Is(err, disk.ErrVersion) {
		return nil, err
	}
	in, listed := wire.Reader{Rest: data}, map[string]bool{}
	for range in.Count() {
		listed[string(in.Bytes())] = true
	}
	damaged := err != nil || in.Close() != nil
	return slices.DeleteFunc(slices.Clone(files), func(f transfer.File) bool { return !f.MayWait() || !damaged && !listed[f.Name] }), nil //nolint:nilerr // The sums tell.
}

// A Source gives what it has of a part, right or wrong. It may block.
type Source func(transfer.Part) []byte

// Complete writes a whole copy of a lacked file from one folder to another, and takes what is missing from the first source that has it.
// It is for tools, which can wait. If no source has an extent, the error wraps disk.ErrCold.
func Complete(fs vfs.FS, from, to string, f transfer.File, sources []Source) (err error) {
	if err := place(fs, to, []transfer.File{f}); err != nil {
		return err
	}
	path := fs.PathJoin(to, f.Name)
	out, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, out.Sync(), out.Close(), disk.SyncDir(fs, fs.PathDir(path))) }()
	for extent := range f.Extents.Sums {
		p := f.Extent(extent)
		data := onDisk(fs, fs.PathJoin(from, f.Name), &f, extent)
		for i := 0; data == nil && i < len(sources); i++ {
			if data = sources[i](p); !f.Holds(p.Offset, data) {
				data = nil
			}
		}
		if data == nil {
			return fmt.Errorf("its replica was still fetching the history, and no other copy has what it lacks: %w", &disk.ColdRead{Path: f.Name, Offset: p.Offset})
		}
		if _, err := out.WriteAt(data, p.Offset); err != nil {
			return err
		}
	}
	return nil
}
