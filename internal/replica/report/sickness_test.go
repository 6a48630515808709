package report

import (
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/health"
	"meridian.example/meridian/internal/replica/status"
	"meridian.example/meridian/internal/replica/vault"
)

type fixedAtlas struct{ net *network.Network }

func (a fixedAtlas) Network() *network.Network   { return a.net }
func (a fixedAtlas) Addresses() *network.Network { return a.net }

func TestAReplicaThatWaitsForItsVaultIsNotCalledUnheard(t *testing.T) {
	net := network.Scaled(3, 3)
	r := &Reporter{Config: Config{File: net, Atlas: fixedAtlas{net}}}
	missed := &health.Verdict{Figures: &health.Figures{Links: health.Links{Unanswered: []entry.Outpost{1}}}}
	if r.describeSickness(&status.Member{}, missed, 0) == "" {
		t.Error("a replica that calls in vain is called well")
	}
	if sick := r.describeSickness(&status.Member{Vault: vault.Report{Ticket: 1, Waits: true}}, missed, 0); sick != "" {
		t.Errorf("a replica that must send nothing is sick: %s", sick)
	}
}

func TestAReplicaThatCopiesDataMakesNobodyWait(t *testing.T) {
	net := network.Scaled(3, 3)
	r := &Reporter{Config: Config{File: net, Atlas: fixedAtlas{net}}}
	for role, want := range map[string]bool{"follower": true, "learner": false, "fetching": false, "rejoining": false} {
		if sick := r.describeSickness(&status.Member{Role: role}, &health.Verdict{Slow: true}, 0); (sick != "") != want {
			t.Errorf("a slow %s is sick: %q", role, sick)
		}
	}
}
