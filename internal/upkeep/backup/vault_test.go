package backup

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/vault"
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
	if _, err := (Stores{Root: t.TempDir()}).Create(n, 0); err == nil || !strings.Contains(err.Error(), "lost together") {
		t.Errorf("it gave %v", err)
	}
}

func TestAVaultOnTheMachinesOwnDiskMustBeAskedFor(t *testing.T) {
	n, root := remoteNetwork(), t.TempDir()
	n.Outposts[0].Vault = "mnt/vault"
	order := Stores{Root: root, Own: []string{root}, Reliance: func() Reliance { return Reliance{} }}
	_, err := order.Create(n, 0)
	_, mount, advised := strings.Cut(fmt.Sprint(err), "add --on ")
	if _, missing := os.Stat(filepath.Join(root, "mnt")); !advised || missing == nil {
		t.Fatalf("it gave %v, and its folder %v", err, missing)
	}
	for _, order.On = range [][]string{{mount}, nil} { // a vault that is there is not asked about again
		if _, err := order.Create(n, 0); err != nil {
			t.Errorf("with --on %v it gave %v", order.On, err)
		}
	}
}

// The replicas still use the stores that they started with, so they have no alarm.
func TestAStoreThatIsStillEmptyDoesNotLetTheOtherBeReplaced(t *testing.T) {
	for _, first := range []vault.Kind{vault.KindVault, vault.KindArchive} {
		n, root := network.Scaled(1, 3), t.TempDir()
		n.Emulator, n.Outposts[0].Vault, n.Outposts[0].Archive = new(network.Emulator), "vault", "archive"
		must(vault.Create(vault.Folder(vfs.Default, filepath.Join(root, string(first))), vault.OwnerOf(n, 0), first))
		_, err := Stores{Root: root, Reliance: func() Reliance { return Reliance{Archived: true} }}.Create(n, 0)
		if !strings.Contains(fmt.Sprint(err), "old files have left the disks") {
			t.Errorf("beside an empty %s it gave %v", first, err)
		}
	}
}
