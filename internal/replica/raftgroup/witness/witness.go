// Package witness remembers, outside a replica's disk, how far that disk has got (R10). An old
// copy of a disk looks valid by itself, so only an outside record can expose it. A witness may
// forget everything, as it does at a reboot, but must never return a state older than the last one
// recorded. It knows nothing of what the replica has done on other machines. The peers do: see Placements.
package witness

// MaxSlots is the size of the largest group.
const MaxSlots = 9

// DiskState is the state of a replica's disk after a sync.
type DiskState struct {
	// Lineage and ID say which replica the disk belongs to.
	Lineage, ID uint64
	// Seq counts the log's writes. Unlike the last index, it never falls.
	Seq                   uint64
	Term, Vote, LastIndex uint64
}

// Matches reports whether a disk in the state has is the one that a witness saw last. A process that
// was killed during a sync leaves its disk one write ahead.
func (saw DiskState) Matches(has DiskState) bool {
	return has == saw || has.Lineage == saw.Lineage && has.ID == saw.ID && has.Seq == saw.Seq+1 && has.Term >= saw.Term
}

// Before reports whether saw is an earlier state than later of one slot's disk.
func (saw DiskState) Before(later DiskState) bool {
	return saw.Lineage == later.Lineage && (saw.ID < later.ID || saw.ID == later.ID && saw.Seq < later.Seq)
}

// Placements has the number of each slot's latest placement, or 0 if none is known. A placement is
// a spell in which one witness sees all of a replica's writes. A later one has a higher number.
type Placements [MaxSlots]uint64

// Merge gives all that either knows.
func (p Placements) Merge(other Placements) Placements {
	for slot := range p {
		p[slot] = max(p[slot], other[slot])
	}
	return p
}

// Record is what a witness remembers. The placement of the replica's own slot is the witness's.
type Record struct {
	DiskState
	Placements Placements
	// Placed says that any later start of the replica elsewhere has drawn a placement. A record
	// without it, as is a rebuilt replica's first, only exposes an old disk to the next process.
	Placed bool
}

// Memory is the witness of a simulated machine, or of one process. Its zero value has seen
// nothing, so a reboot is a new Memory. One goroutine may use it at a time.
type Memory struct {
	record Record
	seen   bool
}

// Last gives the last record, if there is one.
func (m *Memory) Last() (Record, bool) { return m.record, m.seen }

// Place says where it is kept.
func (*Memory) Place() string { return "its witness" }

// Record remembers the disk's state.
func (m *Memory) Record(r Record) error {
	m.record, m.seen = r, true
	return nil
}
