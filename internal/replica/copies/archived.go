package copies

import (
	"slices"

	"meridian.example/meridian/internal/replica/raftgroup/cold"
	"meridian.example/meridian/internal/replica/raftgroup/transfer"
	"meridian.example/meridian/internal/replica/vault"
)

// sampledFiles is how many archived files a restore tries, to tell a store that has them from one that was made again.
const sampledFiles = 16

// stored gives the test of whether the restored outpost's own stores have an archived file, which then stays off its disk (R28).
//
// If a backup or another vault could stand in for them, it reads every extent, since this is the last chance to use that copy.
// Otherwise there is nothing to choose, so it reads a few, and leaves the rest to the scrub.
func (s *Set) stored() func(transfer.File) bool {
	var stores []cold.Source
	if s.Archive != nil {
		stores = append(stores, s.Archive)
	}
	if s.kept != nil {
		stores = append(stores, s.kept.Parts(0).Read)
	}
	thorough := slices.ContainsFunc(s.vaults, func(v *vault.Vault) bool { return v != s.kept })
	sampled := 0
	return func(f transfer.File) bool {
		if sampled++; !thorough && sampled > sampledFiles {
			return true
		}
		for extent := range f.Extents.Sums {
			if cold.Fetch(stores, f.Extent(extent)) == nil {
				thorough = true
				return false
			} else if !thorough {
				break
			}
		}
		return true
	}
}
