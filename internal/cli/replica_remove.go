package cli

import (
	"context"
	"fmt"
	"io"
	"strings"

	"meridian.example/meridian/internal/upkeep/admin"
	"meridian.example/meridian/internal/upkeep/members"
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
	remove := func(o *admin.Outpost) (*members.Resized, error) { return members.Remove(ctx, o, c.Replica) }
	return withOutpost(ctx, env, outpost, remove, func(w io.Writer, result *members.Resized) {
		fmt.Fprintf(w, "%s is removed, which leaves %d. Its folder holds the outpost's keys, so stop it and erase that, or run `meridian keys rotate %s`.\n", result.Replica, result.Replicas, outpost)
		adviseOnSize(w, result)
	})
}
