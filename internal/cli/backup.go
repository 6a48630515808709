package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"google.golang.org/protobuf/proto"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/service/rpc"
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
	r, err := findReplica(ctx, l, f.Replica)
	if err != nil {
		return nil, err
	}
	if !r.Here() {
		return nil, fmt.Errorf("%s runs at %s; run this on that machine, with the replica's own folder as --dir", r.Name, r.API)
	}
	return folder.Load(r.Dir)
}

type createdBackup struct {
	Backup  string    `json:"backup"`
	Outpost string    `json:"outpost"`
	MadeAt  time.Time `json:"made_at"`
	Index   uint64    `json:"index"`
	Replica string    `json:"replica"`
	Written int64     `json:"written_bytes"`
	// NoMajority says that the outpost could not say what it had committed, so the backup has what the disk had.
	NoMajority bool `json:"no_majority"`
	// SameDisk says that the backup would be lost with the replica's data.
	SameDisk bool `json:"same_disk"`
}

// catchUpWait is how long a backup waits for its replica to have all that is committed. It outlasts an election.
const catchUpWait = 5 * time.Second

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
	if err := r.CheckIntended(c.To, c.On); err != nil {
		return err
	}
	serving, err := servingReplica(ctx, r)
	if err != nil {
		return err
	}
	var b folder.Created
	if serving == "" {
		b, err = r.Salvage(ctx, c.To, func() error { return checkRestoreEnded(ctx, r, filepath.Dir(filepath.Clean(c.To))) })
	} else if b, err = c.backUp(ctx, r); errors.Is(err, folder.ErrBehind) {
		err = fmt.Errorf("%w; back up another replica, such as the leader", err)
	}
	if err != nil {
		return err
	}
	return env.Print(createdBackup{c.To, b.Outpost, b.Made, b.Index, r.Name(), b.Bytes, serving == "", b.SameDisk}, func(w io.Writer) {
		fmt.Fprintf(w, "Backed %s up to %s, from %s as of log entry %d.\n", b.Outpost, c.To, r.Name(), b.Index)
		if serving == "" {
			fmt.Fprintf(w, "No majority of %s answers, so this is only what reached this disk. It ends at %s.\n", b.Outpost, words.Time(b.Made))
		}
		if b.SameDisk {
			fmt.Fprintf(w, "It is on the same disk as the data of %s, so copy it elsewhere.\n", r.Name())
		}
	})
}

func (c *createBackupCommand) backUp(ctx context.Context, r *folder.Replica) (folder.Created, error) {
	// An idle outpost writes its log once a mission second.
	return r.BackUp(ctx, c.To, catchUpWait+r.Network.Wall(time.Second), func() (uint64, error) { return committedAt(ctx, r) })
}

// committedAt learns what is committed from a linearizable read at the replica's address.
func committedAt(ctx context.Context, r *folder.Replica) (index uint64, err error) {
	config, err := directConfig(r, token.Auditor)
	if err != nil {
		return 0, err
	}
	self := rpc.NewPeer(rpc.EndpointAt(r.Self().API), config.TLS)
	defer self.Close()
	deadline := time.Now().Add(catchUpWait)
	ask := func(procedure string, request, response proto.Message) *rpc.Problem {
		// A replica that is short of space has the leader answer its reads, unless they are marked as forwarded.
		_, problem := self.Do(ctx, &rpc.Call{Procedure: procedure, Token: config.Token, Forwarded: true, Request: request, Response: response, Deadline: deadline})
		return problem
	}
	for {
		var status api.Status
		problem := ask(apiconnect.LedgerGetHashProcedure, &api.GetHashRequest{}, &api.GetHashResponse{})
		if problem == nil {
			problem = ask(apiconnect.LedgerGetStatusProcedure, &api.GetStatusRequest{}, &status)
		}
		switch {
		case problem == nil:
			return status.Replica.Applied, nil
		case problem.Reason == api.ReasonHalted:
			return 0, errIncomplete
		case !rpc.Pause(ctx, upkeepPoll):
			return 0, ctx.Err()
		case time.Now().After(deadline):
			return 0, fmt.Errorf("%w: it answers no read (%s)", folder.ErrBehind, problem.Error())
		}
	}
}

var errIncomplete = errors.New("its outpost is being restored or has halted, so its data may lack payments that were acknowledged; " +
	"keep the backups that you have, and make the next when `meridian status` shows no such alarm")

// checkRestoreEnded fails if the replica stopped in the middle of a restore. It works in a copy under room.
func checkRestoreEnded(ctx context.Context, r *folder.Replica, room string) error {
	return replica.Inspect(ctx, r, r.DataDir, room, func(l *ledger.Ledger) error {
		if s := l.Summary(); s.Recovering || s.CatchingUp {
			return errIncomplete
		}
		return nil
	})
}
