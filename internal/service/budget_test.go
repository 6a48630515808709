package service_test

import (
	"errors"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/service"
)

// fakeHeap is collected whenever it is measured.
type fakeHeap struct {
	spare       atomic.Int64
	collections atomic.Uint64
}

func (h *fakeHeap) Spare() (int64, uint64) { return h.spare.Load(), h.collections.Add(1) }

func (h *fakeHeap) set(t *testing.T, spare int64) {
	h.spare.Store(spare)
	seen := h.collections.Load()
	eventually(t, "the server to measure the heap", func() bool { return h.collections.Load() > seen+2 })
}

func startWithHeap(t *testing.T) (*rig.Network, *fakeHeap) {
	heap := new(fakeHeap)
	n := rig.Start(t, rig.Options{Replicas: 1, Node: rig.Real, Configure: func(c *service.Config) { c.Heap = heap }})
	rig.Must(n.Client(0, 0, client.Config{}).GetHistory(rig.Context(t), &api.HistoryRequest{Wait: wait}))(t)
	return n, heap
}

func TestAFullHeapTurnsLargeWritesAwayAndNoSmallOne(t *testing.T) {
	n, heap := startWithHeap(t)
	gateway := triesOnce(n, n.Mint(token.Claims{Role: token.Gateway}))
	large := func() error {
		_, err := gateway.PayBatch(rig.Context(t), batchFrom("earth-1:1", client.NewKey(), 1000, 1))
		return err
	}
	heap.set(t, -1)
	equal(t, "a batch with no other in progress", large(), nil)

	// This is within the token's share and the pool's limit, and above the pool's floor.
	sent := []byte(strings.Repeat(" ", 6<<20))
	startCall(t, n, n.Mint(token.Claims{Role: token.Gateway}), apiconnect.LedgerPayBatchProcedure, "application/json", 2*len(sent), sent)
	eventually(t, "a batch to be turned away", func() bool { return client.Reason(large()) == api.ReasonOverloaded })
	rig.Must(triesOnce(n, holderToken(n, 1)).Pay(rig.Context(t), payment("small")))(t)
	rig.Must(triesOnce(n, n.Mint(token.Claims{Role: token.Operator})).Freeze(rig.Context(t), &api.FreezeRequest{Key: "f", Account: "earth-1:3"}))(t)

	heap.set(t, 64<<20)
	equal(t, "a batch once the heap has room", large(), nil)
}

func TestAFullHeapTakesNoMoreFeedsAndClosesIdleConnections(t *testing.T) {
	const feeds, idle, query = 1030, 20, `{"account":"earth-1:1"}`
	n, heap := startWithHeap(t)
	heap.set(t, 64<<20)
	auditor := n.Mint(token.Claims{Role: token.Auditor})
	keepFeedsOpen(t, n, auditor, query, feeds)
	awaitHeld(t, n, feeds)
	var calls []rawCall
	for range idle {
		calls = append(calls, startCall(t, n, auditor, apiconnect.LedgerLocateProcedure, "application/json", 2, []byte("{}")))
		calls[len(calls)-1].answer()
	}

	heap.set(t, -1)
	holder := triesOnce(n, holderToken(n, 1))
	page := rig.Must(holder.GetAccountFeed(rig.Context(t), &api.AccountFeedRequest{Account: "earth-1:1"}))(t)
	_, err := holder.GetAccountFeed(rig.Context(t), &api.AccountFeedRequest{Account: "earth-1:1", Cursor: page.Cursor, Wait: wait})
	wantReason(t, err, api.ReasonOverloaded)
	for _, call := range calls {
		_ = call.SetReadDeadline(time.Now().Add(30 * time.Second))
		if _, err := call.Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatal("an idle connection was kept")
		}
	}
}
