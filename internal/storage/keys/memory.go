package keys

import (
	"meridian.example/meridian/internal/base/disk"
)

// Whatever is written from memory gets a fresh checksum, and is then trusted for ever, by the
// replicas that copy it too. So all that stays in memory for long is checked on its way out.

// check hashes a record with its key's hash. The checks of a memtable's rows are summed
// as they are put, and again as they are written.
func (r Record) check(keyHash uint64) uint64 {
	return mix(mix(keyHash^r.Fields, mixA)^r.Number, mixB) + mix(keyHash^uint64(r.Code), mixB)
}

func changedInMemory(what string) error { return disk.Corruptf("%s has changed in memory", what) }

// verify fails if what the table's contents say of a section has changed since it was added.
func (c *section) verify() error {
	if disk.Sum(c.appendListing(nil)) != c.listingSum {
		return changedInMemory("the description of a section of " + c.table.path)
	}
	return nil
}
