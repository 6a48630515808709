package service_test

import (
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/lab/rig"
)

func TestHoldersShareAReferenceOnlyIfTheyShareItsPayee(t *testing.T) {
	const key = "cc13f8ff-cc84-7a1c-77c7-9efc31880051"
	n, ctx := rig.Start(t, rig.Options{Outposts: 1, Node: rig.Real}), rig.Context(t)
	name := func(number uint32) string { return n.Network.FormatAccount(entry.NewAccount(0, number)) }
	holder := func(number uint32, readOnly bool) *client.Client {
		return n.Client(0, 0, client.Config{Token: n.Mint(token.Claims{Role: token.Holder, Account: entry.NewAccount(0, number), ReadOnly: readOnly})})
	}
	batch := func(from, to uint32, key string) *api.PayBatchRequest {
		return &api.PayBatchRequest{RunKeys: true, Payments: []*api.Payment{{Key: key, From: name(from), To: name(to), AmountMinor: 1}}}
	}
	pay := func(from, to uint32) *api.Answer {
		return rig.Must(holder(from, false).PayBatch(ctx, batch(from, to, key)))(t).Answers[0]
	}
	first := pay(1, 9)
	equal(t, "another payer", pay(2, 9).Reason, api.ReasonPayerChanged)
	equal(t, "another business", pay(2, 8).Outcome, api.OutcomeAccepted)

	ask := &api.LookUpKeysRequest{References: []*api.LookUpKeysRequest_Reference{{Key: key, To: name(7)}, {Key: key, To: name(9)}}}
	for number, id := range map[uint32]string{1: first.Id, 3: ""} {
		paid := rig.Must(holder(number, false).LookUpKeys(ctx, ask))(t).PaidReferences
		if len(paid) != 1 || paid[0].Index != 1 || paid[0].Entry.GetId() != id {
			t.Errorf("holder %d was told %v", number, paid)
		}
	}
	_, err := holder(3, true).LookUpKeys(ctx, ask)
	equal(t, "a token that only reads", client.Reason(err), api.ReasonForbidden)
	_, err = holder(3, false).PayBatch(ctx, batch(3, 9, "no UUID"))
	equal(t, "another kind of key", client.Reason(err), api.ReasonMalformed)
}
