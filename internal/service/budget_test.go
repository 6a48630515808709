package service_test

import (
	"context"
	"io"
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

// overdrawn is more than any call of these tests can give back by ending.
const overdrawn = -1 << 20

// wantRoom asks again if a busy host made the replica fail, but never if it had no room.
func wantRoom(t *testing.T, what string, call func() error) {
	t.Helper()
	eventually(t, what+" to be answered", func() bool {
		err := call()
		if reason := client.Reason(err); reason == api.ReasonOverloaded || reason == api.ReasonRateLimited {
			t.Fatal(what, "was turned away: ", err)
		}
		return err == nil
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
	heap.set(t, overdrawn)
	wantOverloaded(t, "a gateway's batch", func() error { return batch(triesOnce(n, gateway), 1000) })
	wantOverloaded(t, "a light token's batch", func() error { return batch(triesOnce(n, holder), 100) })
	wantRoom(t, "a single payment", func() error {
		_, err := triesOnce(n, holderToken(n, 1)).Pay(rig.Context(t), payment("small"))
		return err
	})
	wantRoom(t, "a freeze", func() error {
		_, err := triesOnce(n, n.Mint(token.Claims{Role: token.Operator})).Freeze(rig.Context(t), &api.FreezeRequest{Key: "f", Account: "earth-1:3"})
		return err
	})

	heap.set(t, 64<<20)
	wantRoom(t, "a batch once the heap has room", func() error { return batch(triesOnce(n, gateway), 1000) })
}

func TestAFullHeapTakesNoMoreFeedsAndClosesIdleConnections(t *testing.T) {
	const idle, spared = 1020, 512 // the first is within a gateway's share
	n, heap := startCrowded(t)
	heap.set(t, 64<<20)
	gateway := n.Mint(token.Claims{Role: token.Gateway})
	var closed atomic.Int64
	for range idle {
		call := startCall(t, n, gateway, apiconnect.LedgerLocateProcedure, "application/json", 2, []byte("{}"))
		call.answer()
		_ = call.SetReadDeadline(time.Time{})
		go func() {
			_, _ = io.Copy(io.Discard, call)
			closed.Add(1)
		}()
	}

	heap.set(t, overdrawn)
	eventually(t, "every idle connection beyond the spared ones to be closed", func() bool { return closed.Load() >= idle-spared })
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
