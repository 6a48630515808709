package service_test

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/replica/raftgroup"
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

// fillingNode is a real replica, which reads nothing once its disk is said to be full.
type fillingNode struct {
	service.Node
	full *atomic.Bool
}

func (n fillingNode) LogPaused() bool {
	return n.full.Load() && n.Standing().Role != raftgroup.RoleLeader
}

func (n fillingNode) Read(ctx context.Context) (*ledger.Ledger, error) {
	return n.unlessFull(ctx, n.Node.Read)
}

func (n fillingNode) Inspect(ctx context.Context) (*ledger.Ledger, error) {
	return n.unlessFull(ctx, n.Node.Inspect)
}

func (n fillingNode) unlessFull(ctx context.Context, read func(context.Context) (*ledger.Ledger, error)) (*ledger.Ledger, error) {
	if n.LogPaused() {
		return nil, replica.ErrNoMajority
	}
	return read(ctx)
}

func TestAFollowerWithAFullDiskTakesCallsThatLookSomethingUp(t *testing.T) {
	t.Parallel()
	var nodes [3]fillingNode
	n := rig.Start(t, rig.Options{Replicas: len(nodes), Node: func(t testing.TB, r *folder.Replica) service.Node {
		nodes[r.Slot] = fillingNode{rig.Real(t, r), new(atomic.Bool)}
		return nodes[r.Slot]
	}})
	ctx, secret := rig.Context(t), n.Mint(token.Claims{Role: token.Operator})
	c := n.Client(0, 0, client.Config{})
	hold := func(key string) string {
		return rig.Must(c.PlaceHold(ctx, &api.PlaceHoldRequest{Payment: &api.Payment{Key: key, From: "earth-1:1", To: "earth-1:2", AmountMinor: 1}}))(t).Id
	}
	sale := rig.Must(c.Pay(ctx, &api.Payment{Key: "sale", From: "earth-1:1", To: "earth-1:2", AmountMinor: 5}))(t)
	calls := map[string]string{
		apiconnect.LedgerCaptureHoldProcedure:   `{"key":"c","id":"` + hold("first") + `"}`,
		apiconnect.LedgerReleaseHoldProcedure:   `{"key":"r","id":"` + hold("second") + `"}`,
		apiconnect.LedgerRefundProcedure:        `{"key":"back","id":"` + sale.Id + `"}`,
		apiconnect.LedgerCancelPaymentProcedure: `{"key":"unsent","payer":"earth-1:1"}`,
		apiconnect.LedgerListTokensProcedure:    `{}`,
		apiconnect.LedgerGetRosterProcedure:     `{}`,
		apiconnect.LedgerGetBalanceProcedure:    `{"account":"earth-1:1"}`,
	}
	follower := (nodes[0].Leader() + 1) % network.Slot(len(nodes))
	nodes[follower].full.Store(true)
	for procedure, body := range calls {
		r := rig.Must(http.NewRequestWithContext(ctx, http.MethodPost, "http://"+n.Address(0, follower)+procedure, strings.NewReader(body)))(t)
		r.Header = http.Header{"Authorization": {"Bearer " + secret}, "Content-Type": {"application/json"}}
		r.Header.Set("Connection", "Upgrade") // as `curl --http2` does
		r.Header.Set("Upgrade", "h2c")
		response, err := http.DefaultClient.Do(r)
		if err != nil {
			t.Fatal(err)
		}
		if answer := rig.Must(io.ReadAll(response.Body))(t); response.StatusCode != http.StatusOK || strings.Contains(string(answer), api.OutcomeRefused) {
			t.Errorf("%s got %s", procedure, answer)
		}
		response.Body.Close()
	}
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

// fillsAfterARead is a replica whose disk fills while a call waits there.
type fillsAfterARead struct {
	service.Node
	armed, full atomic.Bool
}

func (n *fillsAfterARead) LogPaused() bool { return n.full.Load() }

func (n *fillsAfterARead) Read(ctx context.Context) (*ledger.Ledger, error) {
	if n.full.Swap(n.armed.Load()) {
		return nil, replica.ErrNoMajority
	}
	return n.Node.Read(ctx)
}

func TestAWaitSaysThatItsReplicasDiskHasFilled(t *testing.T) {
	t.Parallel()
	node := new(fillsAfterARead)
	n := rig.Start(t, rig.Options{Replicas: 1, Node: func(t testing.TB, r *folder.Replica) service.Node {
		node.Node = rig.Real(t, r)
		return node
	}})
	ctx := rig.Context(t)
	rig.Must(n.Client(0, 0, client.Config{}).GetBalance(ctx, &api.GetBalanceRequest{Account: "earth-1:1"}))(t)
	body := strings.NewReader(`{"payer":"earth-1:1","key":"unsent","wait_for":"final","wait":"1s"}`)
	r := rig.Must(http.NewRequestWithContext(ctx, http.MethodPost, "http://"+n.Address(0, 0)+apiconnect.LedgerGetPaymentProcedure, body))(t)
	r.Header = http.Header{"Authorization": {"Bearer " + n.Mint(token.Claims{Role: token.Operator})}, "Content-Type": {"application/json"}}
	node.armed.Store(true)
	response, err := http.DefaultClient.Do(r)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if answer := string(rig.Must(io.ReadAll(response.Body))(t)); !strings.Contains(answer, api.ReasonDiskFull) {
		t.Errorf("the wait ends with %s", answer)
	}
}
