package client

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestSlowFailuresCloseTheWindowAndAnswersOpenIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const batches, rows = 32, 4000
		w := newWindow()
		ctx, leave := context.WithCancel(t.Context())
		var underWay atomic.Int64
		send := func() {
			go func() {
				if w.enter(ctx, rows) {
					underWay.Add(1)
				}
			}()
		}
		// round ends the attempts that are under way, and sends as many again. It gives how many it ended.
		round := func(answered bool, took time.Duration) int64 {
			synctest.Wait()
			n := underWay.Swap(0)
			for range n {
				w.leave(rows, answered, took)
			}
			for range n {
				send()
			}
			return n
		}
		for range batches {
			send()
		}
		for i, step := range []struct {
			want     int64
			answered bool
			took     time.Duration
		}{
			{batches, false, slowFailure / 2}, // a failover
			{batches, false, slowFailure}, {1, false, slowFailure},
			{1, true, 0}, {1, true, 0}, {2, true, 0}, {4, true, 0}, {8, true, slowFailure}, {9, true, 0}, {18, true, 0},
			{batches, false, slowFailure},
		} {
			if got := round(step.answered, step.took); got != step.want {
				t.Fatalf("round %d had %d batches under way, want %d", i, got, step.want)
			}
		}
		synctest.Wait()
		leave()
		if synctest.Wait(); w.used != rows || len(w.waiting) != 0 {
			t.Errorf("callers that left still hold %d rows and %d turns", w.used-rows, len(w.waiting))
		}
	})
}

func TestTheCallWithTheMostTimeLeftGoesFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, entered := &window{used: 1}, make(chan time.Duration, 3)
		for _, left := range []time.Duration{time.Second, time.Hour, time.Minute} {
			go func() {
				ctx, cancel := context.WithTimeout(t.Context(), left)
				defer cancel()
				if w.enter(ctx, 1) {
					entered <- left
				}
			}()
			synctest.Wait()
		}
		for _, want := range []time.Duration{time.Hour, time.Minute, time.Second} {
			w.leave(1, false, 0)
			if got := <-entered; got != want {
				t.Fatalf("the call with %v left went before that with %v", got, want)
			}
		}
	})
}
