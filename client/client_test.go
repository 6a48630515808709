package client_test

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"strings"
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
	"meridian.example/meridian/internal/service/rpc"
)

func payment(key string) *api.Payment {
	return &api.Payment{Key: key, From: "earth-1:1", To: "earth-1:2", AmountMinor: 5}
}

// attempts records what a client's OnAttempt is told.
type attempts struct {
	mu   sync.Mutex
	list []string // address and outcome
}

func (a *attempts) add(attempt client.Attempt) {
	a.mu.Lock()
	defer a.mu.Unlock()
	outcome := "answered"
	if attempt.Err != nil {
		outcome = attempt.Err.Outcome
	}
	a.list = append(a.list, attempt.Address+" "+outcome)
}

func (a *attempts) last() string { return a.list[len(a.list)-1] }

func wantError(t *testing.T, err error, outcome, reason string) {
	t.Helper()
	if e, ok := errors.AsType[*client.Error](err); !ok || e.Outcome != outcome || e.Reason != reason {
		t.Fatalf("got %#v (%v), want %s and %s", e, err, outcome, reason)
	}
}

func TestFindsTheLeaderFromAFollower(t *testing.T) {
	script, seen := &rig.Script{}, &attempts{}
	script.Elect(2)
	n := rig.Start(t, rig.Options{Node: script.Node})
	c := n.Client(0, 0, client.Config{OnAttempt: seen.add})
	rig.Must(c.Pay(rig.Context(t), payment("a")))(t)
	rig.Must(c.Pay(rig.Context(t), payment("b")))(t)
	if want := n.Address(0, 2) + " answered"; seen.last() != want {
		t.Fatalf("attempts %q, want the last %q", seen.list, want)
	}
}

func TestLeaderFailsWithThePaymentInHand(t *testing.T) {
	for name, fail := range map[string]func(*rig.Listener){"killed": (*rig.Listener).Kill, "paused": (*rig.Listener).Pause} {
		t.Run(name, func(t *testing.T) {
			var n atomic.Pointer[rig.Network]
			var keys sync.Map // slot -> the key it got
			script, seen := &rig.Script{}, &attempts{}
			script.OnSubmit = func(slot network.Slot, b *ledger.Batch) error {
				if keys.Store(slot, b.Requests[0].Key); slot == 0 {
					fail(n.Load().Listener(0, 0))
					script.Elect(2)
				}
				return nil
			}
			n.Store(rig.Start(t, rig.Options{Node: script.Node}))
			c := n.Load().Client(0, 1, client.Config{OnAttempt: seen.add, Addresses: []string{n.Load().Address(0, 0)}})
			rig.Must(c.Pay(rig.Context(t), payment("once")))(t)
			if want := n.Load().Address(0, 0) + " unknown"; seen.list[0] != want {
				t.Errorf("attempts %q, want the first %q", seen.list, want)
			}
			if key, _ := keys.Load(network.Slot(2)); key != "once" {
				t.Errorf("the new leader got the key %v", key)
			}
		})
	}
}

func TestOutcomeCoversEveryAttempt(t *testing.T) {
	for _, c := range []struct {
		errs            []error
		outcome, reason string
	}{
		{[]error{replica.ErrOverloaded, replica.ErrDiskFull}, api.OutcomeUnavailable, api.ReasonDiskFull},
		{[]error{replica.ErrUnknown, replica.ErrNoMajority}, api.OutcomeUnknown, api.ReasonNoMajority},
		{[]error{replica.ErrUnknown, ledger.ErrRevoked}, api.OutcomeUnknown, api.ReasonTokenRevoked},
		{[]error{ledger.ErrRevoked, nil}, api.OutcomeInvalid, api.ReasonTokenRevoked},
		{[]error{errors.New("a bug"), replica.ErrOverloaded}, api.OutcomeUnknown, api.ReasonOverloaded},
	} {
		var next atomic.Int64
		script := &rig.Script{OnSubmit: func(network.Slot, *ledger.Batch) error {
			n := int(next.Add(1))
			err := c.errs[min(n, len(c.errs))-1]
			if n > len(c.errs) && !errors.Is(err, replica.ErrNoMajority) { // a replica itself tries again only for that
				t.Errorf("%v: the payment was submitted %d times", c.errs, n)
			}
			return err
		}}
		var attempts atomic.Int64
		config := client.Config{MaxAttempts: 2, OnAttempt: func(client.Attempt) { attempts.Add(1) }}
		config.Pinned = true // or else it would give up a slow attempt for another replica, with an error that is not the script's
		_, err := rig.Start(t, rig.Options{Node: script.Node}).Client(0, 0, config).Pay(rig.Context(t), payment("k"))
		if attempts.Load() > 2 {
			t.Errorf("%v: the client made %d attempts", c.errs, attempts.Load())
		}
		wantError(t, err, c.outcome, c.reason)
		if client.Unsettled(err) == (c.outcome == api.OutcomeInvalid) {
			t.Errorf("Unsettled is wrong about %v", err)
		}
	}
}

