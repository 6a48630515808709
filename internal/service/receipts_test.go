package service_test

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/types/known/durationpb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/receipt"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/lab/rig"
)

func TestALoneOutpostSaysThatItNeedsAVault(t *testing.T) {
	t.Parallel()
	n := rig.Start(t, rig.Options{Outposts: 1, Replicas: 1, Node: rig.Real})
	_, err := n.Client(0, 0, client.Config{}).GetCheckpoint(rig.Context(t), &api.GetCheckpointRequest{})
	if client.Reason(err) != api.ReasonOneCopy || !strings.Contains(err.Error(), "must give it a vault") {
		t.Errorf("got %v", err)
	}
}

// There is no vault, so the other outpost is the second holder.
func TestWhoGetsAReceipt(t *testing.T) {
	t.Parallel()
	n, ctx, wait := rig.Start(t, rig.Options{Outposts: 2, Replicas: 1, Node: rig.Real}), rig.Context(t), durationpb.New(api.MaxWait)
	paid := rig.Must(n.Client(0, 0, client.Config{}).Pay(ctx, &api.Payment{Key: "rent", From: "earth-1:1", To: "earth-1:2", AmountMinor: 5, Remittance: "March"}))(t)
	holder := func(number uint32) string {
		return n.Mint(token.Claims{Role: token.Holder, Account: entry.NewAccount(0, number), ReadOnly: true})
	}
	for name, c := range map[string]struct{ secret, denial string }{
		"the payer":        {holder(1), ""},
		"the payee":        {holder(2), ""},
		"a stranger":       {holder(3), api.ReasonNotFound},
		"the payee's bank": {newBank(t, n, "2-3", new(int64(0))).Secret, ""},
		"another bank":     {newBank(t, n, "4-5", new(int64(0))).Secret, api.ReasonNotFound},
		"a gateway":        {n.Mint(token.Claims{Role: token.Gateway}), ""},
		"an auditor":       {n.Mint(token.Claims{Role: token.Auditor}), ""},
		"an operator":      {n.Mint(token.Claims{Role: token.Operator}), ""},
		"upkeep":           {n.Mint(token.Claims{Role: token.Upkeep}), api.ReasonForbidden},
	} {
		caller := n.Client(0, 0, client.Config{Token: c.secret})
		keys := rig.Must(receipt.ParseKeys([]byte(rig.Must(caller.GetReceiptKeys(ctx, &api.GetReceiptKeysRequest{}))(t).Jwks)))(t)
		checkpoint := rig.Must(caller.GetCheckpoint(ctx, &api.GetCheckpointRequest{Wait: wait}))(t)
		hash := rig.Must(n.Client(0, 0, client.Config{}).GetHash(ctx, &api.GetHashRequest{Position: &checkpoint.Position}))(t).Hash
		equal(t, name+"'s checkpoint", rig.Must(keys.Checkpoint(checkpoint.Jws))(t).Hash, hash)
		signed, err := caller.GetReceipt(ctx, &api.GetReceiptRequest{Id: paid.Id, Wait: wait})
		if equal(t, name, client.Reason(err), c.denial); err == nil {
			r := rig.Must(keys.Receipt(signed.Jws))(t)
			equal(t, name+"'s receipt", [4]any{r.ID, r.To, r.AmountMinor, r.Remittance}, [4]any{paid.Id, "earth-1:2", int64(5), "March"})
		}
	}
}
