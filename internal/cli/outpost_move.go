package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/upkeep/backup"
)

type moveOutpostCommand struct {
	Name   string   `arg:"" help:"The destroyed outpost, such as ceres."`
	Copies []string `arg:"" optional:"" help:"Backups, vaults and data folders that it has left behind. Name all that you have."`
	Beside string   `required:"" placeholder:"OTHER" help:"The survivor at whose site it is restored."`
	Delay  span     `default:"1s" placeholder:"D" help:"The delay of the new link between the two."`
	Rate   string   `default:"100Mbit/s" placeholder:"R" help:"Its rate."`
	siteFlags
	Discard    []string `placeholder:"COPY" sep:"none" help:"As for 'backup restore'. Give 'vault' if that was destroyed too."`
	KeepTokens bool     `help:"As for 'backup restore'."`
	Revoke     []string `placeholder:"ID" help:"As for 'backup restore'."`
	consent
	timeoutFlag
}

func (*moveOutpostCommand) Help() string {
	return `Gives the outpost one short link to a survivor in place of its old ones, writes its folders beside the admin folder, and restores it there. It keeps a link that is another outpost's only path. It first checks the copies, waits for anything that is still on its way from there, and refuses if the outpost is still heard or still writes to its vault. It uses the old vault and every copy that you name, and the other outposts give back all that they received. In a network that 'up' runs, it starts the outpost too. Afterwards the outpost can stay, or leave with 'meridian outpost retire'. If the command is cut off, run it again.

Examples:
	meridian outpost move ceres --beside earth-1
	meridian outpost move ceres --beside earth-1 --discard vault --vault /mnt/vault-ceres --replica c1:7400,c1:7401,c1:7402`
}

const moveQuestion = `This gives up %s's site and its links, and starts it again beside %s, from %s.
%s has %d of its entries, and last heard from it at %s. Any later payment is lost, unless it is on its way, or a copy or another outpost has it.
If %[1]s is only dark, it has to stop when it is heard again, and all that it has accepted meanwhile is lost.
Move %[1]s?`

func (c *moveOutpostCommand) Run(ctx context.Context, env *Env) error {
	a, err := env.rosterAdmin(ctx)
	if err != nil {
		return err
	}
	defer a.unlock()
	home, err := a.outpost(c.Name)
	if err != nil {
		return err
	}
	if c.Name == c.Beside || !a.Admin.Whole() {
		return usagef("a move needs the network's admin folder, and another outpost as --beside")
	}
	beside, roster, err := a.catchUp(ctx, c.Beside)
	switch {
	case err != nil:
		return err
	case int(home) >= len(roster.Members) || !a.Network.Active().Has(home) && !a.restoreNeeds(ctx, beside, roster.Members[home]):
		return usagef("%s is not in the roster at %s, or has retired", c.Name, c.Beside)
	}
	result := rosterResult{Outpost: c.Name, membershipReport: newMembershipReport(roster.Members[home].Membership)}
	n, kept, err := c.plan(a.Network, roster, home, beside)
	if err != nil {
		return err
	}
	switch moved, runs := hasSite(a.Network, n, home), a.hasMajority(ctx, home); {
	case runs && !moved:
		return fmt.Errorf("%s is running with a majority, so it needs no move", c.Name)
	case !runs:
		for _, l := range kept {
			env.notef("The new site must take over the link %s, since there is no other path.", n.FormatLink(l.ID()))
		}
		if result.Restore, err = c.move(ctx, env, a, n, home, beside); err != nil {
			return err
		}
		result.Folders = a.toCopy(home)
	}
	if err := a.StartOutpost(ctx, home); err != nil {
		return err
	}
	return env.Print(result, result.write)
}

func (a *rosterAdmin) hasMajority(ctx context.Context, home entry.Outpost) bool {
	return slices.ContainsFunc(a.ReplicasAt(home), func(r lab.Replica) bool { return askForKeys(ctx, a.Lab, r).GetHasMajority() })
}

