package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/upkeep/admin"
	"meridian.example/meridian/internal/upkeep/backup"
)

type backupCommand struct {
	Create  createBackupCommand  `cmd:"" help:"Copy an outpost's data from one of its replicas, or add what is new to an earlier backup."`
	Verify  verifyBackupCommand  `cmd:"" help:"Check that a backup is whole, without restoring it."`
	Restore restoreBackupCommand `cmd:"" help:"Start an outpost again from its vault, its backups and its peers, when most of its disks are gone."`
	Compare compareBackupCommand `cmd:"" help:"List the entries that only an old copy of an outpost's data has, or write them as a sheet to pay again."`
}

// localReplica names a replica whose folder is on this machine.
type localReplica struct {
	Replica string `placeholder:"mars/2" help:"The replica, if --dir is a whole network's folder and not a replica's own."`
}

func (f localReplica) load(ctx context.Context, env *Env) (*folder.Replica, error) {
	if env.Remote() {
		return nil, usagef("backups are made and restored on a replica's machine, not through the API; use --dir")
	}
	if err := env.useFolderRights(); err != nil {
		return nil, err
	}
	l, err := lab.Attach(env.Dir)
	if errors.Is(err, folder.ErrNoNetwork) {
		r, err := folder.Load(env.Dir)
		if err == nil && f.Replica != "" && f.Replica != r.Name() {
			err = usagef("%s is the folder of %s, not of %s", env.Dir, r.Name(), f.Replica)
		}
		return r, err
	}
	if err != nil {
		return nil, err
	}
	if f.Replica == "" {
		return nil, usagef("%s holds a whole network; choose a replica, as in --replica %s", env.Dir, l.ReplicasAt(0)[0].Name)
	}
	r, err := admin.FindReplica(ctx, l, f.Replica)
	if err != nil {
		return nil, err
	}
	if !r.Here() {
		return nil, fmt.Errorf("%s runs at %s; run this on that machine, with the replica's own folder as --dir", r.Name, r.API)
	}
	return folder.Load(r.Dir)
}

type createBackupCommand struct {
	To string `arg:"" help:"A new folder, or an earlier backup of this outpost. The folder above it must exist."`
	On string `placeholder:"MOUNT" help:"The mount point of the file system that it must be on, such as /mnt/nas or /. The first backup in a folder needs it."`
	localReplica
}

func (*createBackupCommand) Help() string {
	return `Copies the replica's data, and checks every byte on the way. Into an earlier backup it adds only what is new, and a run that was cut off goes on where it stopped. Payments carry on meanwhile. The backup holds every stream and the outpost's keys, and no secrets. It holds all that was acknowledged when the command began. A replica that doesn't have that within a few seconds, as when it is stopped or low on disk, is refused. So is an outpost that is being restored or has halted.

If the outpost has no majority, the replica need not run. The backup then holds all that reached this disk, acknowledged or not, and is dated by the last of it.

Examples:

	meridian backup create /backups/mars --on /backups --dir /var/lib/meridian
	meridian backup create mars-monday --replica mars/leader`
}

func (c *createBackupCommand) Run(ctx context.Context, env *Env) error {
	r, err := c.load(ctx, env)
	if err != nil {
		return err
	}
	b, err := backup.Create(ctx, r, c.To, c.On)
	if err != nil {
		return err
	}
	return env.Print(b, func(w io.Writer) {
		fmt.Fprintf(w, "Backed %s up to %s, from %s as of log entry %d.\n", b.Outpost, c.To, r.Name(), b.Index)
		if b.NoMajority {
			fmt.Fprintf(w, "No majority of %s answers, so this is only what reached this disk. It ends at %s.\n", b.Outpost, words.Time(b.MadeAt))
		}
		if b.SameDisk {
			fmt.Fprintf(w, "It is on the same disk as the data of %s, so copy it elsewhere.\n", r.Name())
		}
	})
}
