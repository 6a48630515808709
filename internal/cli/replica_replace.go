package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/upkeep/probe"
)

type replaceCommand struct {
	Replica string `arg:"" help:"Such as mars/2."`
	addressFlags
	consent
}

// addressFlags say where a new replica runs.
type addressFlags struct {
	Host    string `placeholder:"HOST" help:"The new machine, with the usual ports."`
	NewAPI  string `name:"new-api" placeholder:"HOST:PORT" help:"Its address for clients."`
	NewRaft string `placeholder:"HOST:PORT" help:"Its address for the outpost's other replicas."`
	NewLink string `placeholder:"HOST:PORT" help:"Its address for other outposts."`
}

func (*replaceCommand) Help() string {
	return `Stop the old replica first. This writes a folder with no data beside the admin folder, and puts any new addresses in the network file. The new replica copies its data from the others, and votes once it has caught up. Running processes take up a changed network file within seconds.

In a network that 'meridian up' runs, this also stops the old replica and starts the new one.

Example:

	meridian replica replace mars/2 --host m4.example.net --dir folders/admin`
}

type replaceResult struct {
	Replica     string `json:"replica"`
	API         string `json:"api"`
	Dir         string `json:"dir"`
	OldData     string `json:"old_data,omitempty"`
	Moved       bool   `json:"moved"`
	NetworkFile string `json:"network_file"`
	Started     bool   `json:"started"`
}

func (c addressFlags) addresses(was network.Replica) network.Replica {
	onHost := func(address string) string {
		if _, port, err := net.SplitHostPort(address); err == nil && c.Host != "" {
			return net.JoinHostPort(c.Host, port)
		}
		return address
	}
	return network.Replica{API: cmp.Or(c.NewAPI, onHost(was.API)), Raft: cmp.Or(c.NewRaft, onHost(was.Raft)), Link: cmp.Or(c.NewLink, onHost(was.Link))}
}

func (c *replaceCommand) Run(ctx context.Context, env *Env) error {
	l, err := env.adminLab()
	if err != nil {
		return err
	}
	if err := requireNewestNetwork(l); err != nil {
		return err
	}
	unlock, err := lockAdmin(ctx, l)
	if err != nil {
		return err
	}
	defer unlock()
	l = l.Reread() // another command may have had the lock
	old, err := findReplica(ctx, l, c.Replica)
	if err != nil {
		return err
	}
	n := l.Network.Clone()
	place := &n.Outposts[old.Home].Replicas[old.Slot]
	was := *place
	*place = c.addresses(was)
	if err := n.CheckAddresses(); err != nil {
		return usagef("%w", err)
	}
	if err := followRotations(ctx, l, old.Home); err != nil {
		return err
	}
	if err := c.retire(ctx, env, l, old); err != nil {
		return err
	}
	result := replaceResult{
		Replica: old.Name, API: place.API, Moved: *place != was,
		Dir: folder.ReplicaDir(l.Dir(), n, old.Home, old.Slot), NetworkFile: filepath.Join(l.Admin.Dir, folder.NetworkFile),
	}
	if result.OldData, err = folder.SetDataAside(result.Dir); err != nil {
		return err
	}
	if err := l.Admin.SetNetwork(n); err != nil {
		return err
	}
	if err := errors.Join(l.Admin.WriteReplica(result.Dir, old.Home, old.Slot), shareNetwork(l, n)); err != nil {
		return err
	}
	if l.Network = n; l.Supervised() {
		if _, err := l.Fault(ctx, "restart", old.Name, ""); err != nil {
			return err
		}
		result.Started = true
	}
	return env.Print(result, result.write)
}

// retire makes sure that the old replica is gone, and that the outpost can do without it.
func (c *replaceCommand) retire(ctx context.Context, env *Env, l *lab.Lab, old lab.Replica) error {
	if !l.Supervised() && (old.PID() != 0 || probe.Status(ctx, l, old) != nil) {
		return fmt.Errorf("%s is still running at %s; stop it for good first", old.Name, old.API)
	}
	replicas := l.ReplicasAt(old.Home)
	others, needed := slices.DeleteFunc(slices.Clone(replicas), func(r lab.Replica) bool { return r.Slot == old.Slot }), len(replicas)/2+1
	if voters := len(probe.Voters(ctx, others, needed, func(r lab.Replica) *api.Status { return probe.Status(ctx, l, r) })); voters < needed {
		question := fmt.Sprintf(`Only %d of the other replicas answered as voters, and the new one needs %d to join.
If the rest are gone for good, the old one's disk may hold the last copy of acknowledged
payments: keep it, and see 'meridian backup restore'.
Replace %s anyway?`, voters, needed, old.Name)
		if err := c.confirm(ctx, env, question); err != nil {
			return err
		}
	}
	if err := ctx.Err(); err != nil || !l.Supervised() {
		return err
	}
	_, err := l.Fault(ctx, "stop", old.Name, "")
	return err
}

// localFolders lists the processes' folders that are on this machine.
func localFolders(l *lab.Lab, n *network.Network) []string {
	dirs := []string{folder.EmulatorDir(l.Dir())}
	for _, r := range l.Replicas() {
		dirs = append(dirs, r.Dir)
	}
	for _, o := range n.Outposts {
		dirs = append(dirs, folder.ReceiverDir(l.Dir(), o))
	}
	return slices.DeleteFunc(dirs, func(dir string) bool { _, missing := os.Stat(dir); return missing != nil })
}

// shareNetwork writes the network file into those folders.
func shareNetwork(l *lab.Lab, n *network.Network) (err error) {
	for _, dir := range localFolders(l, n) {
		err = errors.Join(err, folder.WriteNetwork(dir, n))
	}
	return err
}

// requireNewestNetwork fails if shareNetwork would drop a replica that another admin folder has added.
func requireNewestNetwork(l *lab.Lab) error {
	for _, dir := range localFolders(l, l.Network) {
		path := filepath.Join(dir, folder.NetworkFile)
		if theirs, err := network.Load(path); err == nil && l.Network.CheckSlotsOf(theirs) != nil { // a file that can't be read is no loss
			return fmt.Errorf("nothing has changed, since another admin folder has added a replica; copy %s over this admin folder's", path)
		}
	}
	return nil
}

func (r replaceResult) write(w io.Writer) {
	if r.Started {
		fmt.Fprintf(w, "%s is running at %s, and votes once it has caught up.\n", r.Replica, r.API)
	} else {
		fmt.Fprintf(w, "Wrote an empty %s in %s. Move that to the machine of %s, and run `meridian node` from it.\n", r.Replica, r.Dir, r.API)
		if r.Moved {
			fmt.Fprintf(w, "Copy %s into the folder of every other replica, those of its own outpost first, and into its receiver's and the emulator's if there are any. None needs a restart.\n", r.NetworkFile)
		}
	}
	printOldData(w, r.OldData)
}
