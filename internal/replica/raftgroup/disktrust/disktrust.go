// Package disktrust decides when a replica may act on its disk (R10). It is a state machine with no I/O and no clock.
//
// A disk is current if it is as the witness last saw it, and the replica has run nowhere else since (placement.go).
// Any other, as after a reboot, may be an old copy that has forgotten votes and acknowledgements. A replica goes through three stages:
//
//  1. It stays out of Raft until its placement is settled. With no witness, the peers must first have shown enough (shown.go, halves.go).
//  2. It takes part, but casts no vote in a term that the peers had already reached, nor for a log that is behind theirs.
//  3. Once its own log has caught up with theirs, its disk is current. A witnessed disk skips stage 2.
//
// The caller reports events with Open, Learn, Hear and Vouch, and then calls Advance. It stores Known whenever that has changed.
// journal/current-disks.md has the argument.
package disktrust

import (
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/raftgroup/raftlog"
	"meridian.example/meridian/internal/replica/raftgroup/witness"
)

// Standing is what a replica knows of its own disk.
type Standing byte

// The standings, as hellos carry them.
const (
	Empty   Standing = iota // it has nothing that it trusts, and is rejoining
	Unsure                  // its disk may be an old copy
	Current                 // it has every vote and entry that it ever acknowledged
	Standings
)

// Report is what a peer's hello says of its disk.
type Report struct {
	// Echo repeats the receiver's run. It proves that the hello was made after that run began,
	// and that it covers everything that the sender had received by then.
	Echo     uint64
	Standing Standing
	Term     uint64
	Last     raftlog.Point
	// Votes says that it knows itself to be a voter.
	Leading, Votes bool
	// Placements are those that it keeps. Informed says that it can't have lost one with an old disk.
	Placements witness.Placements
	Informed   bool
	// Hears has the replicas that it hears.
	Hears network.SlotSet
	// Steady has the voters at the end of its log, if those are all the members and none is changing. It is shown only to a fence.
	Steady network.SlotSet
}

// Group is the rest of the group, as a replica now sees it.
type Group struct {
	Seats Seats
	// Awaited has the peers that may know what an old copy of this replica's disk has forgotten.
	Awaited network.SlotSet
	// Peers has each slot's latest report.
	Peers [network.MaxReplicas]Report
	Halves
}

// Log is the state of the replica's own Raft log.
type Log struct {
	Term uint64
	Last raftlog.Point
	// JustRestored reports whether it comes from a backup, and no peer has joined it yet. It is called only if that matters.
	JustRestored func() bool
}

// Machine is what one process knows about whether its disk is current.
type Machine struct {
	slot   network.Slot
	random func() uint64
	run    uint64

	// witnessed says that the disk is as the witness last saw it, and that no later placement is known.
	witnessed bool
	// joined says that the replica has been let into Raft since its folder was opened.
	joined  bool
	current bool
	shown   shown
	placement
	halves
}

// New makes the machine of a process that has just started.
func New(slot network.Slot, random func() uint64) *Machine {
	m := &Machine{slot: slot, random: random}
	m.newRun()
	return m
}

// newRun draws a multiple of 4, since the previous release ignores any other.
func (m *Machine) newRun() { m.run = m.random()&^3 | 4 }

// Run tells this process's hellos from those of earlier ones. It changes when the peers must show their disks afresh.
func (m *Machine) Run() uint64 { return m.run }

// Current reports whether the disk has every vote and entry that the replica ever acknowledged.
func (m *Machine) Current() bool { return m.current }

// Witnessed reports whether the witness vouched for the disk as it was opened, and no later placement is known.
func (m *Machine) Witnessed() bool { return m.witnessed }

// Informed reports whether the replica can't have lost a placement with an old disk.
func (m *Machine) Informed() bool { return m.witnessed || m.settled }

// Standing is that of a replica whose folder is open.
func (m *Machine) Standing() Standing {
	if m.current {
		return Current
	}
	return Unsure
}

// Open says that the folder has been opened, at the start or again. The disk keeps some placements, and the witness had a record
// that matches the disk or doesn't.
func (m *Machine) Open(kept witness.Placements, saw witness.Record, matches bool) {
	m.known = m.known.Merge(kept).Merge(saw.Placements)
	seen := saw.Placements[m.slot]
	reopened := m.settled && m.own == seen
	m.joined, m.witnessed = false, matches && (saw.Placed || reopened) && m.known[m.slot] == seen
	switch {
	case m.witnessed:
		m.own = seen
	case m.current:
		m.doubt()
	}
}

// doubt forgets that the disk was current. It takes a new run, so that the peers show their disks afresh.
func (m *Machine) doubt() {
	*m = Machine{slot: m.slot, random: m.random, placement: placement{known: m.known}}
	m.newRun()
}

// GiveUp says that the replica has given its disk up, and is rejoining.
func (m *Machine) GiveUp() { *m = Machine{slot: m.slot, random: m.random, run: m.run} }

// Step is what the caller must do after Advance, in this order.
type Step struct {
	// SpendVote has the replica move up to Term and vote for itself in it. It may have voted for another in that term and forgotten.
	SpendVote bool
	Term      uint64
	// Join has it start Raft.
	Join bool
	// CaughtUp says that a disk with no witness has become current. The witness must hear of it before the peers do.
	CaughtUp bool
	// Start, if set, is to be recorded in the vault. If that succeeds, the caller says so with Granted.
	Start *Start
}

// Advance lets the replica do as much as what is known of its disk allows.
func (m *Machine) Advance(g *Group, own Log) (s Step) {
	term, floor := m.shown.floor(g.Awaited)
	if !m.joined {
		if !m.settle(g, own, &s) {
			return s
		}
		m.joined, s.Join = true, true
		if m.witnessed {
			m.current = true
			return s
		}
		if m.lacksADisk(g) && !own.JustRestored() {
			term = m.LeapFrom(max(term, own.Term))
		}
		s.SpendVote, s.Term = true, term
	}
	if !m.current && !own.Last.Less(floor) {
		m.current, s.CaughtUp = true, true
	}
	return s
}

// MayVoteFor reports whether a replica that takes part may vote for a log that ends at last.
func (m *Machine) MayVoteFor(awaited network.SlotSet, last raftlog.Point) bool {
	_, floor := m.shown.floor(awaited)
	return m.current || !last.Less(floor)
}

// Vouch takes an operator's word that the disk is current. It reports false if that was known. Otherwise the
// caller must advance, and then leap.
func (m *Machine) Vouch() bool {
	if m.current {
		return false
	}
	m.draw(vouchedLeap)
	m.current, m.settled = true, true
	return true
}
