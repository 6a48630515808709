package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/raftgroup/transfer"
	"meridian.example/meridian/internal/replica/status"
	"meridian.example/meridian/internal/replica/vault"
	"meridian.example/meridian/internal/service/rpc"
	"meridian.example/meridian/internal/upkeep/probe"
)

// Vault describes a vault that exists, and the archive if the outpost has one.
type Vault struct {
	Outpost string `json:"outpost"`
	Vault   string `json:"vault"`
	// Created is false if it was there already.
	Created        bool   `json:"created"`
	Archive        string `json:"archive,omitempty"`
	ArchiveCreated bool   `json:"archive_created,omitempty"`
}

// Reliance is what an outpost has only in its present stores (R28).
type Reliance struct {
	// Lacking says that replicas are fetching old files, and that none is known to have them all.
	Lacking bool
	// Archived says that files have left the disks. The vault or the archive may then be in doubt.
	Archived, VaultInDoubt, ArchiveInDoubt bool
	// Left has the files that have left a disk on this machine.
	Left []transfer.File
}

// RelianceAt asks a replica, or looks at its data if it doesn't answer.
func RelianceAt(ctx context.Context, r *folder.Replica) Reliance {
	var s *api.Status
	if config, err := probe.DirectConfig(r, token.Auditor); err == nil {
		self := rpc.NewPeer(rpc.EndpointAt(r.Self().API), config.TLS)
		defer self.Close()
		ctx, cancel := context.WithTimeout(ctx, probe.Timeout)
		defer cancel()
		deadline, _ := ctx.Deadline()
		call := &rpc.Call{Procedure: apiconnect.LedgerGetStatusProcedure, Token: config.Token, Forwarded: true, Request: &api.GetStatusRequest{}, Response: new(api.Status), Deadline: deadline}
		if _, problem := self.Do(ctx, call); problem == nil {
			s = call.Response.(*api.Status)
		}
	}
	return relianceOf(r.Home, []*api.Status{s}, []string{r.DataDir})
}

// RelianceIn is RelianceAt for all of an outpost's replicas.
func RelianceIn(ctx context.Context, l *lab.Lab, home entry.Outpost) Reliance {
	var answers []*api.Status
	var data []string
	for _, r := range l.ReplicasAt(home) {
		if answers = append(answers, probe.Status(ctx, l, r)); r.Dir != "" {
			data = append(data, r.DataDir())
		}
	}
	return relianceOf(home, answers, data)
}

// relianceOf goes by the data folders only if no replica has answered.
func relianceOf(home entry.Outpost, answers []*api.Status, data []string) (r Reliance) {
	for _, dir := range data {
		r.Left = append(r.Left, raftgroup.ArchivedIn(vfs.Default, dir)...)
	}
	var lacked, held bool
	for _, s := range slices.DeleteFunc(answers, func(s *api.Status) bool { return s == nil }) {
		data = nil
		for _, replica := range s.Replicas {
			lacked, held, r.Archived = lacked || replica.LackingBytes > 0, held || replica.HoldsHistory, r.Archived || replica.ArchivedBytes > 0
		}
		if int(home) < len(s.Outposts) {
			r.VaultInDoubt = r.VaultInDoubt || slices.ContainsFunc(s.Outposts[home].Alarms, func(a *api.OutpostStatus_Alarm) bool { return a.Kind == string(status.AlarmVault) })
		}
		r.ArchiveInDoubt = r.ArchiveInDoubt || !s.HistoryInArchive
	}
	for _, dir := range data {
		if archived, lacking, err := raftgroup.ReliesOnStores(vfs.Default, dir); err == nil { // a folder with no snapshot reads from no store
			lacked, held, r.Archived = lacked || lacking, held || !lacking, r.Archived || archived
		}
	}
	r.Lacking = lacked && !held
	return r
}

