package client_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/service/rpc"
)

func TestWaitsAsLongAsARateLimitSays(t *testing.T) {
	var calls, pause atomic.Int64
	script := &rig.Script{OnSubmit: func(network.Slot, *ledger.Batch) error {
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
	script := &rig.Script{OnSubmit: func(network.Slot, *ledger.Batch) error {
		time.Sleep(held)
		return &rpc.Problem{Reason: api.ReasonRateLimited, RetryAfter: time.Millisecond}
	}}
	c := rig.Start(t, rig.Options{Node: script.Node}).Client(0, 0, client.Config{NoBatching: true})
	ctx, cancel := context.WithTimeout(t.Context(), 2*held)
	defer cancel()
	_, err := c.Pay(ctx, payment("a"))
	wantError(t, err, api.OutcomeUnavailable, api.ReasonRateLimited)
}
