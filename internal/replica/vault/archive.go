package vault

import (
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/replica/raftgroup/transfer"
)

// archiveShelf is all that an archive has beside its marker.
const archiveShelf = "cold/"

// Archive is the second store of the files that have left an outpost's disks, of which the vault is the first (R28).
// It has an object for each extent, named after its file, its place and its sum. So it needs no manifest and no lineage, and nothing prunes it.
type Archive struct{ vault *Vault }

// OpenArchive opens an outpost's archive.
func OpenArchive(s Store, owner Owner) (Archive, error) {
	v, err := openAs(s, owner, KindArchive)
	if errors.Is(err, ErrMissing) {
		err = fmt.Errorf("no archive is at %s: it is not mounted, or was never made: %w", s, ErrMissing)
	}
	return Archive{v}, err
}

func archivedName(p transfer.Part) string {
	return archiveShelf + shardOf(p.Name).prefix() + join(xxh3.HashString(p.Name), uint64(p.Offset), p.Sum)
}

// Read gives an extent that has its sum, or nil.
func (a Archive) Read(p transfer.Part) []byte {
	data, _ := a.get(p)
	return data
}

// Empty reports whether the archive lists no extent.
func (a Archive) Empty() bool {
	for s := range shard(shards) {
		if names, _ := list(a.vault, archiveShelf+s.prefix(), "", "", func(name string) (string, bool) { return name, true }); len(names) > 0 {
			return false
		}
	}
	return true
}

// Lister gives the test of whether the archive lists every extent of a file. It reads none, and lists each shard once.
func (a Archive) Lister() func(*transfer.File) bool {
	listed := map[shard]map[uint64]bool{}
	return func(f *transfer.File) bool {
		s := shardOf(f.Name)
		if listed[s] == nil {
			shelf := archiveShelf + s.prefix()
			names, _ := list(a.vault, shelf, "", "", func(name string) (uint64, bool) { return xxh3.HashString(shelf + name), true }) // what can't be listed is missing
			listed[s] = make(map[uint64]bool, len(names))
			for _, name := range names {
				listed[s][name] = true
			}
		}
		for extent := range f.Extents.Sums {
			if !listed[s][xxh3.HashString(archivedName(f.Extent(extent)))] {
				return false
			}
		}
		return true
	}
}

// get takes an extent that is missing for damage.
func (a Archive) get(p transfer.Part) ([]byte, error) {
	data, err := a.vault.get(archivedName(p))
	if err != nil {
		return nil, err
	} else if !p.Fits(data) {
		return nil, disk.Corruptf("%s in %s fails its checksum", archivedName(p), a.vault)
	}
	return data, nil
}

// secure makes sure that the archive gives an extent back. It calls read only if the extent has to be written.
func (a Archive) secure(p transfer.Part, read func(transfer.Part) ([]byte, error)) error {
	if _, err := a.get(p); !damaged(err) {
		return err
	}
	data, err := read(p)
	if err != nil {
		return unreadError{err}
	}
	// A Put may keep the damaged object that is there, which is then deleted.
	name := archivedName(p)
	if err = a.vault.put(name, data); err == nil {
		_, err = a.get(p)
	}
	if damaged(err) {
		if err = a.vault.remove(name); err == nil {
			err = a.vault.put(name, data)
		}
		if err == nil {
			_, err = a.get(p)
		}
	}
	return err
}

// unreadError is the replica's failure to give an extent, and not the archive's to take it.
type unreadError struct{ error }

func (u unreadError) Unwrap() error { return u.error }