// askStores doubts a store that is to stay unless it lists the files that have left. The replicas' alarms are of the stores that they started with, which may be others.
func (r *Reliance) askStores(vaultStore, archiveStore vault.Store, owner vault.Owner) {
	if !r.Archived {
		return
	}
	if v, err := vault.Open(vaultStore, owner); err != nil || !v.HasSnapshot() {
		r.VaultInDoubt = true
	} else if lists := v.Lister(); slices.ContainsFunc(r.Left, func(f transfer.File) bool { listed, _ := lists(&f); return !listed }) {
		r.VaultInDoubt = true
	}
	if archiveStore == nil {
		return
	}
	if a, err := vault.OpenArchive(archiveStore, owner); err != nil || a.Empty() {
		r.ArchiveInDoubt = true
	} else if lists := a.Lister(); slices.ContainsFunc(r.Left, func(f transfer.File) bool { return !lists(&f) }) {
		r.ArchiveInDoubt = true
	}
}

// checkMove fails if a new vault or archive would take the place of one that may have the only copy of some history.
func (r Reliance) checkMove(newVault, newArchive, hasArchive bool) error {
	const orDiscard = "; or, if it is lost and no backup has its files, add --discard history to go on without them"
	switch {
	case newVault && r.Lacking:
		return fmt.Errorf("replicas still fetch old files from the present vault, and none has them all; keep that vault until `meridian status` no longer says so%s", orDiscard)
	case newVault && r.Archived && (newArchive || !hasArchive || r.ArchiveInDoubt):
		return fmt.Errorf("old files have left the disks, and only the present vault is known to have them; keep it until the archive is whole, and move one store at a time%s", orDiscard)
	case newArchive && r.Archived && r.VaultInDoubt:
		return fmt.Errorf("old files have left the disks, and only the present archive is known to have them; keep it until the replicas have started with the vault that the network file names, and the alarm `vault` has cleared%s", orDiscard)
	}
	return nil
}

// Stores is an order to make the vault and the archive that the network file names for an outpost, unless they are there. Its errors name the flags of `meridian vault create`.
type Stores struct {
	// Root is what a relative place is under. Own has this machine's folders, whose disks a store must not share unless On has their mount points.
	Root    string
	Own, On []string
	// Discard gives up the old files that no copy has. Otherwise Reliance is called if a store is new.
	Discard  bool
	Reliance func() Reliance
}

// Create carries the order out.
func (c Stores) Create(n *network.Network, home entry.Outpost) (*Vault, error) {
	root, o := c.Root, &n.Outposts[home]
	store, err := folder.VaultStore(root, n, home)
	if err != nil {
		return nil, err
	}
	if store == nil {
		return nil, fmt.Errorf("the network file names no vault for %s; add a line such as vault = \"/mnt/vault/%[1]s\" to its [[outpost]], in each replica's folder", n.Name(home))
	}
	archive, err := folder.ArchiveStore(root, n, home)
	if err = cmp.Or(err, folder.CheckStoresApart(root, n, home)); err != nil {
		return nil, err
	}
	isNew := func(s vault.Store) bool {
		_, _, err := vault.Identify(s)
		return errors.Is(err, vault.ErrMissing)
	}
	made, owner := &Vault{Outpost: n.Name(home), Vault: store.String(), Created: isNew(store)}, vault.OwnerOf(n, home)
	if archive != nil {
		made.Archive, made.ArchiveCreated = archive.String(), isNew(archive)
	}
	if made.Created && !n.Trial(o) {
		err = folder.CheckOffMachine(vault.Resolve(root, o.Vault), c.Own, c.On)
	}
	if made.ArchiveCreated && !n.Trial(o) && err == nil {
		err = folder.CheckOffMachine(vault.Resolve(root, o.Archive), c.Own, c.On)
	}
	if (made.Created || made.ArchiveCreated) && !c.Discard && err == nil {
		r := c.Reliance()
		r.askStores(store, archive, owner)
		err = r.checkMove(made.Created, made.ArchiveCreated, archive != nil)
	}
	if err != nil {
		return nil, err
	}
	v, err := vault.Create(store, owner, vault.KindVault)
	if err == nil && len(o.Buildings()) > 0 && o.Listed().Count()%2 == 0 {
		err = v.ProveCreate()
	}
	if err == nil && archive != nil {
		_, err = vault.Create(archive, owner, vault.KindArchive)
	}
	if err == nil && c.Discard {
		err = v.GiveUpLost()
	}
	if err != nil {
		return nil, err
	}
	return made, nil
}
