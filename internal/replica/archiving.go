package replica

import (
	"sync/atomic"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/archiving"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/raftgroup/transfer"
)

// pins joins a replica to the archivist of its vault.Keeper, and tells its Raft group which files may leave the disk (R28).
type pins struct {
	state   *state
	group   *groupRef
	control committer
	reports *atomic.Pointer[backlogView]
	bound   *diskBound
}

// Pins implements vault.ArchivingReplica.
func (p pins) Pins() (now archiving.State, ok bool) {
	l := p.state.ledger.Load()
	if l == nil || l.Format() < ledger.Format7 {
		return now, false
	}
	archiving.Part.Read(l, func(s *archiving.State) { now = *s })
	return now, true
}

// CommitPins implements vault.ArchivingReplica.
func (p pins) CommitPins(c archiving.Command, done func(error)) {
	p.control.commit(ledger.Control{Part: archiving.Part.Command(c)}, done)
}

// Listing implements vault.ArchivingReplica.
func (p pins) Listing() *raftgroup.Listing { return p.group.Load().Listing() }

// Indexed implements vault.ArchivingReplica.
func (p pins) Indexed() int64 { return p.bound.indexed.Load() }

// HurrySnapshot implements vault.ArchivingReplica.
func (p pins) HurrySnapshot() {
	if l := p.state.ledger.Load(); l != nil {
		l.HurrySnapshot()
	}
}

// Owed implements vault.ArchivingReplica.
func (p pins) Owed() func(name string) bool {
	l := p.state.ledger.Load()
	if l == nil {
		return func(string) bool { return true }
	}
	var reported []entry.Number
	s := l.Summary()
	if heard := p.reports.Load(); heard != nil && heard.lastClosing == s.Closings.ID() {
		reported = heard.parcels
	}
	return ledger.OwedFiles(s, reported)
}

// verified gives raftgroup.Config's Verified. A replica that names no archive keeps what it has.
func (v *vaulting) verified() func() map[uint64]bool {
	if v.pins == nil {
		return nil
	}
	return v.keeper.Released
}

// pinning reports whether the vault must prune nothing, since files are being verified, or its newest snapshot may lack a table that has been.
// A pin that no archivist will end doesn't count.
func (v *vaulting) pinning() bool {
	pins, kept := v.archived.Load(), v.shipped.Load().Snapshots
	return v.pins != nil && len(pins.Pinned) > 0 || len(kept) > 0 && kept[0].Index < pins.TablesAt
}

// readArchive gives raftgroup.Config's ReadArchive.
func (v *vaulting) readArchive() func(transfer.Part, func([]byte)) {
	if v.pins == nil {
		return nil
	}
	return v.keeper.ReadArchive
}
