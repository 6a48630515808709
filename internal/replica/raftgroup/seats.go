package raftgroup

import (
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/raftgroup/disktrust"
)

func (ms members) seats() (s disktrust.Seats) {
	for slot, m := range network.Slotted(ms) {
		if m.changing() {
			s.Changing = s.Changing.With(slot)
		} else if !m.vacant {
			s.Staying = s.Staying.With(slot)
		}
	}
	return s
}

// seats gives the newest that this replica knows. A group that has never changed its size has no such placement.
func (g *Group) seats() disktrust.Seats {
	switch noted, ok := disktrust.SeatsIn(g.trust.Known()); {
	case g.replica != nil && g.takeover.pair != nil:
		return g.takeover.pair.seats()
	case ok:
		return noted
	case g.replica != nil:
		return g.replica.members().seats()
	}
	listed, _ := g.config.Listed()
	for slot := range listed.All() { // one that the file marks as removed may not have left yet
		listed |= g.peers[slot].hello.members.seats().All()
	}
	return disktrust.Seats{Staying: listed}
}

// awaited has the peers that may know what an old copy of this replica's disk has forgotten. Each change is known
// to all who stay through it, so they lead on to the newest seats. That fails only for a replica that was once
// alone, which therefore waits for any peer in the network file.
func (g *Group) awaited() network.SlotSet {
	if peers := g.seats().All().Without(g.config.Slot); peers != 0 {
		return peers
	}
	listed, _ := g.config.Listed()
	return listed.Without(g.config.Slot)
}

// followSeats works out whom this replica talks to, and who counts towards a majority.
func (g *Group) followSeats() {
	s := g.seats()
	listed, _ := g.config.Listed()
	contacts, counted := (listed | s.All()).Without(g.config.Slot), s.Staying
	for slot := range (network.SlotSet(g.contacts.Swap(uint32(contacts))) &^ contacts).All() {
		g.peers[slot] = peer{}
	}
	if r := g.replica; r != nil {
		counted |= s.Changing & r.members().counted()
	} else if shown := g.countedByPeers(); shown != 0 { // the file may list a replica that has yet to join
		counted = shown
	}
	g.counted.Store(uint32(counted))
}

// countedByPeers has the slots that any peer with a current disk counts.
func (g *Group) countedByPeers() (slots network.SlotSet) {
	for slot := range network.Slotted(g.peers) {
		if h := &g.peers[slot].hello; g.isUp(slot) && h.standing == disktrust.Current && h.votes(slot) {
			slots |= h.members.counted()
		}
	}
	return slots
}

// Counted has the slots of which an acknowledgement promises a majority. It takes no lock.
func (g *Group) Counted() network.SlotSet { return network.SlotSet(g.counted.Load()) }

func (g *Group) size() int { return g.Counted().Count() }

func (g *Group) isPeer(slot network.Slot) bool { return network.SlotSet(g.contacts.Load()).Has(slot) }

func (g *Group) hasPeers() bool { return g.contacts.Load() != 0 }
