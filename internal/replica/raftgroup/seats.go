package raftgroup

import "meridian.example/meridian/internal/base/network"

// seats says which slots the group has. The rules of R10 count peers by it, and not by Raft's members, which
// a replica that is starting knows only as far as it has replayed its log.
//
// It travels as one more placement, behind the index of the entry that made it so. So it only rises, and it is
// kept on the disk and in the witness, shown in every hello, and inherited by a replica that rejoins.
type seats struct {
	staying network.SlotSet
	// changing has the slot that is being added or removed, if any.
	changing network.SlotSet
}

// seatsPlace is that placement's slot, which no replica has.
const seatsPlace = maxReplicas - 1

func (s seats) placement(index uint64) uint64 {
	return index<<16 | uint64(s.changing)<<8 | uint64(s.staying)
}

func seatsIn(placement uint64) seats {
	return seats{network.SlotSet(byte(placement)), network.SlotSet(byte(placement >> 8))}
}

func (s seats) all() network.SlotSet { return s.staying | s.changing }

// enough reports whether some slots are half of the group, rounded down, and that many more. During
// a change they must be so both with and without the slot that changes, since other replicas may count either way.
func (s seats) enough(slots network.SlotSet, more int) bool {
	return (slots&s.staying).Count() >= s.staying.Count()/2+more && (slots&s.all()).Count() >= s.all().Count()/2+more
}

// mayDecide reports whether some slots may have been a majority. During a change, either way of counting makes one.
func (s seats) mayDecide(slots network.SlotSet) bool {
	return seats{staying: s.staying}.enough(slots, 1) || seats{staying: s.all()}.enough(slots, 1)
}

func (ms members) seats() (s seats) {
	for slot, m := range network.Slotted(ms) {
		if m.changing() {
			s.changing = s.changing.With(slot)
		} else if !m.vacant {
			s.staying = s.staying.With(slot)
		}
	}
	return s
}

// seats gives the newest that this replica knows. A group that has never changed its size has no such placement.
func (g *Group) seats() seats {
	switch placement := g.placement.known[seatsPlace]; {
	case placement != 0:
		return seatsIn(placement)
	case g.replica != nil:
		return g.replica.members().seats()
	}
	listed, _ := g.config.Listed()
	for slot := range listed.All() { // one that the file marks as removed may not have left yet
		listed |= g.peers[slot].hello.members.seats().all()
	}
	return seats{staying: listed}
}

// awaited has the peers that may know what an old copy of this replica's disk has forgotten. Each change is known
// to all who stay through it, so they lead on to the newest seats. That fails only for a replica that was once
// alone, which therefore waits for any peer in the network file.
func (g *Group) awaited() network.SlotSet {
	if peers := g.seats().all().Without(g.config.Slot); peers != 0 {
		return peers
	}
	listed, _ := g.config.Listed()
	return listed.Without(g.config.Slot)
}

// followSeats works out whom this replica talks to, and who counts towards a majority.
func (g *Group) followSeats() {
	s := g.seats()
	listed, _ := g.config.Listed()
	contacts, counted := (listed | s.all()).Without(g.config.Slot), s.staying
	for slot := range (network.SlotSet(g.contacts.Swap(uint32(contacts))) &^ contacts).All() {
		g.peers[slot] = peer{}
	}
	if r := g.replica; r != nil {
		counted |= s.changing & r.members().counted()
	} else if shown := g.countedByPeers(); shown != 0 { // the file may list a replica that has yet to join
		counted = shown
	}
	g.counted.Store(uint32(counted))
}

// countedByPeers has the slots that any peer with a current disk counts.
func (g *Group) countedByPeers() (slots network.SlotSet) {
	for slot := range network.Slotted(g.peers) {
		if h := &g.peers[slot].hello; g.isUp(slot) && h.standing == standingCurrent && h.votes(slot) {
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
