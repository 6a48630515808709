package network

import (
	"cmp"
	"fmt"
	"iter"
	"math/bits"
)

// SlotSet has a bit for each of some slots of one outpost.
type SlotSet uint16

// FirstSlots has the slots below n.
func FirstSlots(n int) SlotSet { return 1<<n - 1 }

// Has is false for a negative slot.
func (s SlotSet) Has(slot int) bool { return slot >= 0 && s>>slot&1 != 0 }

// With adds a slot.
func (s SlotSet) With(slot int) SlotSet { return s | 1<<slot }

// Without takes a slot out.
func (s SlotSet) Without(slot int) SlotSet { return s &^ (1 << slot) }

// Count is how many slots there are.
func (s SlotSet) Count() int { return bits.OnesCount16(uint16(s)) }

// End is the slot after the last.
func (s SlotSet) End() int { return bits.Len16(uint16(s)) }

// First is the lowest slot, or -1 if there is none.
func (s SlotSet) First() int { return (s & -s).End() - 1 }

// After is the next slot, going round from the last to the first, or -1 if there is none.
func (s SlotSet) After(slot int) int { return cmp.Or(s&^FirstSlots(slot+1), s).First() }

// All yields the slots in order.
func (s SlotSet) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for slot := range s.End() {
			if s.Has(slot) && !yield(slot) {
				return
			}
		}
	}
}

// Listed has the slots of the outpost's replicas that have not been removed.
func (o Outpost) Listed() (listed SlotSet) {
	for slot, r := range o.Replicas {
		if !r.Removed {
			listed = listed.With(slot)
		}
	}
	return listed
}

// Removed has the other slots.
func (o Outpost) Removed() SlotSet { return FirstSlots(len(o.Replicas)) &^ o.Listed() }

// Present lists the replicas that have not been removed.
func (o Outpost) Present() (present []Replica) {
	for slot := range o.Listed().All() {
		present = append(present, o.Replicas[slot])
	}
	return present
}

// CheckSlotsOf fails if n has dropped a slot that an earlier file had. A removed replica stays in the file, so that the others keep their numbers.
func (n *Network) CheckSlotsOf(earlier *Network) error {
	for i, was := range earlier.Outposts[:min(len(earlier.Outposts), len(n.Outposts))] {
		if has := len(n.Outposts[i].Replicas); has < len(was.Replicas) && n.Outposts[i].Edition == was.Edition {
			return fmt.Errorf("the network file gives %s %d replicas, and it has %d; use `meridian replica remove`", was.Name, has, len(was.Replicas))
		}
	}
	return nil
}
