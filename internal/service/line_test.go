package service

import (
	"context"
	"sync"
	"testing"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/token"
)

// sendBatch makes a call whose request arrives in parts a millisecond apart, and that takes 20 ms to settle.
func sendBatch(ctx context.Context, ss *shares, id token.ID, declared, bytes int64, rows int) bool {
	who := enterAs(ss, id, token.Gateway)
	defer who.leave()
	if who.take(bodyCopies*declared, 0) != nil {
		return false
	}
	for arrived := int64(0); arrived < bytes; time.Sleep(time.Millisecond) {
		if arrived = min(arrived+100<<10, bytes); who.take(0, bodyCopies*arrived) != nil {
			return false
		}
	}
	if admitRows(context.WithValue(ctx, callerKey{}, who), rows) != nil {
		return false
	}
	time.Sleep(20 * time.Millisecond)
	return true
}

func TestALargeBatchGetsItsTurnWhileTheHeapIsFull(t *testing.T) {
	const largest = 12 << 20
	for name, declared := range map[string]int64{"of a known length": largest, "of an unknown length": -1} {
		t.Run(name, func(t *testing.T) {
			inFakeTime(t, func(t *testing.T) {
				ss := newShares()
				others, stop := context.WithCancel(t.Context())
				var busy sync.WaitGroup
				for id := range token.ID(20) {
					busy.Go(func() {
						for others.Err() == nil {
							sendBatch(others, ss, id+2, 200<<10, 200<<10, 4000)
							time.Sleep(time.Millisecond)
						}
					})
				}
				time.Sleep(time.Second)
				for try := range 10 {
					if !sendBatch(t.Context(), ss, 1, declared, largest, api.MaxBatch) {
						t.Errorf("try %d was turned away", try)
					}
					time.Sleep(77 * time.Millisecond)
				}
				stop()
				busy.Wait()
				if left := ss.charged(); left != 0 {
					t.Errorf("%d bytes stay charged", left)
				}
			})
		})
	}
}

func TestSlowSendersKeepNoBatchOutOfAPoolThatHasRoom(t *testing.T) {
	inFakeTime(t, func(t *testing.T) {
		ss := newShares()
		ss.memory[poolWrites].Add(poolSizes[poolWrites].floor)
		slow := enterAs(ss, 1, token.Holder)
		if problem := slow.take(bodyCopies*api.MaxBatchBytes, 0); problem != nil || !slow.passed {
			t.Fatal("the first in line has no right of way: ", problem)
		}
		slow.upload.begin()
		ss.memory[poolWrites].Add(-poolSizes[poolWrites].floor)
		if start := time.Now(); !sendBatch(t.Context(), ss, 2, 1<<20, 1<<20, api.MaxBatch) || time.Since(start) > time.Second/10 {
			t.Error("a batch that fits was held up")
		}
		time.Sleep(slowSender)
		if !sendBatch(t.Context(), ss, 2, 12<<20, 12<<20, api.MaxBatch) {
			t.Error("a batch that needs the right of way never gets it")
		}
	})
}
