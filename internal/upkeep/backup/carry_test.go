package backup

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/replica/vault"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// remoteNetwork has one outpost, whose addresses are never dialled.
func remoteNetwork() *network.Network {
	n := network.Scaled(1, 1)
	n.Emulator, n.Speed = nil, 1
	n.Outposts[0].Replicas[0] = network.Replica{API: "one.invalid:7400", Raft: "one.invalid:7401", Link: "one.invalid:7402"}
	return n
}

func TestCarryTakesTheLineageThatABackupEndsWith(t *testing.T) {
	admin := must(folder.Create(t.TempDir(), remoteNetwork(), network.Listed(nil)))
	r, to := must(folder.Load(folder.ReplicaDir(admin.Root(), admin.Network, 0, 0))), filepath.Join(t.TempDir(), "backup")
	for _, id := range []uint64{1 << 20, 1 << 40, 1 << 30} {
		life := closing.NewLife(id)
		set := r.NewCopies(t.Context(), t.TempDir(), nil)
		set.AddGenesis(folder.PeersName)
		must(set.Restore(t.Context(), must(set.Choose(t.Context())), ledger.Restore{Life: life}))
		must(r.Salvage(t.Context(), to, func() error { return nil }))
		v := must(vault.Open(vault.Folder(vfs.Default, to), vault.OwnerOf(r.Network, r.Home)))
		described, err := newestFirst(v, to)
		recorded, errRecorded := v.NewestFirst()
		if !slices.Equal(described, []uint64{uint64(life)}) || recorded[0] != uint64(life) {
			t.Fatalf("after %x it takes %x, or %x with no description: %v", uint64(life), described, recorded, errors.Join(err, errRecorded))
		}
	}
}
