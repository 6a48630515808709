package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/replica/folder"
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

type verifiedBackup struct {
	Backup  string    `json:"backup"`
	Network string    `json:"network"`
	Outpost string    `json:"outpost"`
	MadeAt  time.Time `json:"made_at"`
	Index   uint64    `json:"index"`
	Term    uint64    `json:"term"`
	// Replica is the one that it was found to fit, if any was given.
	Replica string `json:"replica,omitempty"`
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

// checkNetwork fails if --dir holds a network, and the backup is not of it.
func (c *verifyBackupCommand) checkNetwork(env *Env, b *folder.Backup) error {
	admin, err := folder.LoadAdmin(env.Dir)
	if errors.Is(err, folder.ErrNoNetwork) {
		return nil
	} else if err != nil {
		return err
	}
	return admin.CheckOwner(c.Backup, b)
}

func (c *verifyBackupCommand) Run(ctx context.Context, env *Env) error {
	r, err := c.replica(ctx, env)
	if err != nil {
		return err
	}
	b, err := folder.VerifyBackup(ctx, c.Backup)
	if err != nil {
		return err
	}
	result := verifiedBackup{Backup: c.Backup, Network: b.NetworkID(), Outpost: b.Outpost, MadeAt: b.Made, Index: b.Index, Term: b.Term}
	if r != nil {
		result.Replica, err = r.Name(), r.CheckOwner(c.Backup, &b)
	} else {
		err = c.checkNetwork(env, &b)
	}
	if err != nil {
		return err
	}
	return env.Print(result, func(w io.Writer) {
		fmt.Fprintf(w, "%s is whole. It holds %s of the network %s %s.\n", c.Backup, words.Printable(b.Outpost), words.Printable(result.Network), describeEnd(b.Made, b.Term, b.Index))
		if r != nil {
			fmt.Fprintf(w, "%s can be restored from it.\n", r.Name())
		}
	})
}
