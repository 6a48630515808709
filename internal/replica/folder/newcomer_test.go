package folder

import (
	"os"
	"path/filepath"
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

// withNewcomer gives an admin folder whose network file has just got another outpost.
func withNewcomer(t *testing.T) (*Admin, entry.Outpost) {
	admin := create(t)
	n, vesta := admin.Network.Clone(), entry.Outpost(len(admin.Network.Outposts))
	n.Outposts = append(n.Outposts, network.Outpost{
		Name: "vesta", Incarnation: admin.IncarnationOf("vesta"), Replicas: []network.Replica{{API: "vesta.example:1", Raft: "vesta.example:2", Link: "vesta.example:3"}},
	})
	n.Links = append(n.Links, network.Link{From: vesta, To: network.Mars, Rate: 1e6}, network.Link{From: network.Mars, To: vesta, Rate: 1e6})
	must(0, admin.SetNetwork(n))
	return admin, vesta
}

func TestARenewalDoesNotPassForTheEndOfAnAdd(t *testing.T) {
	t.Parallel()
	admin, vesta := withNewcomer(t)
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

// Its token may have been deleted, and then nothing in the admin folder says that the newcomer has run.
func TestAnAddThatIsRunAgainKeepsWholeData(t *testing.T) {
	t.Parallel()
	admin, vesta := withNewcomer(t)
	data := filepath.Join(ReplicaDir(admin.Root(), admin.Network, vesta, 0), DataFolder)
	must(0, admin.Furnish(vesta))
	must(0, os.Remove(admin.TokenPath(vesta)))
	must(0, admin.RenewTokens())
	must(0, admin.Furnish(vesta))
	if aside := must(filepath.Glob(data + ".before-*")); aside != nil {
		t.Fatalf("its data was set aside as %v", aside)
	}
	for _, name := range ownerFiles { // so it is if the first attempt was cut off
		must(0, os.Remove(filepath.Join(data, name)))
	}
	must(0, admin.Furnish(vesta))
	if aside := must(filepath.Glob(data + ".before-*")); len(aside) != 1 {
		t.Errorf("of unfinished data, %v was set aside", aside)
	}
}
