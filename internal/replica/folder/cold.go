package folder

import (
	"context"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/raftgroup/cold"
	"meridian.example/meridian/internal/replica/raftgroup/transfer"
	"meridian.example/meridian/internal/replica/vault"
)

// ColdSources are where to look for the cold files that some copy lacks: the replica's own data, the archive, and the vault. A store is opened only if it is needed.
func (r *Replica) ColdSources(ctx context.Context) []cold.Source {
	own := func(p transfer.Part) []byte { return raftgroup.ReadPart(vfs.Default, r.DataDir, p) }
	if !r.Network.Outposts[r.Home].HasVault() {
		return []cold.Source{own}
	}
	open := sync.OnceValues(func() (*vault.Parts, error) {
		b, err := r.findCopy(ctx, VaultName)
		if err != nil {
			return nil, err
		}
		return b.vault.Parts(0), nil
	})
	openArchive := sync.OnceValues(func() (vault.Archive, error) { return r.openArchive(ctx) })
	archived := func(p transfer.Part) []byte {
		if archive, err := openArchive(); err == nil {
			return archive.Read(p)
		}
		return nil
	}
	return []cold.Source{own, archived, func(p transfer.Part) []byte {
		if parts, err := open(); err == nil {
			return parts.Read(p)
		}
		return nil
	}}
}

// losses gives what the outpost's vault lists as lost, if the replica lacks any file. A vault that can't be read lists nothing.
func (r *Replica) losses(ctx context.Context, lineage uint64) (losses vault.Losses) {
	if archived, lacking, _ := raftgroup.ReliesOnStores(vfs.Default, r.DataDir); (archived || lacking) && r.Network.Outposts[r.Home].HasVault() {
		if b, err := r.findCopy(ctx, VaultName); err == nil {
			losses, _ = b.vault.Losses(lineage)
		}
	}
	return losses
}
