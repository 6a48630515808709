package check

import "hash/crc32"

// LeftFile is a file that a replica no longer has on its disk, as its snapshot describes it.
type LeftFile struct {
	Name string
	Size int64
	// CRC is the CRC-32C of its bytes.
	CRC uint32
}

// StoredCopy is what one store gives of such a file.
type StoredCopy struct {
	Store string
	Data  []byte
	// Excused says that a fault has damaged the store, and that it has had no time to be mended.
	Excused bool
}

// SawLeft judges a file that has left a replica's disk (R28). Two stores must give it back whole.
func (c *Checker) SawLeft(replica string, f LeftFile, copies [2]StoredCopy) {
	for _, stored := range copies {
		whole := int64(len(stored.Data)) == f.Size && crc32.Checksum(stored.Data, crc32.MakeTable(crc32.Castagnoli)) == f.CRC
		if !whole && !stored.Excused {
			c.Fail(RuleArchive, "%s has left the disk of %s, and %s doesn't give it back", f.Name, replica, stored.Store)
		}
	}
}

// SawDisk judges a replica's disk once all faults have ended. It may be over its bound only if no file that could leave is still there.
func (c *Checker) SawDisk(replica string, bound, used, couldLeave int64) {
	if used > bound && couldLeave > 0 {
		c.Fail(RuleArchive, "%s keeps %d bytes within a bound of %d, though %d could leave", replica, used, bound, couldLeave)
	}
}
