package sites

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
	"meridian.example/meridian/internal/upkeep/admin"
	"meridian.example/meridian/internal/upkeep/operator"
)

// Move is an order to restore a destroyed outpost at a survivor's site. Its errors name the flags of `meridian outpost move`.
type Move struct {
	Name, Beside string
	// Delay and Rate are those of the new link between the two.
	Delay time.Duration
	Rate  string
	Site
	// Copies, Discard, KeepTokens and Revoke are as in backup.Restore.
	Copies, Discard, Revoke []string
	KeepTokens              bool
}

// Run checks the copies, waits for what is still on its way, and then restores the outpost. Under `up` it starts it too.
func (c *Move) Run(ctx context.Context, person operator.Person, o *admin.Outpost) (*Result, error) {
	a, home := &rosterAdmin{o.Folder}, o.Home
	if c.Name == c.Beside || !a.Admin.Whole() {
		return nil, operator.Usagef("a move needs the network's admin folder, and another outpost as --beside")
	}
	beside, roster, err := a.catchUp(ctx, c.Beside)
	switch {
	case err != nil:
		return nil, err
	case int(home) >= len(roster.Members) || !a.Network.Active().Has(home) && !a.restoreNeeds(ctx, beside, roster.Members[home]):
		return nil, operator.Usagef("%s is not in the roster at %s, or has retired", c.Name, c.Beside)
	}
	result := &Result{Outpost: c.Name, Standing: NewStanding(roster.Members[home].Membership)}
	n, kept, err := c.plan(a.Network, roster, home, beside)
	if err != nil {
		return nil, err
	}
	if err := n.Check(); err != nil { // before it asks, and waits a light time
		return nil, operator.Usagef("%w", err)
	}
	result.Site = n.Outposts[home]
	switch moved, runs := hasSite(a.Network, n, home), a.hasMajority(ctx, home); {
	case runs && !moved:
		return nil, fmt.Errorf("%s is running with a majority, so it needs no move", c.Name)
	case !runs:
		for _, l := range kept {
			person.Notef("The new site must take over the link %s, since there is no other path.", n.FormatLink(l.ID()))
		}
		if err := c.move(ctx, person, a, n, home, beside, result); err != nil {
			return nil, err
		}
		result.Folders = a.toCopy(home)
	}
	if err := a.Admin.NoteMoved(home); err != nil { // an earlier run may have been cut off just before this
		return nil, err
	}
	if err := a.StartOutpost(ctx, home); err != nil {
		return nil, err
	}
	return result, nil
}

const moveQuestion = `This gives up %s's site and its links, and starts it again beside %s, from %s.
%s has %d of its entries, and last heard from it at %s. Any later payment is lost, unless it is on its way, or a copy or another outpost has it.
If %[1]s is only dark, it has to stop when it is heard again, and all that it has accepted meanwhile is lost.
Move %[1]s?`

func (a *rosterAdmin) hasMajority(ctx context.Context, home entry.Outpost) bool {
	return slices.ContainsFunc(a.ReplicasAt(home), func(r lab.Replica) bool { return admin.Status(ctx, a.Lab, r).GetHasMajority() })
}

// plan gives the network with the outpost at its new site, and the old links that it keeps.
func (c *Move) plan(was *network.Network, roster *api.Roster, home, beside entry.Outpost) (n *network.Network, kept []network.Link, _ error) {
	if n = was.Clone(); !n.Active().Has(home) {
		n.Outposts[home].Edition = 0
	}
	n.Links = slices.DeleteFunc(n.Links, func(l network.Link) bool { return l.From == home || l.To == home })
	if err := cmp.Or(addChannel(n, home, beside, c.Delay, c.Rate), c.apply(&n.Outposts[home])); err != nil {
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
			return nil, nil, operator.Usagef("give --replica %d times, since %s has that many; `meridian replica add` or `remove` can change that afterwards", had, c.Name)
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
func (c *Move) move(ctx context.Context, person operator.Person, a *rosterAdmin, n *network.Network, home, beside entry.Outpost, result *Result) error {
	data, err := c.findData(ctx, a, n, home)
	if err != nil {
		return err
	}
	if err := c.giveUpSite(ctx, person, data, n, beside); err != nil {
		return err
	}
	// The admin folder names the old vault until the restore is over, so that a move which is cut off reads it again.
	n.Outposts[home].Vault = a.Network.Outposts[home].Vault
	if err := a.publish(ctx, beside, n, home, func(at *client.Client, site *api.Site) (*api.Roster, error) {
		return at.MoveOutpost(ctx, &api.MoveOutpostRequest{Site: site})
	}); err != nil {
		return err
	}
	if result.Keys, err = data.writeFolders(ctx); err == nil {
		result.Restore, err = data.restore(ctx, person)
	}
	if err != nil {
		return fmt.Errorf("%s has its new site, and its restore has failed, so run this again: %w", c.Name, err)
	}
	return data.takeUpVault(ctx, c.Vault)
}

// giveUpSite asks, and returns once the copies are known to do for a restore, and the old links have nothing more to bring.
func (c *Move) giveUpSite(ctx context.Context, person operator.Person, data *movedData, planned *network.Network, beside entry.Outpost) (err error) {
	survivor, err := data.Client(beside)
	if err != nil {
		return err
	}
	defer survivor.Close()
	site := oldSite{survivor, data.Network, data.home, beside}
	news, err := site.news(ctx)
	if err != nil {
		return err
	}
	status, err := survivor.GetStatus(ctx, &api.GetStatusRequest{})
	if err != nil {
		return err
	}
	data.postponesKeys = !canDismiss(data.Network, planned, data.home, status)
	source := "what the other outposts hold"
	if data.readsVault() {
		source = "its vault"
	}
	if err := person.Confirm(ctx, fmt.Sprintf(moveQuestion, c.Name, c.Beside, source, c.Beside, news.held, words.Time(news.sent))); err != nil {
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
	if err := site.awaitSilence(ctx, person); err != nil {
		return err
	}
	after, err := data.vaultEnds()
	if after.Beyond(before) { // it is only dark
		return site.stillRunning()
	}
	return err
}
