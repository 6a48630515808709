// Package witness remembers, outside a replica's disk, how far that disk has got (R10). An old
// copy of a disk looks valid by itself, so only an outside record can expose it. A witness may
// forget everything, as it does at a reboot, but must never return a state older than the last one
// recorded.
package witness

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

// Memory is the witness of a simulated machine. Its zero value has seen
// nothing, so a reboot is a new Memory. One goroutine may use it at a time.
type Memory struct {
	state DiskState
	seen  bool
}

// Last gives the last state recorded, if there is one.
func (m *Memory) Last() (DiskState, bool) { return m.state, m.seen }

// Record remembers the disk's state.
func (m *Memory) Record(state DiskState) error {
	m.state, m.seen = state, true
	return nil
}
