package network

import (
	"errors"
	"fmt"
	"path"
	"strings"
)

// checkStores requires two stores for the files that leave a bounded disk (R28). `vault create` looks further into whether they fail separately.
// A file that is still to be emulated has no addresses yet, and gets its vault later.
func (o Outpost) checkStores(emulated bool) error {
	emulated = emulated || o.Replicas[0].API == ""
	switch {
	case o.Disk != 0 && o.Archive == "":
		return errors.New(`disk needs an archive for the files that leave it, such as archive = "s3://bucket/prefix"`)
	case o.Archive != "" && !o.HasVault() && (o.Vault != "" || !emulated):
		return errors.New("an archive needs a vault, since a file leaves the disks only for two stores")
	case o.Archive != "" && (within(o.Archive, o.Vault) || within(o.Vault, o.Archive)):
		return errors.New("the archive and the vault are in the same place; they must fail separately")
	case o.Disk != 0 && o.Disk < LeastDisk && !emulated:
		return fmt.Errorf(`disk must be at least "%d GiB"`, LeastDisk>>30)
	}
	return nil
}

func within(place, other string) bool {
	return other != "" && strings.HasPrefix(path.Clean(place)+"/", path.Clean(other)+"/")
}