func TestDeadlineEndsRetries(t *testing.T) {
	n := rig.Start(t, rig.Options{Node: new(rig.Script).Node})
	n.Listener(0, 0).Kill()
	_, err := n.Client(0, 0, client.Config{Timeout: 50 * time.Millisecond, NoBatching: true}).Pay(t.Context(), payment("k"))
	wantError(t, err, api.OutcomeUnavailable, api.ReasonUnreachable)
	if !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("%v does not say that the deadline passed", err)
	}
}

func TestNoLeaderIsUnavailableAndNotUnknown(t *testing.T) {
	script := &rig.Script{}
	script.Elect(-1)
	_, err := rig.Start(t, rig.Options{Node: script.Node}).Client(0, 0, client.Config{Timeout: 19 * rpc.ElectionWait / 10}).Pay(t.Context(), payment("k"))
	wantError(t, err, api.OutcomeUnavailable, api.ReasonNoMajority)
}

func TestASlowRefusalIsNotTriedAgainWithTooLittleTime(t *testing.T) {
	script, seen := &rig.Script{OnSubmit: func(network.Slot, *ledger.Batch) error {
		time.Sleep(rpc.ElectionWait)
		return replica.ErrDiskFull
	}}, &attempts{}
	config := client.Config{Timeout: 19 * rpc.ElectionWait / 10, NoBatching: true, OnAttempt: seen.add}
	if _, err := rig.Start(t, rig.Options{Node: script.Node}).Client(0, 0, config).Pay(t.Context(), payment("k")); len(seen.list) != 1 || !client.Unsettled(err) {
		t.Errorf("%v after the attempts %q, of which only the first could end in time", err, seen.list)
	}
}

func TestCallerThatLeavesIsToldWhetherItWasSent(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	script := &rig.Script{OnSubmit: func(network.Slot, *ledger.Batch) error {
		cancel()
		<-t.Context().Done()
		return nil
	}}
	c := rig.Start(t, rig.Options{Node: script.Node}).Client(0, 0, client.Config{})
	_, err := c.Pay(ctx, payment("sent"))
	wantError(t, err, api.OutcomeUnknown, api.ReasonUnknown)
	_, err = c.Pay(ctx, payment("not sent"))
	wantError(t, err, api.OutcomeUnavailable, api.ReasonUnreachable)
}

func TestConcurrentPaymentsShareRequests(t *testing.T) {
	const callers = 200
	for _, alone := range []bool{false, true} {
		var started sync.WaitGroup
		var mu sync.Mutex
		var sizes []int
		started.Add(callers)
		script := &rig.Script{OnSubmit: func(_ network.Slot, b *ledger.Batch) error {
			started.Wait()
			mu.Lock()
			defer mu.Unlock()
			sizes = append(sizes, len(b.Requests))
			return nil
		}}
		c := rig.Start(t, rig.Options{Node: script.Node}).Client(0, 0, client.Config{NoBatching: alone})
		ids := make([]string, callers)
		var done sync.WaitGroup
		for i := range callers {
			done.Go(func() {
				started.Done()
				answer, err := c.Pay(rig.Context(t), payment(fmt.Sprint(i)))
				if ids[i] = answer.GetId(); err != nil {
					t.Error(err)
				}
			})
		}
		done.Wait()
		if slices.Sort(ids); len(slices.Compact(ids)) != callers {
			t.Error("callers shared an answer")
		}
		mu.Lock()
		if shared := slices.Max(sizes) > 1; shared == alone {
			t.Errorf("NoBatching %v gave requests of %v payments", alone, sizes)
		}
		mu.Unlock()
	}
}

func TestHugePaymentIsRefusedAtOnce(t *testing.T) {
	script, huge := &rig.Script{}, payment("k")
	huge.Memo = strings.Repeat("x", api.MaxBatchBytes)
	_, err := rig.Start(t, rig.Options{Node: script.Node}).Client(0, 0, client.Config{}).Pay(rig.Context(t), huge)
	wantError(t, err, api.OutcomeInvalid, api.ReasonTooLarge)
}

func TestTLS(t *testing.T) {
	script := &rig.Script{}
	n := rig.Start(t, rig.Options{Node: script.Node, TLS: true})
	trusting := client.Config{Pinned: true, TLS: &tls.Config{RootCAs: rig.Must(n.CA())(t)}}
	rig.Must(n.Client(0, 1, trusting).Pay(rig.Context(t), payment("forwarded over TLS too")))(t)

	_, err := n.Client(0, 0, client.Config{}).Pay(rig.Context(t), payment("k"))
	wantError(t, err, api.OutcomeInvalid, "untrusted")
	if script.Accepted() != 1 {
		t.Errorf("%d payments arrived, want 1", script.Accepted())
	}
}
