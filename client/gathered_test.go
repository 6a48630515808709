package client_test

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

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

// The payments share requests, and every other one is cancelled while no handshake can end.
func TestAPaymentThatIsCancelledWhileItsRequestWaitsForAConnectionIsNotSent(t *testing.T) {
	t.Parallel()
	const callers, senders = 40, 4
	script, opened := new(rig.Script), make(chan struct{})
	n := rig.Start(t, rig.Options{Node: script.Node})
	server := httptest.NewUnstartedServer(proxyTo(n))
	server.TLS = &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		<-opened
		return nil, nil
	}}
	server.StartTLS()
	c := connect(t, n, server, server.URL, client.Config{})
	start := func(name string, count int) (cancel, wait func()) {
		var calls sync.WaitGroup
		ctx, cancel := context.WithCancel(rig.Context(t))
		for i := range count {
			calls.Go(func() {
				if _, err := c.Pay(ctx, payment(fmt.Sprint(name, i))); (err == nil) != (name == "stays") {
					t.Errorf("a payment that %s got %v", name, err)
				}
			})
		}
		time.Sleep(100 * time.Millisecond) // for them to queue
		return cancel, calls.Wait
	}
	cancelFirst, awaitFirst := start("keeps a sender busy", senders)
	cancelLeavers, awaitLeavers := start("leaves", callers/2)
	_, awaitStayers := start("stays", callers/2)
	cancelFirst()
	awaitFirst()
	time.Sleep(500 * time.Millisecond) // for a sender to take the others
	cancelLeavers()
	awaitLeavers()
	close(opened)
	if awaitStayers(); script.Accepted() != callers/2 {
		t.Errorf("%d payments were made, want %d", script.Accepted(), callers/2)
	}
}
