package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/replica/folder"
)

type backupCommand struct {
	Create  createBackupCommand  `cmd:"" help:"Copy an outpost's data from one of its replicas, running or not."`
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

type createBackupCommand struct {
	To string `arg:"" help:"A new folder for the backup."`
	localReplica
}

func (*createBackupCommand) Help() string {
	return `Copies the replica's data, and checks every byte on the way. Payments carry on meanwhile. The backup holds every stream and the outpost's keys, and no secrets. If the outpost has no majority, it also holds the last payments that reached this disk, since they may have been acknowledged.

Examples:

	meridian backup create /backups/mars-monday --dir /var/lib/meridian
	meridian backup create mars-monday --replica mars/leader`
}

func (c *createBackupCommand) Run(ctx context.Context, env *Env) error {
	r, err := c.load(ctx, env)
	if err != nil {
		return err
	}
	b, err := r.BackUp(c.To, servingReplica(ctx, r) != "")
	if err != nil {
		return err
	}
	return env.Print(backupReport{c.To, b.Outpost, b.Made, b.Index, r.Name(), ""}, func(w io.Writer) {
		fmt.Fprintf(w, "Backed %s up to %s, from %s as of log entry %d.\n", b.Outpost, c.To, r.Name(), b.Index)
	})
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
