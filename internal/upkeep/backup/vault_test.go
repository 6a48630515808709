package backup

import (
	"strings"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/network"
)

func TestAStoreIsMovedOnlyIfItsFilesAreElsewhere(t *testing.T) {
	filling, whole, bounded := &api.ReplicaStatus{LackingBytes: 1}, &api.ReplicaStatus{HoldsHistory: true}, &api.ReplicaStatus{HoldsHistory: true, ArchivedBytes: 1}
	badVault := []*api.OutpostStatus{{Alarms: []*api.OutpostStatus_Alarm{{Kind: "vault"}}}}
	for name, c := range map[string]struct {
		status               *api.Status
		newVault, newArchive bool
		refusal              string
	}{
		"all are filling":        {&api.Status{Replicas: []*api.ReplicaStatus{filling, filling}}, true, false, "still fetch"},
		"one has everything":     {&api.Status{Replicas: []*api.ReplicaStatus{filling, whole}}, true, true, ""},
		"the archive is whole":   {&api.Status{Replicas: []*api.ReplicaStatus{bounded}, HistoryInArchive: true, Outposts: badVault}, true, false, ""},
		"the archive is not":     {&api.Status{Replicas: []*api.ReplicaStatus{bounded}}, true, false, "only the present vault"},
		"both at once":           {&api.Status{Replicas: []*api.ReplicaStatus{bounded}, HistoryInArchive: true}, true, true, "one store at a time"},
		"the vault is whole":     {&api.Status{Replicas: []*api.ReplicaStatus{bounded}}, false, true, ""},
		"the vault is not":       {&api.Status{Replicas: []*api.ReplicaStatus{bounded}, Outposts: badVault}, false, true, "only the present archive"},
		"no replica has run yet": {nil, true, true, ""},
	} {
		err := relianceOf(0, []*api.Status{c.status}, []string{t.TempDir()}).checkMove(c.newVault, c.newArchive, true)
		if (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestStoresOnOneFileSystemAreRefused(t *testing.T) {
	n := network.Scaled(1, 3)
	n.Outposts[0].Vault, n.Outposts[0].Archive = "vault", "elsewhere/archive"
	if _, err := CreateStores(t.TempDir(), n, 0, false, nil); err == nil || !strings.Contains(err.Error(), "lost together") {
		t.Errorf("it gave %v", err)
	}
}
