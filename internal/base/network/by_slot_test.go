package network

import (
	"maps"
	"testing"
)

func TestValuesKeepTheirSlotsAcrossGaps(t *testing.T) {
	slots := SlotSet(0).With(1).With(3).With(4)
	b := ForSlots(slots, func(slot Slot) int { return 10 * int(slot) })
	want := map[Slot]int{1: 10, 3: 30, 4: 40}
	if got := maps.Collect(b.All()); !maps.Equal(got, want) {
		t.Errorf("it has %v", got)
	}
	for slot, next := range map[Slot]Slot{-1: 1, 0: 1, 1: 3, 2: 3, 3: 4, 4: 1, 6: 1} {
		if *b.At(slot) != want[slot] || slots.After(slot) != next {
			t.Errorf("slot %d has %d, and is followed by %d", slot, *b.At(slot), slots.After(slot))
		}
	}
	for least, first := range map[int]Slot{20: 3, 50: -1} {
		if got := b.Where(func(v int) bool { return v >= least }).First(); got != first {
			t.Errorf("the first slot with %d is %d", least, got)
		}
	}
}
