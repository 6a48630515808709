package service_test

import (
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/replica/node"
	"meridian.example/meridian/internal/service"
)

func TestATokensShareOutlastsAFailover(t *testing.T) {
	t.Parallel()
	const burst = 1000 // which takes as many seconds to earn again
	var nodes []*node.Node
	n := rig.Start(t, rig.Options{Node: func(t testing.TB, r *folder.Replica) service.Node {
		nodes = append(nodes, rig.Real(t, r).(*node.Node))
		return nodes[len(nodes)-1]
	}})
	ctx := rig.Context(t)
	eventually(t, "the newest format", func() bool {
		l, err := nodes[0].Read(ctx)
		return err == nil && l.Format() == ledger.NewestFormat
	})
	request := &api.IssueTokenRequest{Role: api.RoleHolder, Account: "earth-1:1", Share: &api.Share{Burst: burst, PerSecond: 1}}
	holder := n.Client(0, 0, client.Config{Token: rig.Must(n.Client(0, 0, client.Config{}).IssueToken(ctx, request))(t).Secret})
	// Each is a part of its own, so that an election in the middle leaves little in doubt.
	for range 6 {
		rig.Must(holder.PayBatch(ctx, batchFrom("earth-1:1", client.NewKey(), burst/10, 1)))(t)
	}
	old := network.Slot(-1)
	eventually(t, "a leader", func() bool { old = nodes[0].Leader(); return old >= 0 })
	eventually(t, "another leader", func() bool {
		nodes[old].HandOver()
		return nodes[old].Leader() >= 0 && nodes[old].Leader() != old
	})
	_, err := holder.PayBatch(ctx, batchFrom("earth-1:1", "more", burst, 1))
	wantReason(t, err, api.ReasonRateLimited)
	rig.Must(holder.PayBatch(ctx, batchFrom("earth-1:1", "few", burst/10, 1)))(t)
}
