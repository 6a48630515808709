package folder

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"meridian.example/meridian/internal/base/network"
)

func TestTheOutpostsAreNoPartOfTheIdentity(t *testing.T) {
	admin := create(t)
	grown := admin.Network.Clone()
	grown.Outposts = append(grown.Outposts, network.Outpost{Name: "vesta"})
	if identity(grown) != admin.load(network.Mars, 0).owner().network {
		t.Errorf("with another outpost the network is [%s]", identity(grown))
	}
	fewer := admin.Network.Clone()
	fewer.Outposts[network.Luna].Replicas = fewer.Outposts[network.Luna].Replicas[:1]
	for n, want := range map[*network.Network]string{grown: "disagrees with the roster: vesta is not a member", fewer: "gives luna 1 replicas, and it has 3"} {
		if err := admin.SetNetwork(n); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestAFolderOfAnEarlierReleaseKeepsItsNameAndGetsItsRoster(t *testing.T) {
	admin := create(t)
	old := MadeFor{Network: identity(admin.Network) + " " + strings.Join(admin.madeFor.Roster, " ")}
	if err := WriteTOML(filepath.Join(admin.Dir, secretsFile), adminSecrets{MadeFor: old, Seed: &admin.seed}); err != nil {
		t.Fatal(err)
	}
	reloaded := must(LoadAdmin(admin.Dir))
	if err := reloaded.WriteAll(); err != nil {
		t.Fatal(err)
	}
	r := admin.load(network.Mars, 0)
	if r.owner().network != old.Network || len(r.madeFor.Roster) != len(admin.Network.Outposts) {
		t.Errorf("the replica's folder is made for %+v", r.madeFor)
	}
	if err := r.ClaimData(); err != nil {
		t.Errorf("data that is marked with no outposts: %v", err)
	}
	swapped := admin.Network.Clone()
	swapped.Outposts[0], swapped.Outposts[1] = swapped.Outposts[1], swapped.Outposts[0]
	if err := old.check(swapped); err == nil || !strings.Contains(err.Error(), "outpost 1 is earth-1, not earth-2") {
		t.Errorf("a reordered file gave %v", err)
	}
}

func TestACurrencyIsNamedOnceAndOutlastsAnOlderFile(t *testing.T) {
	admin := create(t)
	unnamed, owner := admin.Network, admin.load(network.Mars, 0).owner()
	if err := errors.Join(admin.SetNetwork(must(unnamed.WithCurrency("EUR"))), admin.WriteAll()); err != nil {
		t.Fatal(err)
	}
	dir := admin.load(network.Mars, 0).Dir
	if err := errors.Join(WriteNetwork(admin.Dir, unnamed), WriteNetwork(dir, unnamed)); err != nil {
		t.Fatal(err)
	}
	reloaded, r := must(LoadAdmin(admin.Dir)), admin.load(network.Mars, 0)
	if reloaded.Network.Currency != "EUR" || r.Network.Currency != "EUR" || r.owner() != owner {
		t.Errorf("the admin folder is in %q, and the replica of %v in %q", reloaded.Network.Currency, r.owner(), r.Network.Currency)
	}
	dollars := must(unnamed.WithCurrency("USD"))
	if err := WriteNetwork(dir, dollars); err != nil {
		t.Fatal(err)
	}
	_, atReplica := r.RereadNetwork()
	for _, err := range []error{reloaded.SetNetwork(dollars), atReplica} {
		if err == nil || !strings.Contains(err.Error(), "is EUR and never changes") {
			t.Errorf("a file in dollars gave %v", err)
		}
	}
}
