package disktrust

import (
	"time"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/raftgroup/raftlog"
)

// A group that is split between two buildings has two more rules for a disk with no witness (R27).
//
// Half of the group may have taken over, so that the other half knows nothing of what this disk has forgotten.
// Hearing every peer is then not enough. The vault must agree, unless a peer that would have taken part is current.
//
// And three of four may go on without the fourth. Any two majorities of four share two disks, so one old disk can hide
// neither an entry nor a vote. The two peers must first store a distant term, which is the fence. Otherwise one of them could
// still commit an entry on this replica's forgotten word. journal/takeover-model.md has the argument.

// FourthPatience is how long the fourth replica gets to boot. Hearing it is better, since that survives two old disks.
const FourthPatience = 30 * time.Second

// Halves is what matters about buildings. Its zero value is a group that names none.
type Halves struct {
	// Guarded says that the group names its buildings, and has a vault.
	Guarded bool
	// Mates has the other replicas in this one's building.
	Mates network.SlotSet
	// Unfinished says that the disk is in the middle of a takeover. It may have forgotten how that ended, so only an operator can tell.
	Unfinished bool
	// Up has the peers that are heard now.
	Up  network.SlotSet
	Now time.Duration
	// Steady gives Report.Steady for the replica's own log.
	Steady func() network.SlotSet
}

// Start asks the vault to record the replica's placement.
type Start struct {
	Placement uint64
	// Furthest is the end of the furthest of three logs, which must have all that the vault has. It is set only if Fenced.
	Furthest raftlog.Point
	Fenced   bool
}

// halves is the machine's part in those rules.
type halves struct {
	// fence is the term that the peers must store, or 0.
	fence uint64
	// threeSince is when the fourth replica was first missed, if missed is set.
	threeSince time.Duration
	missed     bool
	// asked is the last request to the vault, and granted the last that it has recorded.
	asked, granted Start
}

// Fence is the term that a peer must store before it shows its disk, or 0.
func (m *Machine) Fence() uint64 {
	if m.settled {
		return 0
	}
	return m.fence
}

// AwaitsVault reports whether the replica has heard enough of its peers, and waits for the vault.
func (m *Machine) AwaitsVault() bool { return !m.settled && m.asked != m.granted }

// Granted says that the vault has recorded a start.
func (m *Machine) Granted(s Start) { m.granted = s }

// mayAsk reports whether the vault has recorded a start, and otherwise asks for that. The caller must keep to one request at a time.
func (m *Machine) mayAsk(start Start, s *Step) bool {
	if m.asked = start; m.granted != start {
		s.Start = &start
	}
	return m.granted == start
}

// needsVault reports whether some of the group may have taken over unknown to all the peers, although this disk was among them.
func (m *Machine) needsVault(g *Group, own Log) bool {
	splits := func(slots network.SlotSet) bool { return slots.Count() == 2 || slots.Count() == 4 }
	if !g.Guarded || !splits(g.Seats.Staying) && !splits(g.Seats.All()) {
		return false
	}
	current := m.heardWho(g, func(_ network.Slot, r *Report) bool { return r.Echo == m.run && r.Standing == Current })
	mates := g.Mates & g.Awaited
	if g.Seats.Staying.Count() > 2 && (mates != 0 && mates&^current == 0 || g.Awaited&^current == 0) {
		return false
	}
	_, floor := m.shown.floor(g.Awaited)
	return (floor.Index > 0 || own.Last.Index > 0) && !own.JustRestored() // a group that has just been founded or restored has no past
}

// threeOfFour reports whether the replica may go on without one of its three peers, and works towards that.
func (m *Machine) threeOfFour(g *Group, own Log, s *Step) bool {
	if m.own == 0 { // a later placement has come to light
		m.fence = 0
	}
	two := g.Up & g.Awaited & m.heardWho(g, func(_ network.Slot, r *Report) bool { return r.Standing != Empty })
	var hears network.SlotSet
	for slot := range two.All() {
		hears |= g.Peers[slot].Hears
	}
	if !g.Guarded || g.Seats.Staying.Count() != 4 || g.Seats.Changing != 0 || two.Count() != 2 || (hears|g.Up)&g.Awaited&^two != 0 {
		m.missed = false
		return false
	}
	term, floor := m.shown.floor(g.Awaited)
	if m.fence == 0 {
		if !m.missed {
			m.missed, m.threeSince = true, g.Now
		}
		if g.Now-m.threeSince >= FourthPatience {
			m.draw(0)
			m.fence, m.shown, m.drawnAmong = m.LeapFrom(max(term, own.Term)), shown{}, 0
			m.newRun()
			s.SpendVote, s.Term = true, m.fence
		}
		return false
	}
	steady := m.heardWho(g, func(_ network.Slot, r *Report) bool { return r.Steady == g.Seats.Staying })
	if two&^steady != 0 || g.Steady() != g.Seats.Staying {
		return false
	}
	if floor.Less(own.Last) {
		floor = own.Last
	}
	return m.mayAsk(Start{Placement: m.own, Furthest: floor, Fenced: true}, s)
}

// passesFence reports whether a peer has stored what it must before its log counts.
func (m *Machine) passesFence(r *Report) bool {
	return m.Fence() == 0 || r.Standing == Empty || r.Term >= m.fence && r.Placements[m.slot] == m.own
}
