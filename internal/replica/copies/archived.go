package copies

import (
	"slices"
	"sync"

	"meridian.example/meridian/internal/replica/raftgroup/cold"
	"meridian.example/meridian/internal/replica/raftgroup/transfer"
	"meridian.example/meridian/internal/replica/vault"
)

// stored gives the test of whether the restored outpost's own stores have an archived file, which then stays off its disk (R28).
//
// If a backup or another vault could stand in for them, it reads every extent, since this is the last chance to use that copy.
// Otherwise it is enough that a store lists the whole file, and damage is left to the scrubs.
func (s *Set) stored() func(transfer.File) bool {
	var stores []cold.Source
	var listers []func() func(*transfer.File) bool
	if s.kept != nil {
		stores, listers = append(stores, s.kept.Parts(0).Read), append(listers, sync.OnceValue(s.kept.Lister))
	}
	if s.Archive != nil {
		stores, listers = append(stores, s.Archive.Read), append(listers, sync.OnceValue(s.Archive.Lister))
	}
	if slices.ContainsFunc(s.vaults, func(v *vault.Vault) bool { return v != s.kept }) {
		listers = nil
	}
	return func(f transfer.File) bool {
		for _, lister := range listers {
			if lister()(&f) {
				return true
			}
		}
		for extent := range f.Extents.Sums {
			if cold.Fetch(stores, f.Extent(extent)) == nil {
				return false
			}
		}
		return true
	}
}
