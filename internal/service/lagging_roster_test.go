package service_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/service"
)

// laggard is a replica that, while it lags, has yet to apply the second outpost's joining. A read makes it catch up.
// If it is recovering, it has been restored from before that join, and no read helps.
type laggard struct {
	service.Node
	lags, recovering atomic.Bool
	reads            atomic.Int64
}

func (n *laggard) Network() *network.Network {
	if n.lags.Load() || n.recovering.Load() {
		return n.Node.Network().UpTo(1)
	}
	return n.Node.Network()
}

func (n *laggard) Inspect(ctx context.Context) (*ledger.Ledger, error) {
	n.lags.Store(false)
	return n.Node.Inspect(ctx)
}

func (n *laggard) Read(ctx context.Context) (*ledger.Ledger, error) {
	if n.reads.Add(1); n.recovering.Load() {
		return nil, replica.ErrHalted
	}
	n.lags.Store(false)
	return n.Node.Read(ctx)
}

func startLaggard(t *testing.T) (*laggard, *client.Client) {
	t.Parallel()
	node := new(laggard)
	n := rig.Start(t, rig.Options{Outposts: 2, Replicas: 1, Node: func(t testing.TB, r *folder.Replica) service.Node {
		if r.Home != 0 {
			return nil
		}
		node.Node = rig.Real(t, r)
		return node
	}})
	rig.Must(n.Client(0, 0, client.Config{}).Pay(rig.Context(t), toNewcomer))(t)
	return node, n.Client(0, 0, once)
}

var toNewcomer = &api.Payment{Key: "k", From: "earth-1:1", To: "earth-2:1", AmountMinor: 5}

func TestAReplicaCatchesUpBeforeItDeniesAnOutpost(t *testing.T) {
	node, c := startLaggard(t)
	behind := func() context.Context {
		node.lags.Store(true)
		return rig.Context(t)
	}
	for _, retry := range []*api.Answer{
		rig.Must(c.Pay(behind(), toNewcomer))(t),
		rig.Must(c.PayBatch(behind(), &api.PayBatchRequest{Payments: []*api.Payment{toNewcomer}}))(t).Answers[0],
	} {
		if retry.Outcome != api.OutcomeAccepted || !retry.Replayed {
			t.Errorf("the retry of a payment that was made got %v", retry)
		}
	}
	rig.Must(c.GetBalance(behind(), &api.GetBalanceRequest{Account: "earth-2:1"}))(t)
	rig.Must(c.GetPayment(behind(), &api.GetPaymentRequest{Id: "earth-2-1"}))(t)
	rig.Must(c.FindPayments(behind(), &api.FindPaymentsRequest{Outpost: "earth-2", Within: durationpb.New(time.Hour), Digests: []uint32{1}}))(t)
	rig.Must(c.LookUpKeys(behind(), &api.LookUpKeysRequest{Keys: []*api.LookUpKeysRequest_Key{{Key: "k", Payer: "earth-1:1", To: "earth-2:1", AmountMinor: 5}}}))(t)
	_, err := c.RetireOutpost(behind(), &api.RetireOutpostRequest{Withdraw: "earth-2"})
	wantReason(t, err, api.ReasonRejected)
}

func TestARecoveringOutpostDeniesNoOutpost(t *testing.T) {
	node, c := startLaggard(t)
	node.recovering.Store(true)
	_, err := c.Pay(rig.Context(t), toNewcomer)
	wantReason(t, err, api.ReasonHalted)
	_, err = c.PayBatch(rig.Context(t), &api.PayBatchRequest{Payments: []*api.Payment{payment("other"), toNewcomer}})
	wantReason(t, err, api.ReasonHalted)
	_, err = c.CloseAccount(rig.Context(t), &api.CloseAccountRequest{Key: "c", Account: "earth-1:1", ForwardTo: "earth-2:1"})
	wantReason(t, err, api.ReasonHalted)
	_, err = c.OpenAccounts(rig.Context(t), &api.OpenAccountsRequest{Accounts: []*api.OpenAccountRequest{{Key: "o", Account: "earth-2:900", Name: "Ada"}}})
	wantReason(t, err, api.ReasonHalted)
}

// Its copy may lack records, and has a lower final position than the outpost has shown.
func TestARecoveringOutpostGivesNoAuditTrail(t *testing.T) {
	node, c := startLaggard(t)
	node.recovering.Store(true)
	_, err := c.GetAuditTrail(rig.Context(t), &api.AuditTrailRequest{})
	wantReason(t, err, api.ReasonHalted)
}

func TestABatchOfMistypedOutpostsCostsOneRead(t *testing.T) {
	node, c := startLaggard(t)
	rows := slices.Repeat([]*api.Payment{{Key: "k", From: "earth-1:1", To: "nowhere:1", AmountMinor: 5}}, 100)
	before := node.reads.Load()
	last := rig.Must(c.PayBatch(rig.Context(t), &api.PayBatchRequest{Payments: rows}))(t).Answers[99]
	if reads := node.reads.Load() - before; last.Reason != "invalid_account" || reads != 1 {
		t.Errorf("the last row got %v, after %d reads", last, reads)
	}
}
