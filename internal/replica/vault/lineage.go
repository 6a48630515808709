package vault

import (
	"cmp"
	"maps"
	"slices"

	"meridian.example/meridian/internal/ledger/shipping"
)

// Lineage says where a lineage comes from. If the vault has its data but no intact record, only ID is set.
type Lineage = shipping.Lineage

// Parting is where a lineage parts from its parent.
type Parting = shipping.Parting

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
	c, err := v.census()
	return c.lineages, err
}

// NewestFirst lists the ids of the vault's lineages, from the last that began.
func (v *Vault) NewestFirst() (ids []uint64, _ error) {
	lineages, err := v.Lineages()
	slices.SortStableFunc(lineages, func(a, b Lineage) int {
		return cmp.Or(cmp.Compare(len(b.Earlier), len(a.Earlier)), cmp.Compare(b.Restores, a.Restores))
	})
	for _, l := range lineages {
		ids = append(ids, l.ID)
	}
	return ids, err
}

// census is what a vault has besides its log and its files.
type census struct {
	lineages []Lineage
	// recorded has the lineages with an intact record.
	recorded  map[uint64]bool
	snapshots []SnapshotName
}

func (v *Vault) census() (c census, err error) {
	records, err := list(v, lineageShelf, "", "", parseRecordName)
	if err == nil {
		c.snapshots, err = list(v, snapshotShelf, "", "", parseSnapshotName)
	}
	if err != nil {
		return c, err
	}
	byID := map[uint64]Lineage{}
	for _, s := range c.snapshots {
		byID[s.Lineage] = Lineage{ID: s.Lineage}
	}
	c.recorded = map[uint64]bool{}
	if v.Kind == KindVault { // a later record stands in for a damaged one, which may be slow to fail
		slices.Reverse(records)
	}
	for _, name := range records {
		if c.recorded[name.lineage] {
			continue
		}
		l := Lineage{ID: name.lineage}
		if _, err := v.getJSON(name.String(), &l); err != nil && !damaged(err) {
			return c, err
		} else if err == nil {
			c.recorded[name.lineage] = true
		}
		byID[name.lineage] = l
	}
	for _, id := range slices.Sorted(maps.Keys(byID)) {
		c.lineages = append(c.lineages, byID[id])
	}
	return c, nil
}
