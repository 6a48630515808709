package cli

import (
	"context"
	"fmt"
	"io"
	"strings"

	"meridian.example/meridian/internal/upkeep/admin"
	"meridian.example/meridian/internal/upkeep/members"
)

type replaceCommand struct {
	Replica string `arg:"" help:"Such as mars/2."`
	addressFlags
	consent
}

// addressFlags say where a new replica runs.
type addressFlags struct {
	Host     string `placeholder:"HOST" help:"The new machine, with the usual ports."`
	NewAPI   string `name:"new-api" placeholder:"HOST:PORT" help:"Its address for clients."`
	NewRaft  string `placeholder:"HOST:PORT" help:"Its address for the outpost's other replicas."`
	NewLink  string `placeholder:"HOST:PORT" help:"Its address for other outposts."`
	Building string `placeholder:"NAME" help:"Its building, if the network file names buildings."`
}

func (*replaceCommand) Help() string {
	return `Stop the old replica first. This writes a folder with no data beside the admin folder, and puts any new addresses in the network file. The new replica copies its data from the others, and votes once it has caught up. Running processes take up a changed network file within seconds.

In a network that 'meridian up' runs, this also stops the old replica and starts the new one.

Example:

	meridian replica replace mars/2 --host m4.example.net --dir folders/admin`
}

func (c *replaceCommand) Run(ctx context.Context, env *Env) error {
	outpost, _, _ := strings.Cut(c.Replica, "/")
	return withOutpost(ctx, env, outpost, func(o *admin.Outpost) (*members.Replaced, error) {
		return members.Replace(ctx, o, c.person(env), c.Replica, c.place())
	}, writeReplaced)
}

func writeReplaced(w io.Writer, r *members.Replaced) {
	if r.Started {
		fmt.Fprintf(w, "%s is running at %s, and votes once it has caught up.\n", r.Replica, r.API)
	} else {
		fmt.Fprintf(w, "Wrote an empty %s in %s. Move that to the machine of %s, and run `meridian node` from it.\n", r.Replica, r.Dir, r.API)
		if r.Moved {
			fmt.Fprintf(w, "Copy %s into the folder of every other replica, those of its own outpost first, and into its receiver's and the emulator's if there are any. None needs a restart.\n", r.NetworkFile)
		}
	}
	fmt.Fprint(w, buildingAdvice(r.Site))
	printOldData(w, r.OldData)
}

func (f addressFlags) place() members.Place {
	return members.Place{Host: f.Host, API: f.NewAPI, Raft: f.NewRaft, Link: f.NewLink, Building: f.Building}
}
