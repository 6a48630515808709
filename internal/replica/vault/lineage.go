package vault

import (
	"maps"
	"slices"
)

// Lineage says where a lineage comes from.
type Lineage struct {
	// ID is the Raft group's.
	ID uint64 `json:"id,string"`
	// Parent is the lineage that this one was restored from, if that is known.
	Parent *Parting `json:"parent,omitempty"`
	// Earlier lists the lineages that are known to have begun before this one.
	Earlier []uint64 `json:"earlier,omitempty"`
	// Restores counts the outpost's restores up to the one that began this lineage, as far as it knew them.
	Restores int `json:"restores,omitempty"`
	// Unrecorded says that the vault has data of the lineage, but no intact record. Only ID is then set.
	Unrecorded bool `json:"-"`
}

// Parting is an index of a lineage's log. A child has the same commands up to there, and may have some more.
type Parting struct {
	Lineage uint64 `json:"lineage,string"`
	Index   uint64 `json:"index"`
}

// recordName names a record of a lineage. The serial lets one that is damaged be written again under a new name.
type recordName struct{ lineage, serial uint64 }

func (n recordName) String() string { return lineageShelf + join(n.lineage, n.serial) }

func parseRecordName(text string) (n recordName, ok bool) {
	ok = split(text, &n.lineage, &n.serial)
	return n, ok
}

func (v *Vault) putLineage(l Lineage, serial uint64) error {
	_, err := v.putJSON(recordName{l.ID, serial}.String(), l)
	return err
}

// Lineages lists the vault's lineages, in order of ID.
func (v *Vault) Lineages() ([]Lineage, error) {
	records, err := list(v, lineageShelf, "", "", parseRecordName)
	if err != nil {
		return nil, err
	}
	snapshots, err := list(v, snapshotShelf, "", "", parseSnapshotName)
	if err != nil {
		return nil, err
	}
	byID := map[uint64]Lineage{}
	for _, s := range snapshots {
		byID[s.Lineage] = Lineage{ID: s.Lineage, Unrecorded: true}
	}
	for _, name := range records {
		if known, seen := byID[name.lineage]; seen && !known.Unrecorded {
			continue
		}
		var l Lineage
		if err := v.getJSON(name.String(), &l); damaged(err) {
			l = Lineage{ID: name.lineage, Unrecorded: true}
		} else if err != nil {
			return nil, err
		}
		byID[name.lineage] = l
	}
	var all []Lineage
	for _, id := range slices.Sorted(maps.Keys(byID)) {
		all = append(all, byID[id])
	}
	return all, nil
}
