package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab/emulator"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/replica/report"
	"meridian.example/meridian/internal/replica/vault"
)

// FollowRoster brings the admin folder's network file up to date with an outpost's roster.
// The caller must hold the admin folder's lock.
func (l *Lab) FollowRoster(ctx context.Context, roster *api.Roster) (err error) {
	n := l.Network.Clone()
	for slot, m := range roster.Members {
		if slot == len(n.Outposts) {
			n.Outposts = append(n.Outposts, network.Outpost{Name: m.Site.Name, Incarnation: entry.Incarnation(m.Site.Incarnation)})
		} else if n.Outposts[slot].Name != m.Site.Name {
			return fmt.Errorf("the roster has %s where the admin folder has %s; use the admin folder that added %[1]s", m.Site.Name, n.Outposts[slot].Name)
		}
	}
	byEdition := func(a, b *api.Roster_Member) int { return cmp.Compare(a.Site.Edition, b.Site.Edition) }
	for _, m := range slices.SortedStableFunc(slices.Values(roster.Members), byEdition) {
		slot, edition := int(m.Site.Slot), network.Edition(m.Site.Edition)
		if edition <= n.Outposts[slot].Edition {
			continue
		}
		if _, n, err = report.ReadSite(n, m.Site); err != nil {
			return err
		}
	}
	if reflect.DeepEqual(n, l.Network) {
		return nil
	}
	return l.SetSites(ctx, n)
}

// PlaceNew gives ports to the replicas and links of n that the network lacks so far, if Start is running it.
func (l *Lab) PlaceNew(n *network.Network) error {
	if !l.Supervised() {
		return nil
	}
	return KeepPorts(n, l.Network)
}

// SetSites makes n the admin folder's network. Outposts learn of sites from each other, but an emulator needs the file, and so may a restore.
func (l *Lab) SetSites(ctx context.Context, n *network.Network) error {
	if err := l.Admin.SetNetwork(n); err != nil {
		return err
	}
	if l.Network = n; !l.Supervised() {
		return nil
	}
	if err := folder.WriteNetwork(folder.EmulatorDir(l.root), n); err != nil {
		return err
	}
	here := slices.DeleteFunc(l.Replicas(), func(r Replica) bool { return r.Dir == "" })
	if err := each(here, func(r Replica) error { return folder.WriteNetwork(r.Dir, n) }); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, startWait, errors.New("the emulator has not taken up the new links; see its log"))
	defer cancel()
	return poll(ctx, 10*quickPoll, func() (bool, error) {
		links, err := l.Links(ctx)
		lacks := func(want network.Link) bool {
			return !slices.ContainsFunc(links, func(has emulator.LinkState) bool { return has.Link == n.FormatLink(want.ID()) })
		}
		return len(links) == len(n.Links) && !slices.ContainsFunc(n.Links, lacks), err
	})
}

// EnsureVault makes an outpost's vault unless it is there. If Start is running the network, the outpost gets the default vault where the first has one.
func (l *Lab) EnsureVault(ctx context.Context, home entry.Outpost) error {
	if n := l.Network.Clone(); l.Supervised() && n.Outposts[home].Vault == "" && n.Outposts[0].HasVault() {
		n.Outposts[home].Vault = defaultVault(n.Name(home))
		if err := l.SetSites(ctx, n); err != nil {
			return err
		}
	}
	store, err := folder.VaultStore(l.root, l.Network, home)
	if store == nil || err != nil {
		return err
	}
	if _, _, err = vault.Identify(store); errors.Is(err, vault.ErrMissing) {
		_, err = vault.Create(store, vault.OwnerOf(l.Network, home), vault.KindVault)
	}
	return err
}

// StartOutpost starts those of an outpost's replicas that don't run, if Start is running the network.
func (l *Lab) StartOutpost(ctx context.Context, home entry.Outpost) error {
	if !l.Supervised() {
		return nil
	}
	current, err := readRun(l.root)
	if err != nil {
		return err
	}
	stopped := slices.DeleteFunc(l.ReplicasAt(home), func(r Replica) bool { return r.PID() != 0 })
	return each(stopped, func(r Replica) error { return l.startReplica(ctx, current, r) })
}

// StopOutpost stops an outpost's replicas, if Start is running the network.
func (l *Lab) StopOutpost(home entry.Outpost) error {
	if !l.Supervised() {
		return nil
	}
	running := slices.DeleteFunc(l.ReplicasAt(home), func(r Replica) bool { return r.PID() == 0 })
	return each(running, func(r Replica) error { return endProcess(r.Dir, false) })
}
