package disktrust

import (
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/raftgroup/witness"
)

// Seats says which slots the group has. The rules of R10 count peers by it, and not by Raft's members, which
// a replica that is starting knows only as far as it has replayed its log.
//
// It travels as one more placement, behind the index of the entry that made it so. So it only rises, and it is
// kept on the disk and in the witness, shown in every hello, and inherited by a replica that rejoins.
type Seats struct {
	Staying network.SlotSet
	// Changing has the slot that is being added or removed, if any.
	Changing network.SlotSet
}

// seatsPlace is that placement's slot, which no replica has.
const seatsPlace = witness.MaxSlots - 1

// SeatsIn gives the seats among some placements. A group that has never changed its size has none.
func SeatsIn(p witness.Placements) (_ Seats, ok bool) {
	return Seats{network.SlotSet(byte(p[seatsPlace])), network.SlotSet(byte(p[seatsPlace] >> 8))}, p[seatsPlace] != 0
}

// NoteSeats takes in the seats that the entry at an index has made.
func (m *Machine) NoteSeats(s Seats, index uint64) {
	m.known[seatsPlace] = max(m.known[seatsPlace], index<<16|uint64(s.Changing)<<8|uint64(s.Staying))
}

// All has every slot.
func (s Seats) All() network.SlotSet { return s.Staying | s.Changing }

// Enough reports whether some slots are half of the group, rounded down, and that many more. During
// a change they must be so both with and without the slot that changes, since other replicas may count either way.
func (s Seats) Enough(slots network.SlotSet, more int) bool {
	return (slots&s.Staying).Count() >= s.Staying.Count()/2+more && (slots&s.All()).Count() >= s.All().Count()/2+more
}

// MayDecide reports whether some slots may have been a majority. During a change, either way of counting makes one.
func (s Seats) MayDecide(slots network.SlotSet) bool {
	return Seats{Staying: s.Staying}.Enough(slots, 1) || Seats{Staying: s.All()}.Enough(slots, 1)
}
