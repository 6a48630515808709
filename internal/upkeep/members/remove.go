package members

import (
	"context"
	"fmt"

	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/upkeep/admin"
)

// Remove takes a replica out of the outpost, whether or not it runs. A repeat is harmless.
func Remove(ctx context.Context, o *admin.Outpost, name string) (*Resized, error) {
	z, err := beginResize(ctx, o)
	if err != nil {
		return nil, err
	}
	old, err := z.find(ctx, name)
	if err == nil && (z.members | z.Site().Listed()).Has(old.Slot) {
		err = z.remove(ctx, old)
	}
	if err != nil {
		return nil, err
	}
	return z.result(old, true), nil
}

// find also knows a replica that has been removed already.
func (z *resize) find(ctx context.Context, name string) (lab.Replica, error) {
	for slot := range z.Site().Removed().All() {
		if r := z.Replica(z.Home, slot); r.Name == name {
			return r, nil
		}
	}
	return admin.FindReplica(ctx, z.Lab, name)
}

// remove changes the admin folder's file last, so that `up` starts the replica for as long as the others may need its vote.
func (z *resize) remove(ctx context.Context, old lab.Replica) error {
	if z.settled.Without(old.Slot) == 0 {
		return fmt.Errorf("%s is its outpost's only replica; add another first", old.Name)
	}
	z.cancelsAddition = !z.settled.Has(old.Slot)
	if err := z.requireVoters(ctx, old.Slot); err != nil {
		return err
	}
	n := z.Network.Clone()
	n.Outposts[z.Home].Replicas[old.Slot].Removed = true
	if err := z.tell(ctx, n, old.Slot); err != nil {
		return err
	}
	if err := z.await(ctx, old.Name+" has not left yet", func() bool { return !z.members.Has(old.Slot) }); err != nil {
		return err
	}
	if z.Supervised() && old.PID() != 0 {
		if _, err := z.Fault(ctx, "stop", old.Name, ""); err != nil {
			return err
		}
	}
	if err := z.Admin.SetNetwork(n); err != nil {
		return err
	}
	return z.ShareNetwork(n)
}
