// Package witness remembers, outside a replica's disk, how far that disk has
// got (R10). An old copy of a disk looks valid from inside, so only such a
// memory can expose it. A witness may forget, as it does at a reboot, but must
// never give anything older than the last mark that it was told.
package witness

// DiskState is the state of a replica's disk after a sync.
type DiskState struct {
	// Lineage and ID say which replica the disk belongs to.
	Lineage, ID uint64
	// Seq counts the log's writes. Unlike the last index, it never falls.
	Seq                   uint64
	Term, Vote, LastIndex uint64
}

// Memory is the witness of a simulated machine. Its zero value has seen
// nothing, so a reboot is a new Memory. One goroutine may use it at a time.
type Memory struct {
	mark DiskState
	seen bool
}

// Last gives the last mark noted, if there is one.
func (m *Memory) Last() (DiskState, bool) { return m.mark, m.seen }

// Record remembers a mark.
func (m *Memory) Record(mark DiskState) error {
	m.mark, m.seen = mark, true
	return nil
}
