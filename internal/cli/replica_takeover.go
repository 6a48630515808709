package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/upkeep/admin"
	"meridian.example/meridian/internal/upkeep/members"
	"meridian.example/meridian/internal/upkeep/probe"
)

type takeoverCommand struct {
	Outpost  string   `arg:"" help:"Such as mars. In an outpost of two replicas, name the one that is left, as in mars/3."`
	Building string   `placeholder:"NAME" help:"The building that is left."`
	Abort    bool     `help:"Give up a takeover that has not finished, and return to the old group."`
	Discard  []string `enum:"vault,history" placeholder:"vault|history" help:"With vault, go on even if that doesn't answer, on your word that the other building is stopped for good and never took over. With history, remove the other building's replicas even if they have the only copies of some history."`
	consent
	timeoutFlag
}

func (*takeoverCommand) Help() string {
	return `An outpost with two replicas in each of two buildings stops when one is lost. This has the other two go on alone, with every acknowledged payment, key and token. It needs no other outpost. The vault lets only one building take over, so this is safe even if the other is only cut off.

Both survivors must run. If one has restarted since the loss, you are asked to vouch for its disk. If this is cut off, run it again.

--dir is the admin folder, or a survivor's own. Afterwards the outpost is in one building, so add replicas in another as soon as you can.

Example:

	meridian replica takeover mars --building south`
}

func (c *takeoverCommand) Run(ctx context.Context, env *Env) error {
	order := members.Takeover{Discard: slices.Contains(c.Discard, "vault"), DiscardHistory: slices.Contains(c.Discard, "history"), Abort: c.Abort, DescribeDisk: describeDisk}
	if own, err := folder.Load(env.Dir); err == nil && !env.Remote() {
		return c.runAtReplica(ctx, env, order, own)
	}
	f, err := env.lockAdmin(ctx)
	if err != nil {
		return err
	}
	defer f.Unlock()
	if err := c.aim(&order, f.Network); err != nil {
		return err
	}
	order.Dial = func(slot network.Slot) (*client.Client, error) { return f.Reach(ctx, f.Replica(order.Home, slot)) }
	result, err := order.Run(ctx, c.person(env))
	if err == nil && !c.Abort {
		err = errors.Join(f.Admin.SetNetwork(result.Network), f.ShareNetwork(result.Network), stopTheLost(ctx, f, result))
	}
	if err != nil {
		return err
	}
	return env.Print(result, func(w io.Writer) {
		if writeTakenOver(w, result, f.Network.Name(order.Home)); !c.Abort && len(result.Needed) == 0 && !f.Supervised() {
			fmt.Fprintf(w, "Copy %s to the outpost's receivers, and to the other outposts when you can. None needs a restart.\n", filepath.Join(f.Admin.Dir, folder.NetworkFile))
		}
	})
}

// runAtReplica is for when the admin folder is out of reach, or was in the lost building.
func (c *takeoverCommand) runAtReplica(ctx context.Context, env *Env, order members.Takeover, own *folder.Replica) error {
	if err := errors.Join(env.useFolderRights(), c.aim(&order, own.Network)); err != nil {
		return err
	}
	if order.Home != own.Home {
		return usagef("%s is the folder of %s", env.Dir, own.Name())
	}
	order.Dial = func(slot network.Slot) (*client.Client, error) {
		config, err := probe.DirectConfig(own, token.Operator)
		if err != nil {
			return nil, err
		}
		config.Addresses, config.Pinned, config.MaxAttempts = []string{own.Peers()[slot].API}, true, 1
		return client.New(config)
	}
	result, err := order.Run(ctx, c.person(env))
	if err != nil {
		return err
	}
	return env.Print(result, func(w io.Writer) {
		if writeTakenOver(w, result, own.Network.Name(own.Home)); !c.Abort && len(result.Needed) == 0 {
			fmt.Fprintln(w, "Before that, run this command again with the admin folder, which brings its network file up to date.")
		}
	})
}

// aim finds the outpost and the survivors.
func (c *takeoverCommand) aim(order *members.Takeover, n *network.Network) (err error) {
	outpost, _, alone := strings.Cut(c.Outpost, "/")
	if order.Home, err = admin.FindOutpost(n, outpost); err != nil {
		return err
	}
	order.Network, order.Alone = n, alone
	site := n.Outposts[order.Home]
	if alone == (c.Building != "") {
		return usagef("name the building that is left with --building, or else one replica of two, as in %s/1", outpost)
	}
	if !alone {
		if order.Survivors, err = site.Building(c.Building); err != nil {
			return usagef("%w", err)
		}
		return nil
	}
	for slot := range site.Listed().All() {
		if n.ReplicaName(order.Home, slot) == c.Outpost {
			order.Survivors = order.Survivors.With(slot)
			return nil
		}
	}
	return usagef("there is no replica %s", c.Outpost)
}

// stopTheLost ends the removed replicas of a network that `up` runs.
func stopTheLost(ctx context.Context, f *admin.Folder, result *members.TakenOver) (err error) {
	for _, name := range result.Removed {
		if r, unknown := f.FindReplica(ctx, name); unknown == nil && f.Supervised() && r.PID() != 0 {
			_, failed := f.Fault(ctx, "kill", name, "")
			err = errors.Join(err, failed)
		}
	}
	return err
}

const neededWarning = `%s goes on with %s alone, and every balance is right. But the survivors had not yet fetched all of the history.
%s may have the only copies, so they have not been removed. Don't erase their disks.
Bring the vault back, or start those replicas, which then rejoin. Until then, requests that need the missing history are turned away.
If all of those are gone for good, run this again with --discard history.
`

func writeTakenOver(w io.Writer, r *members.TakenOver, outpost string) {
	if r.Aborted {
		fmt.Fprintf(w, "No takeover is under way at %s.\n", strings.Join(r.Survivors, " or "))
		for _, name := range r.Absent {
			fmt.Fprintf(w, "%s is down or has no data. If `meridian status` later shows that it has begun a takeover, run this again.\n", name)
		}
		return
	}
	if len(r.Needed) > 0 {
		fmt.Fprintf(w, neededWarning, outpost, strings.Join(r.Survivors, " and "), strings.Join(r.Needed, " and "))
		return
	}
	fmt.Fprintf(w, "%s goes on with %s alone, and has every acknowledged payment.\n", outpost, strings.Join(r.Survivors, " and "))
	if len(r.Removed) > 0 {
		fmt.Fprintf(w, "It has removed %s. Their disks hold its keys, so erase them, or run `meridian keys rotate %s`.\n", strings.Join(r.Removed, " and "), outpost)
	}
	fmt.Fprint(w, "\nIt now stops if any replica does, and is in one building. For the way back, add one replica at a time in another:\n\n")
	for _, building := range r.LostBuildings {
		fmt.Fprintf(w, "  meridian replica add %s --building %s --host HOST\n", outpost, building)
	}
	if len(r.LostBuildings) == 0 {
		fmt.Fprintf(w, "  meridian replica add %s --building NAME --host HOST\n", outpost)
	}
	fmt.Fprintln(w)
}
