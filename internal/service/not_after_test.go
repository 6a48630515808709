package service_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/service"
)

// heldUp is a replica at which a day passes between the service's look at the clock and a batch's turn in the log.
type heldUp struct{ service.Node }

func (n heldUp) Now() entry.Time { return n.Node.Now().Add(-24 * time.Hour) }

func TestNoRowIsAcceptedAfterItsBatchsLimit(t *testing.T) {
	t.Parallel()
	n := rig.Start(t, rig.Options{Outposts: 1, Replicas: 1, Node: func(t testing.TB, r *folder.Replica) service.Node { return heldUp{rig.Real(t, r)} }})
	home, payer := n.Client(0, 0, client.Config{}), n.Network.FormatAccount(entry.NewAccount(0, 1))
	for limit, want := range map[time.Time]string{time.Now().Add(-time.Hour): api.ReasonTooLate, time.Now().Add(time.Hour): "", time.Now().AddDate(7000, 0, 0): ""} {
		row := &api.Payment{Key: client.NewKey(), From: payer, To: payer, AmountMinor: 1}
		response, err := home.PayBatch(rig.Context(t), &api.PayBatchRequest{Payments: []*api.Payment{row}, NotAfter: timestamppb.New(limit)})
		if client.Reason(err) != want {
			t.Errorf("with the limit %v, it got %v and %v", limit, response, err)
		}
	}
}
