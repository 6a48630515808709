package service_test

import (
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/replica/node"
	"meridian.example/meridian/internal/service"
)

func TestARefundsRetryIsReplayedAfterARestoreHasEndedItsPaymentsID(t *testing.T) {
	t.Parallel()
	var live *node.Node
	n := rig.Start(t, rig.Options{Replicas: 1, Node: func(t testing.TB, r *folder.Replica) service.Node {
		live = rig.Real(t, r).(*node.Node)
		return live
	}})
	ctx, c := rig.Context(t), n.Client(0, 0, client.Config{})
	sale := rig.Must(c.Pay(ctx, &api.Payment{Key: "sale", From: "earth-1:1", To: "earth-1:2", AmountMinor: 5, Memo: "Order 7"}))(t)
	request := &api.RefundRequest{Key: "refund", Id: sale.Id}
	first := rig.Must(c.Refund(ctx, request))(t)

	cut := closing.Cut{Count: rig.Must(n.Network.ParseID(sale.Id))(t).Number - 1, Opens: 7}
	rig.Must(live.Read(ctx))(t).Hooks().Restored(ledger.Restoration{}, closing.Closings{{ID: 2, Cuts: []closing.Cut{cut}, Needs: make([]closing.Prefix, 1)}})
	if retry := rig.Must(c.Refund(ctx, request))(t); first.Outcome != api.OutcomeAccepted || retry.Outcome != first.Outcome || !retry.Replayed {
		t.Errorf("the refund got %v, and its retry %v", first, retry)
	}
	if _, err := c.Refund(ctx, &api.RefundRequest{Key: "another", Id: sale.Id}); client.Reason(err) != api.ReasonLost {
		t.Errorf("a new refund of the lost id got %v", err)
	}
}
