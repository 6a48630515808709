package gate

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"
)

func TestNothingOverdrawsALaneOrIsLostToIt(t *testing.T) {
	gone, cancel := context.WithCancel(t.Context())
	cancel()
	rapid.Check(t, func(t *rapid.T) {
		const size = 8 * Large
		lanes, slots := []*Lane{NewLane(size, size/2, 2), NewLane(size, 0, 0)}, make([]Slot, 6)
		for range 50 {
			lane, slot, bytes := rapid.SampledFrom(lanes).Draw(t, "lane"), &slots[rapid.IntRange(0, 5).Draw(t, "slot")], rapid.Int64Range(0, size).Draw(t, "bytes")
			switch was := *slot; rapid.IntRange(0, 3).Draw(t, "step") {
			case 0:
				if got := slot.Take(lane, bytes); got && (slot.Bytes() < bytes || !slot.In(lane)) || !got && *slot != was {
					t.Fatalf("the slot is %v after Take gave %v", slot, got)
				}
			case 1:
				slot.Await(gone, lane, bytes, 0)
			case 2:
				slot.ShrinkTo(bytes)
			default:
				lane.Narrow(bytes)
			}
			if lane.Used() > size {
				t.Fatalf("%d bytes are taken", lane.Used())
			}
		}
		for i := range slots {
			slots[i].Release()
		}
		for _, lane := range lanes {
			if lane.Narrow(size); !new(Slot).Take(lane, size) {
				t.Fatal("the lane is not whole again")
			}
		}
	})
}

func TestNoCallPassesOneThatWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lane := NewLane(4*Large, 4*Large, 1)
		var first, waiting Slot
		first.Take(lane, Large)
		granted := make(chan bool)
		go func() { granted <- waiting.Await(t.Context(), lane, 4*Large, time.Second) }()
		if synctest.Wait(); new(Slot).Take(lane, Small) || new(Slot).Await(t.Context(), lane, Small, time.Hour) {
			t.Error("a later call got in, or joined a line that was full")
		}
		if first.Release(); !<-granted {
			t.Error("the call that waited has no room")
		}
	})
}

func TestCallsThatCouldOnlyBlockEachOtherDoNotBothWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lane, start := NewLane(12*Large, 8*Large, 10), time.Now()
		var first, second Slot
		first.Take(lane, 6*Large)
		second.Take(lane, 6*Large)
		granted := make(chan bool)
		go func() { granted <- first.Await(t.Context(), lane, 8*Large, time.Hour) }()
		synctest.Wait()
		second.Await(t.Context(), lane, 8*Large, time.Hour)
		if second.Release(); !<-granted || time.Since(start) > 0 {
			t.Error("they waited for each other")
		}
	})
}
