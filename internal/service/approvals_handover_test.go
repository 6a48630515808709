package service_test

import (
	"context"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/service"
)

// handingOver is a replica that stops leading just as it would open a request for approval.
type handingOver struct{ service.Node }

func (n handingOver) Control(ctx context.Context, c ledger.Control) error {
	if c.Oversee != nil && c.Oversee.Ask {
		return replica.ErrNotLeader
	}
	return n.Node.Control(ctx, c)
}

func TestARequestForApprovalThatMeetsAHandOverGetsNoMajority(t *testing.T) {
	t.Parallel()
	o := newOffice(t, rig.Start(t, rig.Options{Replicas: 1, Node: func(t testing.TB, r *folder.Replica) service.Node { return handingOver{rig.Real(t, r)} }}))
	config := once
	config.Token = o.secrets["alice"]
	_, err := o.Client(0, 0, config).SetFourEyes(rig.Context(t), &api.SetFourEyesRequest{Required: true, Key: "on"})
	wantReason(t, err, api.ReasonNoMajority)
}
