package folder

import (
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

func TestARenewalDoesNotPassForTheEndOfAnAdd(t *testing.T) {
	t.Parallel()
	admin := create(t)
	n, vesta := admin.Network.Clone(), entry.Outpost(len(admin.Network.Outposts))
	n.Outposts = append(n.Outposts, network.Outpost{
		Name: "vesta", Incarnation: admin.IncarnationOf("vesta"), Replicas: []network.Replica{{API: "vesta.example:1", Raft: "vesta.example:2", Link: "vesta.example:3"}},
	})
	n.Links = append(n.Links, network.Link{From: vesta, To: network.Mars, Rate: 1e6}, network.Link{From: network.Mars, To: vesta, Rate: 1e6})
	must(0, admin.SetNetwork(n))
	for range 2 {
		if must(0, admin.RenewTokens()); admin.Furnished(vesta) {
			t.Fatal("it counts as furnished, and has no folders")
		}
	}
	must(0, admin.Furnish(vesta))
	if must(0, admin.RenewTokens()); !admin.Furnished(vesta) {
		t.Error("its first data would be written again")
	}
}
