package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/replica/folder"
)

type backupCommand struct {
	Create  createBackupCommand  `cmd:"" help:"Copy an outpost's data from one of its replicas."`
	Verify  verifyBackupCommand  `cmd:"" help:"Check that a backup is whole, without restoring it."`
	Restore restoreBackupCommand `cmd:"" help:"Start an outpost again from a backup or from its peers, when most of its disks are gone."`
	Compare compareBackupCommand `cmd:"" help:"List the entries that only an old copy of an outpost's data has."`
}

// localReplica names a replica whose folder is on this machine.
type localReplica struct {
	Replica string `placeholder:"mars/2" help:"The replica, if --dir is a whole network's folder and not a replica's own."`
}

func (f localReplica) load(ctx context.Context, env *Env) (*folder.Replica, error) {
	if env.Remote() {
		return nil, usagef("backups are made and restored on a replica's machine, not through the API; use --dir")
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
		return nil, usagef("%s holds a whole network; choose a replica, as in --replica %s", env.Dir, l.Replica(0, 0).Name)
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

type backupReport struct {
	Backup  string    `json:"backup,omitempty"`
	Outpost string    `json:"outpost"`
	MadeAt  time.Time `json:"made_at,omitzero"`
	Index   uint64    `json:"index"`
	Replica string    `json:"replica"`
	OldData string    `json:"old_data,omitempty"`
}

type createdBackup struct {
	backupReport
	// NoMajority says that the outpost could not say what it had committed, so the backup has what the disk had.
	NoMajority bool `json:"no_majority"`
}

// catchUpWait is how long a backup waits for its replica to have all that is committed. It outlasts an election.
const catchUpWait = 5 * time.Second

type createBackupCommand struct {
	To string `arg:"" help:"A new folder for the backup."`
	localReplica
}

func (*createBackupCommand) Help() string {
	return `Copies the replica's data, and checks every byte on the way. Payments carry on meanwhile. The backup holds every stream and the outpost's keys, and no secrets. It holds all that was acknowledged when the command began. A replica that doesn't have that within a few seconds, as when it is stopped or low on disk, is refused.

If the outpost has no majority, the replica need not run. The backup then holds all that reached this disk, acknowledged or not, and is dated by the last of it.

Examples:

	meridian backup create /backups/mars-monday --dir /var/lib/meridian
	meridian backup create mars-monday --replica mars/leader`
}

func (c *createBackupCommand) Run(ctx context.Context, env *Env) error {
	r, err := c.load(ctx, env)
	if err != nil {
		return err
	}
	var b folder.Backup
	serving := servingReplica(ctx, r)
	if serving == "" {
		b, err = r.Salvage(c.To)
	} else if b, err = c.backUp(ctx, env, r); errors.Is(err, folder.ErrBehind) {
		err = fmt.Errorf("%w; back up another replica, such as the leader", err)
	}
	if err != nil {
		return err
	}
	return env.Print(createdBackup{backupReport{c.To, b.Outpost, b.Made, b.Index, r.Name(), ""}, serving == ""}, func(w io.Writer) {
		fmt.Fprintf(w, "Backed %s up to %s, from %s as of log entry %d.\n", b.Outpost, c.To, r.Name(), b.Index)
		if serving == "" {
			fmt.Fprintf(w, "No majority of %s answers, so this is only what reached this disk. It ends at %s.\n", b.Outpost, words.Time(b.Made))
		}
	})
}

// backUp learns what is committed from a linearizable read at the replica itself. Another replica's
// index would not do, because this disk may be from before a restore, and count another log.
func (c *createBackupCommand) backUp(ctx context.Context, env *Env, r *folder.Replica) (folder.Backup, error) {
	began := time.Now()
	config, err := directConfig(r, token.Auditor)
	if err != nil {
		return folder.Backup{}, err
	}
	config.Addresses, config.Pinned, config.Timeout = []string{r.Self().API}, true, catchUpWait
	self, err := env.Open(config)
	if err != nil {
		return folder.Backup{}, err
	}
	status, err := freshStatus(ctx, self)
	if err != nil {
		// The cause is not wrapped, as its exit code would have the caller try again.
		return folder.Backup{}, cmp.Or(ctx.Err(), fmt.Errorf("back up %s: %w: it answers no read (%s)", r.Name(), folder.ErrBehind, err.Error()))
	}
	// An idle outpost writes its log once a mission second.
	ctx, cancel := context.WithTimeout(ctx, catchUpWait+r.Network.Wall(time.Second))
	defer cancel()
	return r.BackUp(ctx, c.To, began, status.Replica.Applied)
}

// servingReplica names a replica of r's outpost that is part of a majority, or returns "" if none answers.
func servingReplica(ctx context.Context, r *folder.Replica) string {
	for slot, peer := range r.Peers() {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, network.Origin(peer.API)+"/readyz", nil)
		if err != nil {
			continue
		}
		web := http.Client{Timeout: askTimeout, Transport: &http.Transport{TLSClientConfig: r.TLS.PeerClient(slot), DisableKeepAlives: true}}
		if response, err := web.Do(request); err == nil {
			response.Body.Close()
			if response.StatusCode == http.StatusOK {
				return r.Network.ReplicaName(r.Home, slot)
			}
		}
	}
	return ""
}
