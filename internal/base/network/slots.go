package network

import (
	"cmp"
	"fmt"
	"iter"
	"math/bits"
)

// Slot is a replica's number within its outpost, less one. A replica keeps its slot when another is removed,
// so a slot is neither a count nor a place in a list of the members. A negative slot stands for no replica.
type Slot int

// SlotNumbered is the slot of the replica that people know by a number.
func SlotNumbered[N int | uint32 | uint64](number N) Slot { return Slot(number) - 1 }

// Number is what people know the replica by: 2 for "mars/2".
func (s Slot) Number() int { return int(s) + 1 }

// Slotted yields the slots and values of a list that is indexed by slot, and so has a place for each removed replica too.
func Slotted[T any](list []T) iter.Seq2[Slot, T] {
	return func(yield func(Slot, T) bool) {
		for i, value := range list {
			if !yield(Slot(i), value) {
				return
			}
		}
	}
}

// SlotSet has a bit for each of some slots of one outpost.
type SlotSet uint16

// FirstSlots has the slots below n.
func FirstSlots(n int) SlotSet { return 1<<n - 1 }

// Has is false for a negative slot.
func (s SlotSet) Has(slot Slot) bool { return slot >= 0 && s>>slot&1 != 0 }

// With adds a slot.
func (s SlotSet) With(slot Slot) SlotSet { return s | 1<<slot }

// Without takes a slot out.
func (s SlotSet) Without(slot Slot) SlotSet { return s &^ (1 << slot) }

// Count is how many slots there are.
func (s SlotSet) Count() int { return bits.OnesCount16(uint16(s)) }

// End is the slot after the last.
func (s SlotSet) End() int { return bits.Len16(uint16(s)) }

// First is the lowest slot, or -1 if there is none.
func (s SlotSet) First() Slot { return (s & -s).Last() }

// Last is the highest slot, or -1 if there is none.
func (s SlotSet) Last() Slot { return Slot(s.End() - 1) }

// Place is where a slot comes in a list of just these slots.
func (s SlotSet) Place(slot Slot) int { return (s & FirstSlots(int(slot))).Count() }

// After is the next slot, going round from the last to the first, or -1 if there is none.
func (s SlotSet) After(slot Slot) Slot { return cmp.Or(s&^FirstSlots(slot.Number()), s).First() }

// All yields the slots in order.
func (s SlotSet) All() iter.Seq[Slot] {
	return func(yield func(Slot) bool) {
		for slot := range Slot(s.End()) {
			if s.Has(slot) && !yield(slot) {
				return
			}
		}
	}
}

// Listed has the slots of the outpost's replicas that have not been removed.
func (o Outpost) Listed() (listed SlotSet) {
	for slot, r := range Slotted(o.Replicas) {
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
