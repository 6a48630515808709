package members

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/upkeep/admin"
	"meridian.example/meridian/internal/upkeep/operator"
	"meridian.example/meridian/internal/upkeep/probe"
)

// Add is an order to give an outpost one more replica.
type Add struct {
	Place
	// Key makes a repeat harmless: with the key of the last addition, Run only finishes that one.
	Key string
}

// Run adds the replica, or finishes an addition that has begun. Call NoteReported once the operator has the result.
func (c Add) Run(ctx context.Context, o *admin.Outpost) (*Resized, error) {
	z, err := beginResize(ctx, o)
	if err != nil {
		return nil, err
	}
	slot, err := c.choose(z)
	if err != nil {
		return nil, err
	}
	if !z.members.Has(slot) {
		if err := c.prepare(ctx, z, slot); err != nil {
			return nil, err
		}
	}
	added := z.Replica(z.Home, slot)
	if !z.settled.Has(slot) && z.Supervised() {
		if _, err := z.Fault(ctx, "restart", added.Name, ""); err != nil {
			return nil, err
		}
	}
	done := z.settled.Has(slot) || z.Supervised() || probe.Status(ctx, z.Lab, added) != nil
	if done {
		if err := z.await(ctx, added.Name+" has not joined yet", func() bool { return z.settled.Has(slot) }); err != nil {
			return nil, err
		}
	}
	result := z.result(added, done)
	result.OldData = oldDataIn(folder.ReplicaDir(z.Dir(), z.Network, z.Home, slot))
	return result, nil
}

// NoteReported ends the last addition. Until then, an order with no key and no place is taken for a repeat of it.
func NoteReported(o *admin.Outpost) error {
	last, err := o.Admin.LastAdded(o.Home)
	if err != nil {
		return err
	}
	last.Unreported = false
	return o.Admin.NoteAdded(o.Home, last)
}

// choose prefers a number that has never been used, so that no old network file marks the new replica as removed.
func (c Add) choose(z *resize) (slot network.Slot, _ error) {
	last, err := z.Admin.LastAdded(z.Home)
	switch o := z.Site(); {
	case err != nil:
		return 0, err
	case c.Key != "" && c.Key == last.Key && o.Removed().Has(network.SlotNumbered(last.Number)):
		return 0, fmt.Errorf("this key added %s/%d, which has since been removed; use another key", o.Name, last.Number)
	case o.Listed().Has(network.SlotNumbered(last.Number)) && c.repeats(last, o.Replicas[last.Number-1]):
		return network.SlotNumbered(last.Number), nil
	case o.Listed()&^z.settled != 0:
		return (o.Listed() &^ z.settled).Last(), nil
	case len(o.Replicas) < network.MaxReplicas:
		return network.Slot(len(o.Replicas)), nil
	case o.Removed() != 0:
		return network.Slot(slices.IndexFunc(o.Replicas, func(r network.Replica) bool { return r.Removed })), nil
	}
	return 0, fmt.Errorf("%s has %d replicas, which is the most", z.Site().Name, network.MaxReplicas)
}

// repeats reports whether this is the command of the last addition again. A replica joins by itself, even if its command is cut off.
func (c Add) repeats(last folder.Added, at network.Replica) bool {
	switch {
	case c.Key != "":
		return c.Key == last.Key
	case c.Place != Place{Building: c.Building}:
		return c.addresses(at) == at
	}
	return last.Unreported && c.addresses(at) == at
}

// prepare writes the new replica's folder, then the admin folder's file, and then tells the others. Wherever it is cut off, `up` can start all that they need.
func (c Add) prepare(ctx context.Context, z *resize, slot network.Slot) error {
	if err := z.requireVoters(ctx, slot); err != nil {
		return err
	}
	n, err := c.place(z, slot)
	if err != nil {
		return operator.Usagef("%w", err)
	}
	dir, begun := folder.ReplicaDir(z.Dir(), n, z.Home, slot), z.Site().Listed().Has(slot)
	if !begun && folder.Holder(dir) == 0 { // a replica that is listed may get its vote at any moment, and must keep its data
		if _, err := folder.SetDataAside(dir); err != nil {
			return err
		}
	}
	z.Network, z.Admin.Network = n, n
	if err := errors.Join(z.Admin.WriteReplica(dir, z.Home, slot), folder.WriteNetwork(dir, n)); err != nil {
		return err
	}
	if err := errors.Join(z.Admin.SetNetwork(n), z.Admin.NoteAdded(z.Home, folder.Added{Key: c.Key, Number: slot.Number(), Unreported: true})); err != nil {
		return err
	}
	if err := z.tell(ctx, n, slot); err != nil {
		return err
	}
	return z.ShareNetwork(n)
}

// place gives the network with the new replica's addresses.
func (c Add) place(z *resize, slot network.Slot) (*network.Network, error) {
	n, given := z.Network.Clone(), c.Place != Place{Building: c.Building}
	o := &n.Outposts[z.Home]
	if o.Listed().Has(slot) {
		if begun := o.Replicas[slot]; c.addresses(begun) != begun {
			return nil, fmt.Errorf("%s is being added at %s; start it, or remove it first", n.ReplicaName(z.Home, slot), begun.API)
		}
		return n, nil
	}
	like := o.Present()[0]
	if int(slot) == len(o.Replicas) {
		o.Replicas = append(o.Replicas, network.Replica{})
	}
	switch o.Replicas[slot] = c.addresses(like); {
	case c.Building == "" && like.Building != "":
		return nil, errors.New("say which building the new replica is in, with --building")
	case n.Check() != nil:
		return nil, n.Check()
	case given:
		return n, n.CheckAddresses()
	case z.Supervised():
		return n, lab.KeepPorts(n, z.Network)
	}
	return nil, errors.New("say where the new replica will run, with --host")
}
