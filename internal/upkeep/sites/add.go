package sites

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/upkeep/admin"
	"meridian.example/meridian/internal/upkeep/operator"
)

// Add is an order to add an outpost. Its errors name the flags of `meridian outpost add`.
type Add struct {
	Name string
	// Link names its neighbours. Delay and Rate each have one value for all links, or one for each.
	Link, Rate []string
	Delay      []time.Duration
	// Size is the number of replicas that `up` runs for it, unless Buildings says that.
	Size int
	Site
	// Wait has Run return only once the outpost takes payments.
	Wait bool
}

// Run gives the outpost a slot and writes its folders. Under `up` it starts them too.
func (c *Add) Run(ctx context.Context, f *admin.Folder) (*Result, error) {
	a := &rosterAdmin{f}
	if !a.Admin.Whole() {
		return nil, operator.Usagef("only the network's admin folder can make the keys of a new outpost, and %s is one outpost's own", a.Admin.Dir)
	}
	sponsor, home, err := c.seat(ctx, a)
	if err != nil {
		return nil, err
	}
	result := &Result{Outpost: c.Name, Site: a.Network.Outposts[home]}
	roster, err := a.rosterAt(ctx, sponsor)
	if err != nil {
		return nil, err
	}
	if joining, err := c.isJoining(roster, home); err != nil {
		return nil, err
	} else if joining {
		if err := c.start(ctx, a, home); err != nil {
			return nil, err
		}
		result.Folders = a.toCopy(home)
	}
	if c.Wait {
		if roster, err = a.await(ctx, home, home, api.MemberActive); err != nil {
			return nil, err
		}
		result.Folders = nil
	}
	result.Standing = NewStanding(roster.Members[home].Membership)
	return result, nil
}

// seat has the sponsor give the newcomer its slot, unless the same command has done so before.
func (c *Add) seat(ctx context.Context, a *rosterAdmin) (sponsor, home entry.Outpost, _ error) {
	sponsor, roster, err := a.findSponsor(ctx)
	if err != nil {
		return 0, 0, err
	}
	n, home, err := c.plan(a, roster)
	switch {
	case err != nil:
		return 0, 0, err
	case int(home) < len(roster.Members): // an earlier attempt may have got no further than the sponsor
		return sponsor, home, a.SetSites(ctx, n)
	}
	return sponsor, home, a.publish(ctx, sponsor, n, home, func(at *client.Client, site *api.Site) (*api.Roster, error) {
		return at.AddOutpost(ctx, &api.AddOutpostRequest{Site: site})
	})
}

// plan gives the network with the newcomer.
func (c *Add) plan(a *rosterAdmin, roster *api.Roster) (*network.Network, entry.Outpost, error) {
	o := network.Outpost{Name: c.Name, Incarnation: a.Admin.IncarnationOf(c.Name)}
	switch {
	case c.Size < 1 || c.Size > network.MaxReplicas || c.Size%2 == 0:
		return nil, 0, operator.Usagef("--replicas must be an odd number up to %d", network.MaxReplicas)
	case max(len(c.Buildings), len(c.Replicas)) > network.MaxReplicas:
		return nil, 0, operator.Usagef("an outpost has at most %d replicas", network.MaxReplicas)
	case a.Supervised() == (len(c.Replicas) > 0):
		return nil, 0, operator.Usagef("give --replica for each of its machines, unless `up` runs the network")
	}
	o.Replicas = make([]network.Replica, cmp.Or(len(c.Buildings), c.Size))
	if err := c.apply(&o); err != nil {
		return nil, 0, err
	}
	home, unknown := a.Network.Outpost(c.Name)
	if unknown != nil && !a.Network.Trial(&o) && o.Vault == "" {
		return nil, 0, operator.Usagef("give --vault, since losing %s's disks would lose payments without one, or else --vault none", c.Name)
	}
	if unknown != nil {
		home = entry.Outpost(len(a.Network.Outposts))
	}
	if unknown == nil && (a.Network.Outposts[home].Incarnation != o.Incarnation || !a.Network.Active().Has(home)) {
		return nil, 0, operator.Usagef("the name %s has been used for another outpost, and a name is never used again", c.Name)
	}
	n := a.Network.UpTo(int(home)).Clone()
	n.Outposts = append(n.Outposts, o)
	if err := c.addLinks(n, home, roster); err != nil || unknown != nil {
		return n, home, err
	}
	again := a.Network.Clone()
	if !sameNewcomer(n, a.Network.UpTo(int(home)+1)) || takeUnpublished(&again.Outposts[home], o) && a.Admin.Furnished(home) {
		return nil, 0, operator.Usagef("%s has been added already, with other links, replicas, buildings or vault; to finish that, give the same flags again", c.Name)
	}
	if err := errors.Join(again.Check(), again.CheckAddresses()); err != nil {
		return nil, 0, operator.Usagef("%w", err)
	}
	return again, home, nil
}

