package service_test

import (
	"encoding/binary"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/ledger"
)

func TestOnlyStaffShareReferences(t *testing.T) {
	const key = "cc13f8ff-cc84-7a1c-77c7-9efc31880051"
	n, ctx := rig.Start(t, rig.Options{Outposts: 1, Node: rig.Real}), rig.Context(t)
	name := func(number uint32) string { return n.Network.FormatAccount(entry.NewAccount(0, number)) }
	as := func(claims token.Claims) *client.Client { return n.Client(0, 0, client.Config{Token: n.Mint(claims)}) }
	holder := func(number uint32) *client.Client {
		return as(token.Claims{Role: token.Holder, Account: entry.NewAccount(0, number)})
	}
	gateway, operator := as(token.Claims{Role: token.Gateway}), as(token.Claims{Role: token.Operator})
	batch := func(from, to uint32, key string) *api.PayBatchRequest {
		return &api.PayBatchRequest{RunKeys: true, Payments: []*api.Payment{{Key: key, From: name(from), To: name(to), AmountMinor: 1}}}
	}
	pay := func(c *client.Client, from, to uint32) *api.Answer {
		return rig.Must(c.PayBatch(ctx, batch(from, to, key)))(t).Answers[0]
	}
	equal(t, "a stranger who pays first", pay(holder(1), 1, 9).Outcome, api.OutcomeAccepted)
	equal(t, "another holder", pay(holder(2), 2, 9).Outcome, api.OutcomeAccepted)
	first := pay(gateway, 3, 9)
	equal(t, "a gateway, after the holders", first.Outcome, api.OutcomeAccepted)
	equal(t, "a holder, after the gateway", pay(holder(4), 4, 9).Outcome, api.OutcomeAccepted)
	equal(t, "another business behind the gateway", pay(gateway, 5, 8).Outcome, api.OutcomeAccepted)
	equal(t, "another payer", pay(gateway, 6, 9).Reason, api.ReasonPayerChanged)
	equal(t, "another payer and token", pay(operator, 6, 9).Reason, api.ReasonPayerChanged)

	ask := &api.LookUpKeysRequest{References: []*api.LookUpKeysRequest_Reference{{Key: key, To: name(7)}, {Key: key, To: name(9)}}}
	if paid := rig.Must(operator.LookUpKeys(ctx, ask))(t).PaidReferences; len(paid) != 1 || paid[0].Index != 1 || paid[0].Entry.GetId() != first.Id {
		t.Errorf("the operator was told %v", paid)
	}
	equal(t, "the references that a holder is told of", len(rig.Must(holder(7).LookUpKeys(ctx, ask))(t).PaidReferences), 0)
	_, err := gateway.PayBatch(ctx, batch(3, 9, "no UUID"))
	equal(t, "another kind of key", client.Reason(err), api.ReasonMalformed)
}

func TestOnlyStaffMayMaskAFingerprint(t *testing.T) {
	n, ctx := rig.Start(t, rig.Options{Outposts: 1, Node: rig.Real}), rig.Context(t)
	from, to := entry.NewAccount(0, 1), entry.NewAccount(0, 2)
	cent, order := ledger.Request{From: from, To: to, Amount: 1}, ledger.Request{From: from, To: to, Amount: 500}
	mask := binary.BigEndian.AppendUint64(nil, cent.Fingerprint()^order.Fingerprint())
	for want, claims := range map[string]token.Claims{"": {Role: token.Operator}, api.ReasonKeyReused: {Role: token.Holder, Account: from}} {
		c := n.Client(0, 0, client.Config{Token: n.Mint(claims)})
		payment := &api.Payment{Key: string(claims.Role), From: n.Network.FormatAccount(from), To: n.Network.FormatAccount(to), AmountMinor: 1}
		rig.Must(c.PayBatch(ctx, &api.PayBatchRequest{Atomic: true, Key: "batch of " + payment.Key, Payments: []*api.Payment{payment}, FingerprintMasks: mask}))(t)
		payment.AmountMinor = 500
		_, err := c.Pay(ctx, payment)
		equal(t, payment.Key, client.Reason(err), want)
	}
}
