package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica"
)

// Most of the payments share requests. Every other one is cancelled while the outpost turns them all away.
func TestACancelledPaymentIsNotSentAgain(t *testing.T) {
	const callers, senders = 100, 4
	var started, leavers, stayers sync.WaitGroup
	var left atomic.Bool
	var refusals atomic.Int64
	busy := make(chan struct{}, senders)
	started.Add(callers)
	ctx, cancel := context.WithCancel(rig.Context(t))
	script := &rig.Script{OnSubmit: func(_ network.Slot, b *ledger.Batch) error {
		if b.Requests[0].Memo == "first" { // it keeps a sender busy while the others gather
			busy <- struct{}{}
			started.Wait()
			return nil
		}
		if refusals.Add(1) == 20 {
			cancel()
		}
		if left.Load() && !slices.ContainsFunc(b.Requests, func(r ledger.Request) bool { return r.Memo == "cancelled" }) {
			return nil
		}
		return replica.ErrDiskFull // so a payment that stays is paid only in a request without the cancelled ones
	}}
	c := rig.Start(t, rig.Options{Replicas: 1, Node: script.Node}).Client(0, 0, client.Config{})
	for i := range senders {
		stayers.Go(func() {
			p := payment(fmt.Sprint(i))
			p.Memo = "first"
			if _, err := c.Pay(rig.Context(t), p); err != nil {
				t.Error(err)
			}
		})
		<-busy
	}
	for i := range callers / 2 {
		leavers.Go(func() {
			p := payment(fmt.Sprint("leaves", i))
			p.Memo = "cancelled"
			started.Done()
			if _, err := c.Pay(ctx, p); !errors.Is(err, context.Canceled) || !client.Unsettled(err) {
				t.Errorf("a cancelled payment got %v", err)
			}
		})
		stayers.Go(func() {
			started.Done()
			if _, err := c.Pay(rig.Context(t), payment(fmt.Sprint("stays", i))); err != nil {
				t.Error(err)
			}
		})
	}
	leavers.Wait()
	left.Store(true)
	if stayers.Wait(); script.Accepted() != senders+callers/2 {
		t.Errorf("%d payments were made, want %d", script.Accepted(), senders+callers/2)
	}
}

func TestACallerThatLeavesBetweenAttemptsIsToldWhy(t *testing.T) {
	for failure, outcome := range map[error]string{replica.ErrDiskFull: api.OutcomeUnavailable, replica.ErrUnknown: api.OutcomeUnknown} {
		var attempts atomic.Int64
		script := &rig.Script{OnSubmit: func(network.Slot, *ledger.Batch) error {
			if attempts.Add(1) == 1 {
				return failure
			}
			return replica.ErrDiskFull
		}}
		ctx, cancel := context.WithCancel(rig.Context(t))
		gone := make(chan struct{})
		c := rig.Start(t, rig.Options{Replicas: 1, Node: script.Node}).Client(0, 0, client.Config{OnAttempt: func(client.Attempt) {
			if attempts.Load() == 2 {
				cancel()
				<-gone
			}
		}})
		_, err := c.Pay(ctx, payment("k"))
		close(gone)
		if wantError(t, err, outcome, api.ReasonDiskFull); !errors.Is(err, context.Canceled) {
			t.Errorf("%v does not say that it was cancelled", err)
		}
	}
}
