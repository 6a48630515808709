package service_test

import (
	"context"
	"sync/atomic"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/service"
)

// slowToVouch gives its first vouch up, as a replica does whose disk is stuck over it.
type slowToVouch struct {
	service.Node
	asked atomic.Bool
}

func (n *slowToVouch) Vouch(ctx context.Context, discardVault bool) error {
	if !n.asked.Swap(true) {
		return replica.ErrUnknown
	}
	return n.Node.Vouch(ctx, discardVault)
}

func TestAVouchThatMayYetTakeEffectIsNotRejected(t *testing.T) {
	t.Parallel()
	n := rig.Start(t, rig.Options{Replicas: 1, Node: func(t testing.TB, r *folder.Replica) service.Node { return &slowToVouch{Node: rig.Real(t, r)} }})
	c := n.Client(0, 0, client.Config{Pinned: true})
	rig.Must(c.Pay(rig.Context(t), &api.Payment{Key: "k", From: "earth-1:1", To: "earth-1:2", AmountMinor: 1}))(t)
	rig.Must(c.Vouch(rig.Context(t), &api.VouchRequest{}))(t)
}
