// Package sites adds outposts to a running network, retires them, and restores a destroyed one at another site.
//
// Each order first brings the admin folder up to date with the roster. Whatever is cut off can be run again.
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
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/replica/report"
	"meridian.example/meridian/internal/service/rpc"
	"meridian.example/meridian/internal/upkeep/admin"
	"meridian.example/meridian/internal/upkeep/backup"
	"meridian.example/meridian/internal/upkeep/operator"
	"meridian.example/meridian/internal/upkeep/probe"
)

// Standing says how far an outpost has come in joining or leaving.
type Standing struct {
	Membership string   `json:"membership,omitempty"`
	NextStep   string   `json:"next_step,omitempty"`
	WaitingFor []string `json:"waiting_for,omitempty"`
}

// NewStanding takes nil for no news.
func NewStanding(m *api.Membership) Standing {
	return Standing{m.GetState(), m.GetStep(), m.GetWaitingFor()}
}

// Result is the outcome of an order for one outpost.
type Result struct {
	Outpost string `json:"outpost"`
	Standing
	// Folders are those to copy to their machines and start, unless `up` runs the network.
	Folders []string       `json:"folders,omitempty"`
	Restore *backup.Report `json:"restore,omitempty"`
	Keys    *MovedKeys     `json:"keys,omitempty"`
	// Site is the outpost as an addition or a move has left it in the network file.
	Site network.Outpost `json:"-"`
}

// rosterAdmin keeps an admin folder in step with the roster.
type rosterAdmin struct {
	*admin.Folder
}

// call makes a call at an outpost that gives its roster.
func (a *rosterAdmin) call(at entry.Outpost, call func(*client.Client) (*api.Roster, error)) (*api.Roster, error) {
	c, err := a.Client(at)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	return call(c)
}

func (a *rosterAdmin) rosterAt(ctx context.Context, at entry.Outpost) (*api.Roster, error) {
	return a.call(at, func(c *client.Client) (*api.Roster, error) { return c.GetRoster(ctx, &api.GetRosterRequest{}) })
}

// catchUp brings the admin folder up to date with an outpost, which must be staying in the network. A leaver is the sponsor only if none stays.
func (a *rosterAdmin) catchUp(ctx context.Context, name string) (entry.Outpost, *api.Roster, error) {
	at, err := admin.FindOutpost(a.Network, name)
	if err != nil {
		return 0, nil, err
	}
	if !a.Network.Active().Has(at) {
		return 0, nil, operator.Usagef("%s has retired", name)
	}
	roster, err := a.rosterAt(ctx, at)
	if err != nil {
		return 0, nil, err
	}
	if state := roster.Members[at].Membership.State; state == api.MemberLeaving && name != roster.Sponsor || state == api.MemberRetired {
		return 0, nil, operator.Usagef("%s is %s; name an outpost that stays", name, state)
	}
	return at, roster, a.FollowRoster(ctx, roster)
}

// publish has an outpost take the site that n gives to home, and then makes n the admin folder's network.
func (a *rosterAdmin) publish(ctx context.Context, at entry.Outpost, n *network.Network, home entry.Outpost, call func(*client.Client, *api.Site) (*api.Roster, error)) error {
	if err := a.PlaceNew(n); err != nil {
		return err
	}
	if err := errors.Join(n.Check(), n.CheckAddresses()); err != nil {
		return operator.Usagef("%w", err)
	}
	roster, err := a.call(at, func(c *client.Client) (*api.Roster, error) {
		return call(c, report.DescribeSite(n, a.Admin.SiteIn(n, home)))
	})
	if err != nil {
		return err
	}
	n.Outposts[home].Edition = network.Edition(roster.Members[home].Site.Edition)
	return a.SetSites(ctx, n)
}

// toCopy lists an outpost's folders, unless `up` runs them where they are.
func (a *rosterAdmin) toCopy(home entry.Outpost) (folders []string) {
	if a.Supervised() {
		return nil
	}
	for _, r := range a.ReplicasAt(home) {
		folders = append(folders, r.Dir)
	}
	if o := a.Network.Outposts[home]; o.HasReceiver() {
		folders = append(folders, folder.ReceiverDir(a.Dir(), o))
	}
	return slices.DeleteFunc(folders, func(dir string) bool { return dir == "" || !folder.HasNetwork(dir) }) // those have been moved already
}

// errRetiredMeanwhile means that another command has taken an outpost out of the admin folder, and may have stopped it.
var errRetiredMeanwhile = errors.New("has retired meanwhile")

// await asks an outpost about home, until home is in a state. It frees the admin folder first, since that can take hours.
func (a *rosterAdmin) await(ctx context.Context, at, home entry.Outpost, state string) (*api.Roster, error) {
	for a.Unlock(); ; {
		roster, err := a.rosterAt(ctx, at)
		if err == nil && int(home) < len(roster.Members) && roster.Members[home].Membership.State == state || err != nil && !client.Unsettled(err) {
			return roster, err
		}
		if !a.Reread().Network.Active().Has(home) {
			return nil, fmt.Errorf("%s %w", a.Network.Name(home), errRetiredMeanwhile)
		}
		if !rpc.Pause(ctx, probe.Poll) {
			return nil, operator.Unsettledf("%s has not got that far yet, and goes on by itself; `meridian status` shows whom it waits for", a.Network.Name(home))
		}
	}
}

// addChannel adds a link in each direction.
func addChannel(n *network.Network, a, b entry.Outpost, delay time.Duration, rate string) error {
	bits, err := network.ParseRate(rate)
	if err != nil {
		return operator.Usagef("--rate: %w", err)
	}
	n.Links = append(n.Links, network.Link{From: a, To: b, Delay: delay, Rate: bits}, network.Link{From: b, To: a, Delay: delay, Rate: bits})
	return nil
}

// nearestRoster is that of the first member that answers, since an operator can call only the outposts nearby.
// If all that answer are leaving, it is the first of theirs.
func (a *rosterAdmin) nearestRoster(ctx context.Context) (roster *api.Roster, err error) {
	var ofALeaver *api.Roster
	for _, o := range a.Admin.Held() {
		if roster, err = a.rosterAt(ctx, o); err == nil && roster.Members[o].Membership.State == api.MemberActive {
			return roster, nil
		} else if err == nil && roster.Members[o].Membership.State == api.MemberLeaving {
			ofALeaver = cmp.Or(ofALeaver, roster)
		}
	}
	if ofALeaver != nil {
		return ofALeaver, nil
	}
	return nil, cmp.Or(err, errors.New("no member of the network answers"))
}

// findSponsor brings the admin folder up to date with the sponsor.
func (a *rosterAdmin) findSponsor(ctx context.Context) (entry.Outpost, *api.Roster, error) {
	roster, err := a.nearestRoster(ctx)
	if err != nil {
		return 0, nil, err
	}
	return a.catchUp(ctx, roster.Sponsor)
}
