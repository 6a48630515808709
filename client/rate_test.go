package client_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/service/rpc"
)

func TestWaitsAsLongAsARateLimitSays(t *testing.T) {
	var calls, pause atomic.Int64
	script := &rig.Script{OnSubmit: func(int, *ledger.Batch) error {
		if calls.Add(1)%2 == 1 {
			return &rpc.Problem{Reason: api.ReasonRateLimited, RetryAfter: time.Duration(pause.Load())}
		}
		return nil
	}}
	c := rig.Start(t, rig.Options{Node: script.Node}).Client(0, 0, client.Config{})

	pause.Store(int64(300 * time.Millisecond))
	start := time.Now()
	rig.Must(c.Pay(rig.Context(t), payment("a")))(t)
	if took := time.Since(start); took < 300*time.Millisecond || calls.Load() != 2 {
		t.Errorf("%d attempts in %v, want two with 300 ms between them", calls.Load(), took)
	}

	// A wait beyond the deadline is left to the caller.
	pause.Store(int64(time.Hour))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := c.Pay(ctx, payment("b"))
	wantError(t, err, api.OutcomeUnavailable, api.ReasonRateLimited)
	if client.RetryAfter(err) != time.Hour || ctx.Err() != nil {
		t.Errorf("retry after %v, with the context's error %v", client.RetryAfter(err), ctx.Err())
	}
}

func TestARateLimitedCallBeginsNoAttemptThatItHasNoTimeFor(t *testing.T) {
	t.Parallel()
	const held = 2 * time.Second
	script := &rig.Script{OnSubmit: func(int, *ledger.Batch) error {
		time.Sleep(held)
		return &rpc.Problem{Reason: api.ReasonRateLimited, RetryAfter: time.Millisecond}
	}}
	c := rig.Start(t, rig.Options{Node: script.Node}).Client(0, 0, client.Config{NoBatching: true})
	ctx, cancel := context.WithTimeout(t.Context(), 2*held)
	defer cancel()
	_, err := c.Pay(ctx, payment("a"))
	wantError(t, err, api.OutcomeUnavailable, api.ReasonRateLimited)
}

// A replica holds the rejections of a token that has had too many. It must let each go while its caller still waits.
func TestARejectionIsHeldForLessThanItsCallersWait(t *testing.T) {
	t.Parallel()
	const deadline = 900 * time.Millisecond // under the longest hold
	script := &rig.Script{OnSubmit: func(int, *ledger.Batch) error {
		return &rpc.Problem{Reason: api.ReasonRateLimited, RetryAfter: time.Hour}
	}}
	n := rig.Start(t, rig.Options{Node: script.Node})
	for slot, where := range []string{"the leader", "a follower"} {
		secret := n.Mint(token.Claims{Role: token.Holder, Account: entry.NewAccount(0, 1)})
		c := n.Client(0, slot, client.Config{Token: secret, Pinned: true, NoBatching: true})
		var calls sync.WaitGroup
		var stop atomic.Bool
		var slowest atomic.Int64
		for range 150 {
			calls.Go(func() {
				for !stop.Load() {
					start := time.Now()
					_, _ = c.Pay(rig.Context(t), payment("flood"))
					slowest.Store(int64(time.Since(start)))
				}
			})
		}
		for ctx := rig.Context(t); time.Duration(slowest.Load()) < time.Second && ctx.Err() == nil; {
			time.Sleep(10 * time.Millisecond)
		}
		// A busy host can delay answers past any deadline, so a round may be made again. A whole hold would outlast every call of every round.
		var answered atomic.Int64
		var short sync.WaitGroup
		for limit := rig.Context(t); answered.Load() < 10 && limit.Err() == nil; {
			answered.Store(0)
			for i := range 20 {
				short.Go(func() {
					time.Sleep(time.Duration(i) * 50 * time.Millisecond)
					ctx, cancel := context.WithTimeout(t.Context(), deadline)
					defer cancel()
					if _, err := c.Pay(ctx, payment("short")); client.Reason(err) == api.ReasonRateLimited {
						answered.Add(1)
					}
				})
			}
			short.Wait()
		}
		stop.Store(true)
		calls.Wait()
		if answered.Load() < 10 {
			t.Errorf("at %s, %d of 20 calls were told that they are rate limited", where, answered.Load())
		}
	}
}
