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

// SeatsPlace is that placement's slot, which no replica has.
const SeatsPlace = witness.MaxSlots - 1

func (s Seats) Placement(index uint64) uint64 {
	return index<<16 | uint64(s.Changing)<<8 | uint64(s.Staying)
}

func SeatsIn(placement uint64) Seats {
	return Seats{network.SlotSet(byte(placement)), network.SlotSet(byte(placement >> 8))}
}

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
