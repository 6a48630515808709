package folder

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A disk or a share that is not mounted looks like an empty folder on the disk beneath it.

// dataPlaceFile records the place of the data folder at the replica's last start.
const dataPlaceFile = "data-place.toml"

// place is where a folder really is.
type place struct {
	// Path has no links in it, and Mount is the top of its file system.
	Path  string `toml:"path"`
	Mount string `toml:"mount"`
	Inode int64  `toml:"inode"`
}

func placeOf(dir string) (p place, err error) {
	if dir, err = filepath.Abs(dir); err == nil {
		p.Path, err = filepath.EvalSymlinks(dir)
	}
	var info, above syscall.Stat_t
	if err == nil {
		err = syscall.Stat(p.Path, &info)
	}
	p.Mount, p.Inode = p.Path, int64(info.Ino)
	for err == nil && p.Mount != "/" && syscall.Stat(filepath.Dir(p.Mount), &above) == nil && above.Dev == info.Dev {
		p.Mount = filepath.Dir(p.Mount)
	}
	return p, err
}

// lacks reports whether the folder would be on the file system of a mount point, if that were mounted.
func (p place) lacks(mount string) bool {
	return len(mount) > len(p.Mount) && strings.HasPrefix(p.Path+"/", mount+"/")
}

// CheckMounted fails if the data folder is empty only because its disk is not there. The replica would
// otherwise fill the disk beneath, and the real one would hide that data whenever it came back.
func (r *Replica) CheckMounted() error {
	target, _ := os.Readlink(r.DataDir)
	now, err := placeOf(r.DataDir)
	if target != "" && errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("%s is a link to %s, which is not there; mount its disk, or make that folder on a new one", r.DataDir, target)
	}
	record := filepath.Join(r.Dir, dataPlaceFile)
	var was place
	if known := err == nil && ReadTOML(record, &was) == nil; !known || hasData(vfs.Default, r.DataDir) {
		return nil
	}
	// A mount of a folder from the same disk can be told only by the folder that the link leads to.
	own, _ := placeOf(r.Dir)
	if now.lacks(was.Mount) || target != "" && now.Path == was.Path && now.Mount == own.Mount && now.Inode != was.Inode {
		return fmt.Errorf("%s is empty, and the disk that it was on is not mounted at %s; mount it or a new one, or else remove %s to use the disk beneath", r.DataDir, now.Path, record)
	}
	return nil
}

// notePlace keeps the record for CheckMounted. A full disk must not stop a start, so it does without.
func (r *Replica) notePlace() {
	record := filepath.Join(r.Dir, dataPlaceFile)
	var was place
	if now, err := placeOf(r.DataDir); err == nil && (ReadTOML(record, &was) != nil || was != now) {
		_ = WriteTOML(record, now)
	}
}

// sharesFile records the mount points that have taken the replica's backups, since a share need not be in /etc/fstab.
const sharesFile = "backup-shares.toml"

// checkShare fails if a backup at a place would lie beneath a share that took an earlier one. Otherwise it
// records the place's own share, if it can: a full disk or a dead one must not stop a backup.
func (r *Replica) checkShare(at place) error {
	var known struct {
		Mounts []string `toml:"mounts"`
	}
	record := filepath.Join(r.Dir, sharesFile)
	_ = ReadTOML(record, &known)
	if i := slices.IndexFunc(known.Mounts, at.lacks); i >= 0 {
		return fmt.Errorf("%s is not mounted, as it was for an earlier backup; mount it, or else remove %s to use the disk beneath", known.Mounts[i], record)
	}
	if own, _ := placeOf(r.Dir); at.Mount != own.Mount && !slices.Contains(known.Mounts, at.Mount) {
		known.Mounts = append(known.Mounts, at.Mount)
		_ = WriteTOML(record, known)
	}
	return nil
}

// CheckIntended fails unless a backup in the folder to is known to be on the file system that is meant. On is that file
// system's mount point, if the operator has named it. A mount point with nothing mounted on it is a folder like any other,
// so a first backup in a folder needs either that name or some sign that the folder is the real one.
func (r *Replica) CheckIntended(to, on string) error {
	at, err := placeOfDestination(to)
	if err != nil {
		return err
	}
	if on != "" {
		if named, err := placeOf(on); err != nil || named.Path != at.Mount {
			return fmt.Errorf("%s is on the file system that is mounted at %s, not at %s; mount the share, or correct --on", to, at.Mount, on)
		}
		return nil
	}
	own, _ := placeOf(r.Dir)
	switch {
	case !r.Network.Outposts[r.Home].Remote(): // a trial on one machine
	case at.Path == at.Mount, strings.HasPrefix(own.Path+"/", at.Path+"/"), holdsBackup(at.Path):
	default:
		return fmt.Errorf("this is the first backup in %s, which is on the file system that is mounted at %s; if a share belongs there, mount it, "+
			"and if that file system is the right one, add --on %[2]s", at.Path, at.Mount)
	}
	return nil
}

// placeOfDestination gives the place of a backup's folder, or of the one above it if it is new.
func placeOfDestination(to string) (place, error) {
	if err := checkLocal(to); err != nil {
		return place{}, err
	}
	at, err := placeOf(to)
	if parent := filepath.Dir(filepath.Clean(to)); errors.Is(err, os.ErrNotExist) {
		if at, err = placeOf(parent); errors.Is(err, os.ErrNotExist) {
			return at, fmt.Errorf("%s is not there; mount its share, or make that folder first", parent)
		}
	}
	return at, err
}

// holdsBackup reports whether a folder is a backup, or has one directly in it.
func holdsBackup(dir string) bool {
	names, _ := vfs.Default.List(dir)
	return slices.ContainsFunc(append(names, "."), func(name string) bool {
		_, err := os.Stat(filepath.Join(dir, name, backupFile))
		return err == nil
	})
}

// missingMount gives the mount point in a table of file systems, as /etc/fstab has it, that should hold a folder and doesn't.
func (p place) missingMount(table string) string {
	for line := range strings.Lines(table) {
		fields := strings.Fields(line)
		if len(fields) < 4 || strings.HasPrefix(fields[0], "#") {
			continue
		}
		// A bound folder may be of the same file system as the one above it, mounted or not.
		bound := slices.ContainsFunc(strings.Split(fields[3], ","), func(option string) bool { return option == "bind" || option == "rbind" })
		if mount := filepath.Clean(strings.ReplaceAll(fields[1], `\040`, " ")); !bound && p.lacks(mount) {
			return mount
		}
	}
	return ""
}
