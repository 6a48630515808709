package service_test

import (
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/service"
)

func TestARequestToPayNeedsNoRoomAmongItsTokensReads(t *testing.T) {
	t.Parallel()
	n := rig.Start(t, rig.Options{Replicas: 1, Node: func(t testing.TB, r *folder.Replica) service.Node { return pagesFull{rig.Real(t, r)} }})
	for key, secret := range map[string]string{"holder": holderToken(n, 1), "gateway": n.Mint(token.Claims{Role: token.Gateway})} {
		ask := &api.PaymentRequest{Key: key, Payee: "earth-1:1", Payer: "earth-1:2", AmountMinor: 1}
		answer := rig.Must(triesOnce(n, secret).RequestPayment(rig.Context(t), ask))(t)
		equal(t, "the outcome for a "+key, answer.Outcome, "accepted")
	}
}