// plan gives the network with the outpost at its new site, and the old links that it keeps.
func (c *moveOutpostCommand) plan(was *network.Network, roster *api.Roster, home, beside entry.Outpost) (n *network.Network, kept []network.Link, _ error) {
	if n = was.Clone(); !n.Active().Has(home) {
		n.Outposts[home].Edition = 0
	}
	n.Links = slices.DeleteFunc(n.Links, func(l network.Link) bool { return l.From == home || l.To == home })
	if err := cmp.Or(addChannel(n, home, beside, time.Duration(c.Delay), c.Rate), c.apply(&n.Outposts[home])); err != nil {
		return nil, nil, err
	}
	for _, l := range was.Links {
		// An outpost that is joining may never start, and one that is leaving takes its links with it.
		passing := func(o entry.Outpost) bool {
			return o != l.From && o != l.To && o != beside && (int(o) >= len(roster.Members) || roster.Members[o].Membership.GetState() != api.MemberActive)
		}
		lasting := n.Clone()
		lasting.Links = slices.DeleteFunc(lasting.Links, func(l network.Link) bool { return passing(l.From) || passing(l.To) })
		if lasting.LightTime(l.From, l.To) == network.Unreachable {
			n.Links, kept = append(n.Links, l), append(kept, l)
		}
	}
	if site, old := &n.Outposts[home], &was.Outposts[home]; len(site.Replicas) < len(old.Replicas) {
		if had := old.Listed().Count(); len(site.Replicas) != had {
			return nil, nil, usagef("give --replica %d times, since %s has that many; `meridian replica add` or `remove` can change that afterwards", had, c.Name)
		}
		for slot, r := range old.Replicas { // the others keep their numbers
			if r.Removed {
				site.Replicas = slices.Insert(site.Replicas, slot, r)
			}
		}
	}
	return n, kept, nil
}

// hasSite reports whether an outpost has been given the site that a plan has for it, as by an earlier run of the same command.
func hasSite(n, plan *network.Network, home entry.Outpost) bool {
	has, wanted := n.Outposts[home], plan.Outposts[home]
	lacks := func(l network.Link) bool {
		return !slices.ContainsFunc(n.Links, func(own network.Link) bool { return own.ID() == l.ID() && own.Delay == l.Delay && own.Rate == l.Rate })
	}
	return has.Edition != 0 && reflect.DeepEqual(has, wanted) && len(n.Links) == len(plan.Links) && !slices.ContainsFunc(plan.Links, lacks)
}

// move asks, gives the outpost the site that n has for it, and restores it there.
func (c *moveOutpostCommand) move(ctx context.Context, env *Env, a *rosterAdmin, n *network.Network, home, beside entry.Outpost) (*backup.Report, error) {
	data, err := c.findData(env, a, n, home)
	if err != nil {
		return nil, err
	}
	if err := c.giveUpSite(ctx, env, data, beside); err != nil {
		return nil, err
	}
	// The admin folder names the old vault until the restore is over, so that a move which is cut off reads it again.
	n.Outposts[home].Vault = a.Network.Outposts[home].Vault
	if err := a.publish(ctx, beside, n, home, func(at *client.Client, site *api.Site) (*api.Roster, error) {
		return at.MoveOutpost(ctx, &api.MoveOutpostRequest{Site: site})
	}); err != nil {
		return nil, err
	}
	report, err := data.restore(ctx, env)
	if err != nil {
		return nil, fmt.Errorf("%s has its new site, and its restore has failed, so run this again: %w", c.Name, err)
	}
	return report, data.takeUpVault(ctx, c.Vault)
}

// giveUpSite asks, and returns once the copies are known to do for a restore, and the old links have nothing more to bring.
func (c *moveOutpostCommand) giveUpSite(ctx context.Context, env *Env, data *movedData, beside entry.Outpost) (err error) {
	survivor, err := env.Client(ctx, c.Beside)
	if err != nil {
		return err
	}
	site := oldSite{survivor, data.Network, data.home, beside}
	news, err := site.news(ctx)
	if err != nil {
		return err
	}
	source := "what the other outposts hold"
	if data.readsVault() {
		source = "its vault"
	}
	if err := c.confirm(ctx, env, fmt.Sprintf(moveQuestion, c.Name, c.Beside, source, c.Beside, news.held, words.Time(news.sent))); err != nil {
		return err
	}
	// Under `up`, the replicas that still run are stopped so that their data can be read. A refusal must not leave them so.
	running := slices.DeleteFunc(data.ReplicasAt(data.home), func(r lab.Replica) bool { return !data.Supervised() || r.PID() == 0 })
	defer func() {
		for i := 0; i < len(running) && err != nil; i++ {
			_, failed := data.Fault(context.WithoutCancel(ctx), "restart", running[i].Name, "")
			err = errors.Join(err, failed)
		}
	}()
	if err := data.StopOutpost(data.home); err != nil {
		return err
	}
	if err := data.rehearse(ctx); err != nil {
		return err
	}
	before, err := data.vaultEnds()
	if err != nil {
		return err
	}
	if err := site.awaitSilence(ctx, env); err != nil {
		return err
	}
	after, err := data.vaultEnds()
	if after.Beyond(before) { // it is only dark
		return site.stillRunning()
	}
	return err
}
