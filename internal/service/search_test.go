package service_test

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/ledger"
)

func TestAHolderFindsItsOwnPaymentsWithAFullListOfDigests(t *testing.T) {
	n := rig.Start(t, rig.Options{Node: rig.Real})
	operator := n.Client(0, 0, client.Config{})
	var ids []string
	for _, payer := range []string{"earth-1:1", "earth-1:2"} {
		ids = append(ids, rig.Must(operator.Pay(rig.Context(t), &api.Payment{Key: "k", From: payer, To: "earth-1:3", AmountMinor: 5}))(t).Id)
	}
	request := &api.FindPaymentsRequest{Outpost: "earth-1", Within: durationpb.New(time.Hour), Digests: make([]uint32, api.MaxDigests)}
	request.Digests[api.MaxDigests-1] = ledger.PaymentDigest(entry.NewAccount(0, 3), 5, "")
	holder := n.Client(0, 0, client.Config{Token: n.Mint(token.Claims{Role: token.Holder, Account: entry.NewAccount(0, 1)})})
	// The later calls come when the token has no allowance saved up.
	for _, c := range []*client.Client{operator, holder, holder, holder} {
		var got []string
		for _, e := range rig.Must(c.FindPayments(rig.Context(t), request))(t).Entries {
			got = append(got, e.Id)
		}
		if c == holder {
			ids = ids[:1]
		}
		if !slices.Equal(got, ids) {
			t.Errorf("got %v, want %v", got, ids)
		}
	}
	request.Digests = []uint32{2, 1}
	_, err := operator.FindPayments(rig.Context(t), request)
	wantReason(t, err, api.ReasonMalformed)
}

func TestAPayeesSearchLeavesOutADatedPayment(t *testing.T) {
	n := rig.Start(t, rig.Options{Node: rig.Real})
	holder := func(number uint32) *client.Client {
		return n.Client(0, 0, client.Config{Token: n.Mint(token.Claims{Role: token.Holder, Account: entry.NewAccount(0, number)})})
	}
	payment := &api.Payment{Key: "k", From: "earth-1:1", To: "earth-1:2", AmountMinor: 5}
	rig.Must(holder(1).PayDated(rig.Context(t), &api.DatedPayment{Payment: payment, ReleaseAfter: durationpb.New(1000 * time.Hour)}))(t)
	request := &api.FindPaymentsRequest{Outpost: "earth-1", Within: durationpb.New(1000 * time.Hour), Digests: []uint32{ledger.PaymentDigest(entry.NewAccount(0, 2), 5, "")}}
	for number, want := range map[uint32]int{1: 1, 2: 0} {
		if found := rig.Must(holder(number).FindPayments(rig.Context(t), request))(t).Entries; len(found) != want {
			t.Errorf("holder %d found %v", number, found)
		}
	}
}

func TestASearchLikeAPaymentFindsOnlyThatPayers(t *testing.T) {
	t.Parallel()
	c, ctx := rig.Start(t, rig.Options{Replicas: 1, Node: rig.Real}).Client(0, 0, client.Config{}), rig.Context(t)
	rig.Must(c.Pay(ctx, &api.Payment{Key: "k", From: "earth-1:1", To: "earth-1:2", AmountMinor: 5}))(t)
	for payer, want := range map[string]int{"earth-1:1": 1, "earth-1:2": 0, "earth-1:3": 0} {
		like := &api.FindPaymentsRequest_Like{From: payer, To: "earth-1:2", AmountMinor: 5}
		found := rig.Must(c.FindPayments(ctx, &api.FindPaymentsRequest{Outpost: "earth-1", Within: durationpb.New(1000 * time.Hour), Like: like}))(t)
		equal(t, "the payments of "+payer, len(found.Entries), want)
	}
}
