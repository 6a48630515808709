package cli

import (
	"context"
	"fmt"
	"io"

	"meridian.example/meridian/internal/upkeep/members"
)

type addReplicaCommand struct {
	Outpost string `arg:"" help:"Such as mars."`
	addressFlags
	Key string `type:"text" placeholder:"K" help:"Makes a repeat harmless: with the key of the last addition, this only finishes that one."`
	timeoutFlag
}

func (*addReplicaCommand) Help() string {
	return `Writes a folder for one more replica, and tells the others of it. Once it runs it copies their data, and it votes when it has caught up. Payments go on, and no other outpost is needed. Every replica must be voting. An outpost can have up to 7, but an even number outlasts no more failures than one less. If the network file names buildings, give --building.

In a network that 'meridian up' runs, this also picks the addresses and starts the replica. If an addition has not finished, this finishes it.

Example:

	meridian replica add mars --host m4.example.net --dir folders/admin`
}

func (c *addReplicaCommand) Run(ctx context.Context, env *Env) error {
	o, err := env.openOutpost(ctx, c.Outpost)
	if err != nil {
		return err
	}
	defer o.Unlock()
	result, err := members.Add{Place: c.place(), Key: c.Key}.Run(ctx, o)
	if err != nil {
		return err
	}
	err = env.Print(result, func(w io.Writer) {
		if result.Done {
			fmt.Fprintf(w, "%s votes at %s. %s has %d replicas.\n", result.Replica, result.API, c.Outpost, result.Replicas)
		} else {
			fmt.Fprintf(w, "Wrote an empty %s in %s. Move that to the machine of %s, and run `meridian node` from it. It then joins by itself.\n", result.Replica, result.Dir, result.API)
		}
		adviseOnSize(w, result)
		printOldData(w, result.OldData)
	})
	if err != nil {
		return err
	}
	return members.NoteReported(o)
}
