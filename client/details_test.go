package client_test

import (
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
)

func TestDetailsThatAreTurnedDownSpoilNoOtherCallersPayment(t *testing.T) {
	const callers = 200
	var started, done sync.WaitGroup
	var mixed atomic.Bool
	started.Add(callers)
	script := &rig.Script{OnSubmit: func(_ network.Slot, b *ledger.Batch) error {
		started.Wait()
		if !slices.ContainsFunc(b.Requests, func(r ledger.Request) bool { return r.Details != nil }) {
			return nil
		} else if slices.ContainsFunc(b.Requests, func(r ledger.Request) bool { return r.Details == nil }) {
			mixed.Store(true)
		}
		return ledger.ErrDetailsNotUpgraded
	}}
	c := rig.Start(t, rig.Options{Node: script.Node}).Client(0, 0, client.Config{})
	for i := range callers {
		done.Go(func() {
			p, want := payment(fmt.Sprint(i)), ""
			if i%2 == 0 {
				p.EndToEndId, want = "inv-1", api.ReasonRejected
			}
			started.Done()
			if _, err := c.Pay(rig.Context(t), p); client.Reason(err) != want {
				t.Errorf("%v: %v", p, err)
			}
		})
	}
	if done.Wait(); script.Accepted() != callers/2 || !mixed.Load() {
		t.Errorf("%d payments arrived; some shared a request with details: %v", script.Accepted(), mixed.Load())
	}
}
