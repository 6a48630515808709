package replica

import (
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/health"
	"meridian.example/meridian/internal/replica/vault"
)

func TestAReplicaThatWaitsForItsVaultIsNotCalledUnheard(t *testing.T) {
	r := &Replica{place: place{net: network.Scaled(3, 3)}}
	missed := &health.Verdict{Figures: &health.Figures{Links: health.Links{Unanswered: []entry.Outpost{1}}}}
	if r.describeSickness(&MemberStatus{}, missed, 0) == "" {
		t.Error("a replica that calls in vain is called well")
	}
	if sick := r.describeSickness(&MemberStatus{Vault: vault.Report{Ticket: 1, Waits: true}}, missed, 0); sick != "" {
		t.Errorf("a replica that must send nothing is sick: %s", sick)
	}
}
