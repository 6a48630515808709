package cli

import (
	"context"
	"fmt"
	"io"
	"strings"

	"meridian.example/meridian/internal/lab"
)

type removeReplicaCommand struct {
	Replica string `arg:"" help:"Such as mars/2."`
	Key     string `type:"text" placeholder:"K" help:"Has no effect, since a repeat is always harmless."`
	timeoutFlag
}

func (*removeReplicaCommand) Help() string {
	return `Takes a replica out of its outpost, whether or not it runs. Payments go on, and no other outpost is needed. Every other replica must be voting, and they keep their numbers. Leave the replica running until this has finished.

In a network that 'meridian up' runs, this also stops it.

Example:

	meridian replica remove mars/2`
}

func (c *removeReplicaCommand) Run(ctx context.Context, env *Env) error {
	outpost, which, _ := strings.Cut(c.Replica, "/")
	if which == roleLeader {
		return usagef("name the replica by its number, so that a repeat can't remove another")
	}
	z, unlock, err := beginResize(ctx, env, outpost)
	if err != nil {
		return err
	}
	defer unlock()
	old, err := c.find(ctx, z)
	if err == nil && (z.members | z.outpost().Listed()).Has(old.Slot) {
		err = remove(ctx, z, old)
	}
	if err != nil {
		return err
	}
	result := z.result(old, true)
	return env.Print(result, func(w io.Writer) {
		fmt.Fprintf(w, "%s is removed, which leaves %d. Its folder holds the outpost's keys, so stop it and erase that, or run `meridian keys rotate %s`.\n", old.Name, result.Replicas, outpost)
		z.advise(w, result)
	})
}

// find also knows a replica that has been removed already.
func (c *removeReplicaCommand) find(ctx context.Context, z *resize) (lab.Replica, error) {
	for slot := range z.outpost().Removed().All() {
		if r := z.Replica(z.home, slot); r.Name == c.Replica {
			return r, nil
		}
	}
	return findReplica(ctx, z.Lab, c.Replica)
}

// remove changes the admin folder's file last, so that `up` starts the replica for as long as the others may need its vote.
func remove(ctx context.Context, z *resize, old lab.Replica) error {
	if z.settled.Without(old.Slot) == 0 {
		return fmt.Errorf("%s is its outpost's only replica; add another first", old.Name)
	}
	z.cancelsAddition = !z.settled.Has(old.Slot)
	if err := z.requireVoters(ctx, old.Slot); err != nil {
		return err
	}
	n := z.Network.Clone()
	n.Outposts[z.home].Replicas[old.Slot].Removed = true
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
	return shareNetwork(z.Lab, n)
}
