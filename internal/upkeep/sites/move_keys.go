package sites

import (
	"context"
	"slices"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/keyring"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/upkeep/keys"
)

// A move gives its outpost new keys. Nobody can say who has the old site's disks, or ask them which keys another admin folder has ended.

// MovedKeys is what a move has done about keys.
type MovedKeys struct {
	Generation keyring.Generation `json:"generation"`
	// Ended says that all earlier keys and tokens have ended, and the outpost's root with them.
	Ended bool `json:"ended"`
	// Postponed says that the replicas have the new keys and don't use them yet, since no neighbour could then tell the old site to stop.
	Postponed bool `json:"postponed,omitempty"`
	keys.ClientCA
}

// canDismiss reports whether some outpost could tell the old site to stop, if the new site had other keys.
// One that keeps a link hears of those keys, and before format 7 it then forgets the old ones.
func canDismiss(was, planned *network.Network, home entry.Outpost, survivor *api.Status) bool {
	return slices.ContainsFunc(was.Links, func(l network.Link) bool {
		upgraded := int(l.From) < len(survivor.Outposts) && survivor.Outposts[l.From].ReadsFormat >= uint32(ledger.Format7)
		return l.To == home && (upgraded || !slices.Contains(planned.Neighbours(home), l.From))
	})
}

// nextKeys has the admin folder follow all that the survivors, the copy and any folders that are left know, and chooses keys beyond those.
func (d *movedData) nextKeys(ctx context.Context) (folder.Rotated, error) {
	cards, held := []keyring.Card{d.rehearsal.Card}, keyring.Generation(0)
	for _, r := range d.ReplicasAt(d.home) {
		if left, err := folder.Load(r.Dir); r.Dir != "" && err == nil { // the move writes a damaged one again
			v := left.Keys.View()
			cards, held = append(cards, v.Known[d.Network.Name(d.home)].Newest()), max(held, v.Held)
		}
	}
	for _, card := range cards {
		if err := d.Admin.FollowCard(card); err != nil {
			return folder.Rotated{}, err
		}
	}
	if err := d.FollowKeys(ctx, d.home); err != nil {
		return folder.Rotated{}, err
	}
	next, err := d.Admin.BeyondAnyLost(d.home, held)
	if !d.rehearsal.KeepsTokens && !d.postponesKeys {
		next.Oldest = next.Generation
	}
	return next, err
}

// writeFolders writes the new site's folders, with new keys. Those are postponed by leaving out a rotation's second step.
func (d *movedData) writeFolders(ctx context.Context) (*MovedKeys, error) {
	next, err := d.nextKeys(ctx)
	if err != nil {
		return nil, err
	}
	rotation, err := d.Admin.Rotation(d.home, next)
	if err == nil && !d.postponesKeys {
		err = rotation.Commit()
	}
	if err == nil {
		err = d.Admin.WriteOutpost(d.home)
	}
	for _, r := range d.ReplicasAt(d.home) {
		if err == nil && d.postponesKeys {
			err = offer(rotation, r.Dir)
		}
	}
	return &MovedKeys{next.Generation, next.Oldest == next.Generation, d.postponesKeys, keys.ClientCAOf(d.Admin, d.home)}, err
}

func offer(rotation *folder.Rotation, dir string) error {
	r, err := folder.Load(dir)
	if err != nil {
		return err
	}
	delivery, err := rotation.For(r.Slot)
	if err != nil {
		return err
	}
	return r.Install(delivery)
}