// takeUnpublished gives a newcomer what the roster doesn't carry, and reports whether that changed it.
// The last attempt may have ended before the admin folder had those settings, or have failed on its vault.
func takeUnpublished(has *network.Outpost, asked network.Outpost) (changed bool) {
	if asked.Vault != "" && asked.Vault != has.Vault {
		has.Vault, changed = asked.Vault, true
	}
	if asked.Receivers != nil && !slices.Equal(asked.Receivers, has.Receivers) {
		has.Receivers, changed = asked.Receivers, true
	}
	for slot, r := range asked.Replicas {
		if r.Building != "" && r.Building != has.Replicas[slot].Building {
			has.Replicas[slot].Building, changed = r.Building, true
		}
	}
	return changed
}

// sameNewcomer compares the last outposts of two networks. Replicas that `up` has yet to place have no addresses.
func sameNewcomer(asked, has *network.Network) bool {
	a, b := asked.Outposts[len(asked.Outposts)-1], has.Outposts[len(has.Outposts)-1]
	differs := func(l network.Link) bool {
		other, _ := has.Link(l.ID())
		return other.Delay != l.Delay || other.Rate != l.Rate
	}
	return len(asked.Links) == len(has.Links) && !slices.ContainsFunc(asked.Links, differs) && a.Receiver == b.Receiver &&
		slices.EqualFunc(a.Replicas, b.Replicas, func(a, b network.Replica) bool {
			a.Building, b.Building = "", ""
			return a == network.Replica{} || a == b
		})
}

func (c *Add) addLinks(n *network.Network, home entry.Outpost, roster *api.Roster) error {
	for _, given := range []int{len(c.Delay), len(c.Rate)} {
		if given != 1 && given != len(c.Link) {
			return operator.Usagef("give --delay and --rate once, or once for each --link")
		}
	}
	stays := slices.ContainsFunc(roster.Members, func(m *api.Roster_Member) bool {
		return m.Membership.State == api.MemberActive && m.Site.Name != c.Name
	})
	// They may leave in any order, and each needs a path until it has.
	if !stays && slices.ContainsFunc(roster.Members, func(m *api.Roster_Member) bool {
		return m.Membership.State == api.MemberLeaving && !slices.Contains(c.Link, m.Site.Name)
	}) {
		return operator.Usagef("every outpost is leaving, so link to each of them")
	}
	for i, name := range c.Link {
		far, err := n.Outpost(name)
		if err != nil {
			return operator.Usagef("--link: %w", err)
		}
		if stays && int(far) < len(roster.Members) && roster.Members[far].Membership.State == api.MemberLeaving {
			return operator.Usagef("%s is leaving; link to an outpost that stays", name)
		}
		if err := addChannel(n, home, far, c.Delay[i%len(c.Delay)], c.Rate[i%len(c.Rate)]); err != nil {
			return err
		}
	}
	return nil
}

// start writes the newcomer's folders if that has not been done, and starts them if `up` runs the network.
func (c *Add) start(ctx context.Context, a *rosterAdmin, home entry.Outpost) error {
	if a.Admin.Furnished(home) {
		return a.StartOutpost(ctx, home)
	}
	if a.Supervised() { // anywhere else the vault is made at its own site, with `meridian vault create`
		if err := a.EnsureVault(ctx, home); err != nil {
			return err
		}
	}
	if err := a.Admin.Furnish(home); err != nil {
		return err
	}
	return a.StartOutpost(ctx, home)
}

// isJoining goes by the sponsor's roster.
func (c *Add) isJoining(roster *api.Roster, home entry.Outpost) (bool, error) {
	if int(home) >= len(roster.Members) {
		return false, fmt.Errorf("a restore has made the sponsor forget %s; run the same command again", c.Name)
	}
	return roster.Members[home].Membership.State == api.MemberJoining, nil
}
