package service_test

import (
	"context"
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/folder"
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

// crowdedNode makes its server look as if other calls held 40 MiB of each pool. That is far within their limits, and above their floors.
type crowdedNode struct {
	service.Node
	once *sync.Once
}

func (n crowdedNode) Submit(ctx context.Context, b *ledger.Batch) (ledger.Receipt, error) {
	n.once.Do(func() { service.Occupy(ctx, 40<<20) })
	return n.Node.Submit(ctx, b)
}

func startCrowded(t *testing.T) (*rig.Network, *fakeHeap) {
	heap := new(fakeHeap)
	n := rig.Start(t, rig.Options{
		Replicas: 1, Configure: func(c *service.Config) { c.Heap = heap },
		Node: func(t testing.TB, r *folder.Replica) service.Node { return crowdedNode{rig.Real(t, r), new(sync.Once)} },
	})
	rig.Must(n.Client(0, 0, client.Config{}).Pay(rig.Context(t), payment("first")))(t)
	return n, heap
}

// wantOverloaded asks again if a busy host made the replica fail in another way.
func wantOverloaded(t *testing.T, what string, call func() error) {
	t.Helper()
	eventually(t, what+" to be turned away", func() bool {
		err := call()
		if err == nil {
			t.Fatal(what, "was let in")
		}
		return client.Reason(err) == api.ReasonOverloaded
	})
}

func TestAFullHeapTurnsLargeWritesAwayAndNoSmallOne(t *testing.T) {
	t.Parallel()
	n, heap := startCrowded(t)
	gateway, holder := n.Mint(token.Claims{Role: token.Gateway}), holderToken(n, 1)
	batch := func(c *client.Client, rows int) error {
		_, err := c.PayBatch(rig.Context(t), batchFrom("earth-1:1", client.NewKey(), rows, 1))
		return err
	}
	heap.set(t, -32<<20)
	wantOverloaded(t, "a gateway's batch", func() error { return batch(triesOnce(n, gateway), 1000) })
	wantOverloaded(t, "a light token's batch", func() error { return batch(triesOnce(n, holder), 100) })
	rig.Must(n.Client(0, 0, client.Config{Token: holder}).Pay(rig.Context(t), payment("small")))(t)
	rig.Must(n.Client(0, 0, client.Config{}).Freeze(rig.Context(t), &api.FreezeRequest{Key: "f", Account: "earth-1:3"}))(t)

	heap.set(t, 64<<20)
	equal(t, "a batch once the heap has room", batch(n.Client(0, 0, client.Config{Token: gateway}), 1000), nil)
}

func TestAFullHeapTakesNoMoreFeedsAndClosesIdleConnections(t *testing.T) {
	const idle = 1020 // which is within a gateway's share
	n, heap := startCrowded(t)
	heap.set(t, 64<<20)
	gateway := n.Mint(token.Claims{Role: token.Gateway})
	var oldest rawCall
	for i := range idle {
		call := startCall(t, n, gateway, apiconnect.LedgerLocateProcedure, "application/json", 2, []byte("{}"))
		if call.answer(); i == 0 {
			oldest = call
		}
	}

	heap.set(t, -32<<20)
	_ = oldest.SetReadDeadline(time.Now().Add(time.Minute))
	if _, err := oldest.Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("an idle connection was kept")
	}
	holder := holderToken(n, 5)
	page := rig.Must(n.Client(0, 0, client.Config{Token: holder}).GetAccountFeed(rig.Context(t), &api.AccountFeedRequest{Account: "earth-1:5"}))(t)
	eventually(t, "a read that would wait to be turned away", func() bool {
		next, err := triesOnce(n, holder).GetAccountFeed(rig.Context(t), &api.AccountFeedRequest{Account: "earth-1:5", Cursor: page.Cursor, Wait: wait})
		if err == nil {
			page = next // it had an entry to give
		}
		return client.Reason(err) == api.ReasonOverloaded
	})
}
