package cli

import (
	"context"
	"fmt"
	"io"

	"meridian.example/meridian/internal/upkeep/backup"
)

type carryOutpostCommand struct {
	Copy string `arg:"" help:"A backup of any outpost of this network, or a copy of its vault: a folder, or an s3:// address."`
	localReplica
}

func (*carryOutpostCommand) Help() string {
	return `Copies the final history out of a backup or a vault, and hashes every entry. It keeps no keys, tokens or payments' details. Run it for each of the outpost's replicas, running or not, since the one that leads reads its own copy.

The outpost uses the copy only once another outpost has confirmed its hashes over the links. The links bring what is newer. A replica deletes its copy when it has all the entries, and needs room for both until then.

Examples:

	meridian outpost carry /mnt/disk/earth-1 --dir /var/lib/meridian
	meridian outpost carry earth-monday --replica vesta/1`
}

func (c *carryOutpostCommand) Run(ctx context.Context, env *Env) error {
	r, err := c.load(ctx, env)
	if err != nil {
		return err
	}
	result, err := backup.Carry(ctx, r, c.Copy)
	if err != nil {
		return err
	}
	return env.Print(result, func(w io.Writer) {
		fmt.Fprintf(w, "%s has %d entries from a copy of %s, and will use them once another outpost has confirmed them.\n", result.Replica, result.Entries, result.From)
	})
}
