package service_test

import (
	"context"
	"sync/atomic"
	"testing"

	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/service"
)

// pausedNode is a follower with a full disk.
type pausedNode struct {
	service.Node
	charged *atomic.Pointer[func() int64]
}

func (pausedNode) LogPaused() bool { return true }

func (n pausedNode) Submit(ctx context.Context, b *ledger.Batch) (ledger.Receipt, error) {
	n.charged.Store(new(service.Charged(ctx)))
	return n.Node.Submit(ctx, b)
}

func TestARelayedCallThatIsAbandonedLeavesNoCharge(t *testing.T) {
	const calls = 500
	script, charged := new(rig.Script), new(atomic.Pointer[func() int64])
	n := rig.Start(t, rig.Options{Node: func(t testing.TB, r *folder.Replica) service.Node {
		if r.Slot == 0 {
			return pausedNode{script.Node(t, r), charged}
		}
		return script.Node(t, r)
	}})
	secret := n.Mint(token.Claims{Role: token.Gateway})
	rig.Must(triesOnce(n, secret).Pay(rig.Context(t), payment("k")))(t)
	script.Elect(1)
	var uploads []rawCall
	for range calls {
		uploads = append(uploads, startCall(t, n, secret, apiconnect.LedgerGetBalanceProcedure, "application/json", 100, []byte("{")))
	}
	inUse := *charged.Load()
	eventually(t, "the calls to be let in", func() bool { return inUse() >= calls*24<<10 })
	for _, call := range uploads {
		call.Close()
	}
	eventually(t, "their memory to be given back", func() bool { return inUse() == 0 })
}
