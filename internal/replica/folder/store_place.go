package folder

import (
	"fmt"
	"path/filepath"
	"slices"

	"meridian.example/meridian/internal/replica/vault"
)

// CheckOffMachine fails if a new store's folder would be on this machine's root file system, or on that of one of some folders, as it is while
// its share is not mounted. The operator can name that file system's mount point in on.
func CheckOffMachine(location string, own, on []string) error {
	if vault.IsBucket(location) {
		return nil
	}
	mount := mountOf(location)
	isIt := func(dir string) bool { at, err := placeOf(dir); return err == nil && at.Path == mount }
	if mount != "/" && !slices.ContainsFunc(own, func(dir string) bool { return mountOf(dir) == mount }) || slices.ContainsFunc(on, isIt) {
		return nil
	}
	return fmt.Errorf("%s is on this machine's own file system at %s, and would be lost with it; mount its share, or if that file system is the right one, add --on %[2]s", location, mount)
}

// mountOf gives the top of the file system that a folder is on, or would be made on.
func mountOf(dir string) string {
	for ; ; dir = filepath.Dir(dir) {
		if at, err := placeOf(dir); err == nil || dir == filepath.Dir(dir) {
			return at.Mount
		}
	}
}
