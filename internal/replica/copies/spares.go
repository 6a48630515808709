package copies

import (
	"slices"
	"sync"

	pb "go.etcd.io/raft/v3/raftpb"

	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/raftgroup/cold"
	"meridian.example/meridian/internal/replica/raftgroup/transfer"
	"meridian.example/meridian/internal/replica/vault"
)

// spares has every copy that has been added. Whichever is chosen, the others may have the bytes that it lacks.
func (s *Set) spares() *vault.Spares {
	spares := new(vault.Spares)
	for _, disk := range s.Disks {
		spares.Add(disk)
	}
	for _, c := range s.All {
		from := s.sources[c]
		if from.vault == nil && from.dir != "" {
			spares.Add(func(p transfer.Part) []byte { return raftgroup.ReadPart(s.FS, from.dir, p) })
		}
		if from.dir != "" {
			spares.Logs = append(spares.Logs, func(first, last uint64) []*pb.Entry { return raftgroup.CommittedIn(s.FS, from.dir, first, last) })
		}
	}
	if s.Archive != nil {
		spares.AddArchive(*s.Archive)
	}
	for _, v := range s.vaults {
		spares.AddVault(v)
	}
	return spares
}

// listed gives the test of whether the restored outpost's vault lists a file. A restore from the vault alone would go on with what that has of it.
func (s *Set) listed() func(transfer.File) bool {
	if s.kept == nil {
		return nil
	}
	lister := sync.OnceValue(s.kept.Lister)
	return func(f transfer.File) bool {
		listed, _ := lister()(&f)
		return listed
	}
}

// stored gives the test of whether the restored outpost's own stores have an archived file, which then stays off its disk (R28).
//
// If a backup or another vault could stand in for them, it reads every extent, since this is the last chance to use that copy.
// Otherwise it is enough that a store lists the whole file, and damage is left to the scrubs.
func (s *Set) stored() func(transfer.File) bool {
	var stores []cold.Source
	var listers []func() func(*transfer.File) bool
	if s.kept != nil {
		stores, listers = append(stores, s.kept.Parts(0).Read), append(listers, sync.OnceValue(func() func(*transfer.File) bool {
			lists := s.kept.Lister()
			return func(f *transfer.File) bool { _, whole := lists(f); return whole }
		}))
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
