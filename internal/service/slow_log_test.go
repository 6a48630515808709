package service_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/ledger"
)

// If fewer could wait for the log at once, a slow disk would make a holder's queue grow until its calls timed out.
func TestAHolderKeepsItsRateWhileACommitTakesASecond(t *testing.T) {
	t.Parallel()
	var inLog atomic.Int64
	committed := make(chan struct{})
	script := &rig.Script{OnSubmit: func(network.Slot, *ledger.Batch) error {
		inLog.Add(1)
		select {
		case <-committed:
		case <-t.Context().Done():
		}
		return nil
	}}
	n := rig.Start(t, rig.Options{Replicas: 1, Node: script.Node})
	holder := n.Client(0, 0, client.Config{Token: holderToken(n, 1), Pinned: true, NoBatching: true})
	var calls sync.WaitGroup
	var failed atomic.Int64
	for i := range token.HolderShare.PerSecond {
		calls.Go(func() {
			if _, err := holder.Pay(rig.Context(t), payment(fmt.Sprint(i))); err != nil {
				failed.Add(1)
			}
		})
	}
	eventually(t, "a second's payments to reach the log", func() bool { return inLog.Load() >= int64(token.HolderShare.PerSecond) })
	close(committed)
	calls.Wait()
	equal(t, "payments that failed", failed.Load(), 0)
}
