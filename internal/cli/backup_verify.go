package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/upkeep/backup"
)

type verifyBackupCommand struct {
	Backup string `arg:"" help:"A folder that 'backup create' wrote."`
	localReplica
}

func (*verifyBackupCommand) Help() string {
	return `Reads all of a backup, as a restore does before it changes anything, and fails if any of it is missing or damaged. It writes nothing and needs no network, so run it wherever a backup has been copied to. Given a network's folder or its admin folder as --dir, it also checks that the backup is of that network. Given a replica's folder, or --replica, it must be of that replica's outpost too.

Examples:

	meridian backup verify /backups/mars-monday
	meridian backup verify /backups/mars-monday --dir /var/lib/meridian`
}

// replica is the one that the flags name, or nil if they name none.
func (c *verifyBackupCommand) replica(ctx context.Context, env *Env) (*folder.Replica, error) {
	if c.Replica != "" {
		return c.load(ctx, env)
	}
	r, err := folder.Load(env.Dir)
	if errors.Is(err, folder.ErrNotReplica) {
		return nil, nil
	}
	return r, err
}

func (c *verifyBackupCommand) Run(ctx context.Context, env *Env) error {
	r, err := c.replica(ctx, env)
	if err != nil {
		return err
	}
	b, err := backup.Verify(ctx, c.Backup, r, env.Dir)
	if err != nil {
		return err
	}
	return env.Print(b, func(w io.Writer) {
		fmt.Fprintf(w, "%s is whole. It holds %s of the network %s %s.\n", c.Backup, words.Printable(b.Outpost), words.Printable(b.Network), backup.DescribeEnd(b.MadeAt, b.Term, b.Index))
		if r != nil {
			fmt.Fprintf(w, "%s can be restored from it.\n", r.Name())
		}
	})
}
