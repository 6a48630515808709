package folder

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
)

// A data folder may be a mount point or a link, so its content is replaced and never the folder itself.
// The new content is built inside it, and one rename decides that it will take over. The moves that
// follow can be repeated, so whoever next holds the lock finishes them after a crash.

const (
	buildingFolder = "restoring" // new content that isn't whole yet
	incomingFolder = "restored"  // new content that takes over
	outgoingFolder = "outgoing"  // old content, until all of it has been moved here
	scratchFolder  = "reading"   // what a restore reads from vaults, before it has chosen
	asidePrefix    = DataFolder + ".old-"
)

// SetDataAside empties the data folder of a stopped replica, and gives the new path of what it
// had, or "" if it had nothing. That may be the last copy of something, so deleting it is left to the operator.
func SetDataAside(dir string) (aside string, err error) {
	data := filepath.Join(dir, DataFolder)
	if _, err := os.Stat(data); errors.Is(err, os.ErrNotExist) {
		return "", nil
	}
	return replaceData(vfs.Default, data, func(string) error { return nil })
}

// FinishReplacing completes a restore or a replacement that a crash cut short, if there is one.
// The caller must hold the folder's lock.
func (r *Replica) FinishReplacing() error {
	_ = os.RemoveAll(filepath.Join(r.DataDir, scratchFolder)) // it only takes room
	_, err := finishReplacing(vfs.Default, r.DataDir)
	return err
}

// OldData lists all that has been set aside in the replica's folder, oldest first.
func (r *Replica) OldData() (paths []string) {
	for _, dir := range []string{r.Dir, r.DataDir} {
		names, _ := vfs.Default.List(dir) // it only serves a reminder
		for _, name := range names {
			if strings.HasPrefix(name, asidePrefix) {
				paths = append(paths, filepath.Join(dir, name))
			}
		}
	}
	slices.Sort(paths)
	return paths
}

func checkNotReplacing(data string) error {
	if present(vfs.Default, data, incomingFolder) {
		return fmt.Errorf("a restore or a replacement of %s has not finished; start its replica, or run that command again", data)
	}
	return nil
}

// replaceData puts what build writes in the place of a data folder's content, which it sets aside.
// Nothing changes if build fails.
func replaceData(fs vfs.FS, data string, build func(dir string) error) (aside string, err error) {
	if _, err := finishReplacing(fs, data); err != nil {
		return "", err
	}
	building := fs.PathJoin(data, buildingFolder)
	if err := fs.RemoveAll(building); err != nil {
		return "", err
	}
	if err = disk.MakeDir(fs, building); err == nil {
		err = build(building)
	}
	if err == nil {
		err = filepath.WalkDir(building, func(path string, _ os.DirEntry, err error) error { return cmp.Or(err, ownLike(path, data)) })
	}
	if outgoing := fs.PathJoin(data, outgoingFolder); err == nil {
		err = cmp.Or(disk.MakeDir(fs, outgoing), ownLike(outgoing, data))
	}
	if err != nil {
		return "", errors.Join(err, fs.RemoveAll(building))
	}
	if err := fs.Rename(building, fs.PathJoin(data, incomingFolder)); err != nil {
		return "", err
	}
	return finishReplacing(fs, data)
}

func finishReplacing(fs vfs.FS, data string) (aside string, err error) {
	if !present(fs, data, incomingFolder) {
		// What root had begun to build is not the service's to remove, and is in no replica's way.
		if err := fs.RemoveAll(fs.PathJoin(data, buildingFolder)); !errors.Is(err, os.ErrPermission) {
			return "", err
		}
		return "", nil
	}
	if err := disk.SyncDir(fs, data); err != nil {
		return "", err
	}
	if present(fs, data, outgoingFolder) {
		if aside, err = setAside(fs, data); err != nil {
			return "", err
		}
	}
	incoming := fs.PathJoin(data, incomingFolder)
	if err := moveContent(fs, incoming, data); err != nil {
		return aside, err
	}
	return aside, errors.Join(fs.Remove(incoming), disk.SyncDir(fs, data))
}

// setAside moves the old content beside the data folder, or within it if that is a disk of its own.
func setAside(fs vfs.FS, data string) (aside string, err error) {
	outgoing := fs.PathJoin(data, outgoingFolder)
	if err := moveContent(fs, data, outgoing); err != nil {
		return "", err
	}
	if !hasData(fs, outgoing) {
		return "", errors.Join(fs.RemoveAll(outgoing), disk.SyncDir(fs, data))
	}
	name := asidePrefix + time.Now().UTC().Format("20060102T150405.000")
	aside = fs.PathJoin(fs.PathDir(data), name)
	if fs.Rename(outgoing, aside) != nil {
		aside = fs.PathJoin(data, name)
		if err := fs.Rename(outgoing, aside); err != nil {
			return "", err
		}
	}
	return aside, errors.Join(disk.SyncDir(fs, fs.PathDir(aside)), disk.SyncDir(fs, data))
}

func moveContent(fs vfs.FS, from, to string) error {
	names, err := content(fs, from)
	if err != nil {
		return err
	}
	for _, name := range names {
		if err := fs.Rename(fs.PathJoin(from, name), fs.PathJoin(to, name)); err != nil {
			return err
		}
	}
	return errors.Join(disk.SyncDir(fs, to), disk.SyncDir(fs, from))
}

// content lists a data folder, without what a replacement or the file system keeps there.
func content(fs vfs.FS, data string) ([]string, error) {
	names, err := fs.List(data)
	return slices.DeleteFunc(names, func(name string) bool {
		return slices.Contains([]string{buildingFolder, incomingFolder, outgoingFolder, scratchFolder, "lost+found"}, name) || strings.HasPrefix(name, asidePrefix)
	}), err
}

// hasData reports whether a data folder has anything but its mark. One that can't be listed may have.
func hasData(fs vfs.FS, data string) bool {
	names, err := content(fs, data)
	return err != nil && !errors.Is(err, os.ErrNotExist) ||
		slices.ContainsFunc(names, func(name string) bool { return !slices.Contains(ownerFiles, name) })
}

// present counts what can't be looked at as there, so that the step which uses it fails.
func present(fs vfs.FS, dir, name string) bool {
	_, err := fs.Stat(fs.PathJoin(dir, name))
	return !errors.Is(err, os.ErrNotExist)
}
