package sites

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger/shipping"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/vault"
	"meridian.example/meridian/internal/upkeep/backup"
	"meridian.example/meridian/internal/upkeep/operator"
)

// movedData is the copies of an outpost that is being moved, and its restore from them.
type movedData struct {
	*rosterAdmin
	home    entry.Outpost
	command backup.Restore
	// rehearsal is set by rehearse.
	rehearsal backup.Rehearsal
	// postponesKeys is as MovedKeys.Postponed.
	postponesKeys bool
}

// findData also checks any new vault that n names. One that is there already may be a copy of the old, so it is read too.
func (c *Move) findData(ctx context.Context, a *rosterAdmin, n *network.Network, home entry.Outpost) (*movedData, error) {
	d := &movedData{rosterAdmin: a, home: home, command: backup.Restore{Copies: c.Copies, FromPeers: true, Discard: c.Discard, KeepTokens: c.KeepTokens, Revoke: c.Revoke, AdminDir: a.Admin.Dir, Moved: true}}
	if err := d.command.Check(); err != nil { // a mistyped flag must stop the move before it changes anything
		return nil, err
	}
	former, err := a.Admin.FormerVaults(home)
	if err != nil {
		return nil, err
	}
	d.command.OtherVaults = former
	place := n.Outposts[home].Vault
	if d.command.LeavesVault = place != a.Network.Outposts[home].Vault; !d.command.LeavesVault || !n.Outposts[home].HasVault() {
		return d, nil
	}
	switch err := d.checkVault(ctx, n); {
	case err == nil:
		d.command.OtherVaults = append(d.without(former, place), vault.Resolve(a.Admin.Root(), place))
	case !errors.Is(err, vault.ErrMissing):
		return nil, fmt.Errorf("--vault: %w", err)
	}
	return d, nil
}

// without drops a place, as the network file would give it, from a list of resolved ones.
func (d *movedData) without(places []string, place string) []string {
	return slices.DeleteFunc(slices.Clone(places), func(p string) bool { return p == vault.Resolve(d.Admin.Root(), place) })
}

func (d *movedData) checkVault(ctx context.Context, n *network.Network) error {
	store, err := folder.VaultStore(d.Admin.Root(), n, d.home)
	if err == nil {
		_, err = vault.Open(vault.Patient(ctx, store), vault.OwnerOf(n, d.home))
	}
	return err
}

func (d *movedData) readsVault() bool {
	return d.Network.Outposts[d.home].HasVault() && !slices.Contains(d.command.Discard, folder.VaultName)
}

// vaultEnds is how far the lineages go in any of the vaults that the rehearsal has read.
func (d *movedData) vaultEnds() (shipping.Ends, error) {
	all := shipping.Ends{}
	for _, v := range d.rehearsal.Vaults {
		ends, err := v.Ends()
		if err != nil {
			return nil, err
		}
		for lineage, end := range ends {
			all[lineage] = max(all[lineage], end)
		}
	}
	return all, nil
}

// ofFirstReplica is the restore, which the first replica gets. The others must start empty, so any data that they have is read too.
func (d *movedData) ofFirstReplica() *backup.Restore {
	restore := d.command
	for _, r := range d.ReplicasAt(d.home)[1:] {
		if r.Dir != "" {
			folders := (&folder.Replica{Dir: r.Dir, DataDir: r.DataDir()}).DataFolders()
			restore.Copies = slices.Concat(restore.Copies, slices.DeleteFunc(folders, func(data string) bool { return raftgroup.Vacant(vfs.Default, data) }))
		}
	}
	return &restore
}

// rehearse fails if the restore would refuse. If the first replica's folder is gone, or an earlier move was cut off while writing it, a stand-in is written for the while.
func (d *movedData) rehearse(ctx context.Context) error {
	r := d.ReplicasAt(d.home)[0]
	if _, err := folder.Load(r.Dir); r.Dir == "" || err != nil && raftgroup.Vacant(vfs.Default, r.DataDir()) {
		r.Dir = filepath.Join(d.Admin.Root(), ".moving-"+d.Network.Name(d.home))
		defer os.RemoveAll(r.Dir)
		if err := d.Admin.WriteReplica(r.Dir, r.Home, r.Slot); err != nil {
			return err
		}
	}
	first, err := folder.Load(r.Dir)
	if err != nil {
		return err
	}
	first.Network = d.Network // which the move will write there
	d.rehearsal, err = d.ofFirstReplica().Rehearse(ctx, first)
	return err
}

// restore gives the first replica the best of all copies, and sets the others' data aside.
func (d *movedData) restore(ctx context.Context, person operator.Person) (*backup.Report, error) {
	replicas := d.ReplicasAt(d.home)
	first, err := folder.Load(replicas[0].Dir)
	if err != nil {
		return nil, err
	}
	report, err := d.ofFirstReplica().Run(ctx, operator.Agreed{Person: person}, first)
	for i := 1; i < len(replicas) && err == nil; i++ {
		var aside string
		aside, err = folder.SetDataAside(replicas[i].Dir)
		report.FollowSetAside(filepath.Join(replicas[i].Dir, folder.DataFolder), aside)
	}
	return report, err
}

// rememberVaults has a later move read the vaults that this one has read, since a new vault has nothing until the outpost has run.
func (d *movedData) rememberVaults(place string) error {
	old, read := d.Network.Outposts[d.home].Vault, slices.Clone(d.command.OtherVaults)
	if d.readsVault() && d.command.LeavesVault {
		read = append(read, vault.Resolve(d.Admin.Root(), old))
	}
	if len(read) == 0 {
		return nil
	}
	read = slices.DeleteFunc(read, func(p string) bool { return slices.Contains(d.command.Discard, p) })
	return d.Admin.SetFormerVaults(d.home, d.without(read, cmp.Or(place, old)))
}

// takeUpVault gives the restored outpost its new vault, if it has one. Under `up` it also makes a vault that is not there.
func (d *movedData) takeUpVault(ctx context.Context, place string) error {
	if err := d.rememberVaults(place); err != nil {
		return err
	}
	if n := d.Network.Clone(); place != "" && place != n.Outposts[d.home].Vault {
		n.Outposts[d.home].Vault = place
		if err := d.SetSites(ctx, n); err != nil {
			return err
		}
		if err := d.Admin.WriteOutpost(d.home); err != nil {
			return err
		}
	}
	if !d.Supervised() {
		return nil
	}
	return d.EnsureVault(ctx, d.home)
}
