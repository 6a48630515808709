package network

import "iter"

// BySlot has a value for each of some slots of one outpost. A removal leaves a gap among
// the slots, so a place in a list is no slot, and BySlot shows none. The zero value is empty.
type BySlot[T any] struct {
	slots  SlotSet
	values []T
}

// ForSlots gathers a value for each slot.
func ForSlots[T any](slots SlotSet, value func(slot Slot) T) BySlot[T] {
	values := make([]T, 0, slots.Count())
	for slot := range slots.All() {
		values = append(values, value(slot))
	}
	return BySlot[T]{slots, values}
}

// Slots says which slots have a value.
func (b BySlot[T]) Slots() SlotSet { return b.slots }

// At gives a slot's value, or a zero value if it has none.
func (b BySlot[T]) At(slot Slot) *T {
	if !b.slots.Has(slot) {
		return new(T)
	}
	return &b.values[b.slots.Place(slot)]
}

// All yields the slots in order, with their values.
func (b BySlot[T]) All() iter.Seq2[Slot, T] {
	return func(yield func(Slot, T) bool) {
		for slot := range b.slots.All() {
			if !yield(slot, *b.At(slot)) {
				return
			}
		}
	}
}

// Where has the slots whose values match.
func (b BySlot[T]) Where(matches func(T) bool) (slots SlotSet) {
	for slot, value := range b.All() {
		if matches(value) {
			slots = slots.With(slot)
		}
	}
	return slots
}
