package vault

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/raftgroup/cold"
	"meridian.example/meridian/internal/replica/raftgroup/transfer"
)

// Each replica merges tables of keys at its own pace, so one may merge a table that leaves another, and then no longer lists it.
// The log therefore describes every table that may leave. Whichever replica uploads keeps all of those in the vault, and whichever leads keeps them in the archive.
// Volumes count as tables here, since a replica may have yet to write one that has left another.

const tablePrefix, volumePrefix = "keys/", "streams/volume-"

// tables has files by name.
type tables map[string]transfer.File

func describeTables(files []transfer.File) (described [][]byte) {
	for _, f := range files {
		if strings.HasPrefix(f.Name, tablePrefix) || strings.HasPrefix(f.Name, volumePrefix) {
			described = append(described, f.Extents.Append(wire.Uint(wire.Int(wire.Bytes(nil, f.Name), f.Size), f.Sum)))
		}
	}
	return described
}

func readTables(described [][]byte) tables {
	all := make(tables, len(described))
	for _, data := range described {
		in := wire.Reader{Rest: data}
		f := transfer.File{File: disk.File{Name: string(in.Bytes()), Size: in.Int(), Cold: true}, Sum: uint32(in.Below(1 << 32))}
		if f.Extents = transfer.ReadExtents(&in, f.Size); in.Close() == nil && f.MayWait() {
			all[f.Name] = f
		}
	}
	return all
}

func (t tables) inOrder() []transfer.File {
	return slices.SortedFunc(maps.Values(t), func(a, b transfer.File) int { return cmp.Compare(a.Name, b.Name) })
}

// addTables has an upload include the tables that this replica has merged. They are read only if the vault must be mended, or is new.
func (u *uploader) addTables(held *raftgroup.HeldSnapshot, v *View, vault *Vault) {
	merged := readTables(v.Tables)
	for _, f := range held.Files {
		delete(merged, f.Name)
	}
	sources := []cold.Source{vault.Parts(v.Lineage).Read}
	if u.Archive.Store != nil {
		sources = append(sources, u.archiveIn(u.Archive.Store).Read)
	}
	for _, f := range merged.inOrder() {
		held.Files = append(held.Files, raftgroup.HeldFile{File: f, Content: &cold.Reader{File: f, Sources: sources}})
	}
}

// readerOf reads a listing's files, and turns to the vault for a table that this replica has merged.
func (a *archivist) readerOf(listing *raftgroup.Listing) func(transfer.Part) ([]byte, error) {
	return func(p transfer.Part) ([]byte, error) {
		data, err := listing.Read(p)
		if err == nil || errors.Is(err, disk.ErrCold) {
			return data, err
		}
		if vault, unopened := a.open(); unopened == nil {
			if data = vault.Parts(listing.Lineage).Read(p); data != nil {
				return data, nil
			}
		}
		return nil, err
	}
}
