package gate

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"meridian.example/meridian/internal/base/memory"
)

func TestNothingOverdrawsALaneOrIsLostToIt(t *testing.T) {
	gone, cancel := context.WithCancel(t.Context())
	cancel()
	rapid.Check(t, func(t *rapid.T) {
		const size = 8 * Large
		budget := memory.New(0)
		budget.Resize(int64(memory.Buffers.Rank) + size)
		lanes, slots := []*Lane{NewLane(budget.Share(memory.Buffers), 2), laneOf(size, 0)}, make([]Slot, 6)
		for range 50 {
			lane, slot, bytes := rapid.SampledFrom(lanes).Draw(t, "lane"), &slots[rapid.IntRange(0, 5).Draw(t, "slot")], rapid.Int64Range(0, size).Draw(t, "bytes")
			allowed := max(lane.Held(), lane.Limit())
			switch was := *slot; rapid.IntRange(0, 3).Draw(t, "step") {
			case 0:
				if got := slot.Take(lane, bytes); got && (slot.Bytes() < bytes || !slot.In(lane)) || !got && *slot != was {
					t.Fatalf("the slot is %v after Take gave %v", slot, got)
				}
			case 1:
				slot.Await(gone, lane, bytes)
			case 2:
				slot.ShrinkTo(bytes)
			default:
				budget.Resize(int64(memory.Buffers.Rank) + bytes)
			}
			if lane.Held() > min(size, allowed) {
				t.Fatalf("%d bytes are taken", lane.Held())
			}
		}
		for i := range slots {
			slots[i].Release()
		}
		budget.Resize(int64(memory.Buffers.Rank) + size)
		for _, lane := range lanes {
			if !new(Slot).Take(lane, size) {
				t.Fatal("the lane is not whole again")
			}
		}
	})
}

func TestNoCallPassesOneThatWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lane := laneOf(4*Large, 1)
		var first, waiting Slot
		first.Take(lane, Large)
		granted := make(chan bool)
		go func() { granted <- waiting.Await(t.Context(), lane, 4*Large) }()
		if synctest.Wait(); new(Slot).Take(lane, Small) || new(Slot).Await(t.Context(), lane, Small) {
			t.Error("a later call got in, or joined a line that was full")
		}
		if first.Release(); !<-granted {
			t.Error("the call that waited has no room")
		}
	})
}

func TestCallsThatCouldOnlyBlockEachOtherDoNotBothWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lane, start := laneOf(12*Large, 10), time.Now()
		var first, second Slot
		first.Take(lane, 6*Large)
		second.Take(lane, 6*Large)
		granted := make(chan bool)
		go func() { granted <- first.Await(t.Context(), lane, 8*Large) }()
		synctest.Wait()
		second.Await(t.Context(), lane, 8*Large)
		if second.Release(); !<-granted || time.Since(start) > 0 {
			t.Error("they waited for each other")
		}
	})
}

func laneOf(size, places int64) *Lane {
	return NewLane((*memory.Budget)(nil).Share(&memory.Part{Most: size}), places)
}

func TestACallThatTheBudgetHasNoRoomForHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget, start := memory.New(0), time.Now()
		lane := NewLane(budget.Share(memory.General), 1)
		if budget.Resize(0); new(Slot).Await(t.Context(), lane, lane.Most()) || time.Since(start) > 0 || !new(Slot).Take(lane, memory.General.Least) {
			t.Error("it was let in, or waited, or the lane has lost its least")
		}
	})
}

func TestACallThatGrowsKeepsItsPlaceInLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lane := laneOf(32*Large, 2)
		var most, growing Slot
		most.Take(lane, 31*Large)
		growing.Take(lane, Large)
		for _, slot := range []*Slot{&growing, new(Slot)} {
			go slot.Await(t.Context(), lane, slot.Bytes()+Large)
			time.Sleep(10 * linePoll)
		}
		most.ShrinkTo(30 * Large)
		if synctest.Wait(); growing.Bytes() != 2*Large {
			t.Error("a later call has passed it")
		}
	})
}
