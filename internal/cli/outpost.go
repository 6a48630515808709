package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/service/rpc"
	"meridian.example/meridian/internal/upkeep/backup"
	"meridian.example/meridian/internal/upkeep/probe"
)

type outpostCommand struct {
	List   listOutpostsCommand  `cmd:"" help:"List the outposts, and bring the admin folder up to date with them."`
	Add    addOutpostCommand    `cmd:"" help:"Add an outpost to the running network."`
	Retire retireOutpostCommand `cmd:"" help:"Have an outpost leave for good, with its money going to an account elsewhere."`
	Move   moveOutpostCommand   `cmd:"" help:"Restore a destroyed outpost at a survivor's site."`
}

// membershipReport says how far an outpost has come in joining or leaving.
type membershipReport struct {
	Membership string   `json:"membership,omitempty"`
	NextStep   string   `json:"next_step,omitempty"`
	WaitingFor []string `json:"waiting_for,omitempty"`
}

func newMembershipReport(m *api.Membership) membershipReport {
	return membershipReport{m.GetState(), m.GetStep(), m.GetWaitingFor()}
}

// membershipIn takes outpost i's own word, unless another knows that it has retired.
func membershipIn(answers []*api.Status, i int) (m membershipReport) {
	for _, s := range answers {
		switch said := s.Outposts[i]; {
		case said.Membership.GetState() == api.MemberRetired:
			return newMembershipReport(said.Membership)
		case said.Name == s.Location.Outpost, m.Membership == "":
			m = newMembershipReport(said.Membership)
		}
	}
	return m
}

func (m membershipReport) describe(name string) string {
	switch {
	case m.Membership == api.MemberActive:
		return name + " is a member."
	case m.Membership == api.MemberRetired:
		return name + " has retired. Its machines are no longer needed."
	case len(m.WaitingFor) > 0:
		return fmt.Sprintf("%s is %s: %s. It waits for %s.", name, m.Membership, m.NextStep, strings.Join(m.WaitingFor, ", "))
	}
	return fmt.Sprintf("%s is %s: %s.", name, m.Membership, m.NextStep)
}

func (r *statusReport) rosterNotes() (notes []string) {
	for _, o := range r.Outposts {
		if o.NextStep != "" || o.Membership == api.MemberRetired && o.Reached {
			notes = append(notes, o.describe(o.Name))
		}
	}
	return notes
}

// rosterResult is what each of the three commands prints.
type rosterResult struct {
	Outpost string `json:"outpost"`
	membershipReport
	// Folders are those to copy to their machines and start, unless `up` runs the network.
	Folders []string       `json:"folders,omitempty"`
	Restore *backup.Report `json:"restore,omitempty"`
}

func (r *rosterResult) write(w io.Writer) {
	if r.Restore != nil {
		fmt.Fprintf(w, "Restored %s from %s. It serves once every outpost has agreed where its old stream ends.\n", r.Outpost, r.Restore.Source)
		writeRestoredTokens(w, r.Restore.Tokens, r.Outpost)
		writeOldData(w, r.Restore)
	} else {
		fmt.Fprintln(w, r.describe(r.Outpost))
	}
	if len(r.Folders) > 0 {
		fmt.Fprintf(w, "Copy each of these folders to its machine, and start it there:\n  %s\n", strings.Join(r.Folders, "\n  "))
	}
	if r.NextStep != "" || r.Restore != nil {
		fmt.Fprintln(w, "`meridian status` shows how far it has come.")
	}
}

// rosterAdmin is an admin folder that a command has to itself.
type rosterAdmin struct {
	*lab.Lab
	unlock func()
}

func (env *Env) rosterAdmin(ctx context.Context) (*rosterAdmin, error) {
	l, err := env.adminLab()
	if err != nil {
		return nil, err
	}
	unlock, err := lockAdmin(ctx, l)
	if err != nil {
		return nil, err
	}
	if l, err = lab.Attach(l.Admin.Dir); err != nil { // another command may have changed it meanwhile
		unlock()
		return nil, err
	}
	return &rosterAdmin{l, sync.OnceFunc(unlock)}, nil
}

func (a *rosterAdmin) outpost(name string) (entry.Outpost, error) {
	o, err := a.Network.Outpost(name)
	if err != nil {
		return 0, usagef("%w", err)
	}
	return o, nil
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
	at, err := a.outpost(name)
	if err != nil {
		return 0, nil, err
	}
	if !a.Network.Active().Has(at) {
		return 0, nil, usagef("%s has retired", name)
	}
	roster, err := a.rosterAt(ctx, at)
	if err != nil {
		return 0, nil, err
	}
	if state := roster.Members[at].Membership.State; state == api.MemberLeaving && name != roster.Sponsor || state == api.MemberRetired {
		return 0, nil, usagef("%s is %s; name an outpost that stays", name, state)
	}
	return at, roster, a.FollowRoster(ctx, roster)
}

// publish has an outpost take the site that n gives to home, and then makes n the admin folder's network.
func (a *rosterAdmin) publish(ctx context.Context, at entry.Outpost, n *network.Network, home entry.Outpost, call func(*client.Client, *api.Site) (*api.Roster, error)) error {
	if err := a.PlaceNew(n); err != nil {
		return err
	}
	if err := errors.Join(n.Check(), n.CheckAddresses()); err != nil {
		return usagef("%w", err)
	}
	roster, err := a.call(at, func(c *client.Client) (*api.Roster, error) {
		return call(c, replica.DescribeSite(n, a.Admin.SiteIn(n, home)))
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
	if o := a.Network.Outposts[home]; o.Receiver != "" {
		folders = append(folders, folder.ReceiverDir(a.Dir(), o))
	}
	return slices.DeleteFunc(folders, func(dir string) bool { return dir == "" || !folder.HasNetwork(dir) }) // those have been moved already
}

// errRetiredMeanwhile means that another command has taken an outpost out of the admin folder, and may have stopped it.
var errRetiredMeanwhile = errors.New("has retired meanwhile")

// await asks an outpost about home, until home is in a state. It frees the admin folder first, since that can take hours.
func (a *rosterAdmin) await(ctx context.Context, at, home entry.Outpost, state string) (*api.Roster, error) {
	for a.unlock(); ; {
		roster, err := a.rosterAt(ctx, at)
		if err == nil && int(home) < len(roster.Members) && roster.Members[home].Membership.State == state || err != nil && !client.Unsettled(err) {
			return roster, err
		}
		if !a.Reread().Network.Active().Has(home) {
			return nil, fmt.Errorf("%s %w", a.Network.Name(home), errRetiredMeanwhile)
		}
		if !rpc.Pause(ctx, probe.Poll) {
			return nil, &exitError{exitUnsettled, fmt.Errorf("%s has not got that far yet, and goes on by itself; `meridian status` shows whom it waits for", a.Network.Name(home))}
		}
	}
}

// siteFlags say where an outpost's machines are. Under `up` they are not needed.
type siteFlags struct {
	Replica  []string `placeholder:"API,RAFT,LINK" sep:"none" help:"One replica's three addresses, each as host:port. Repeat it for each replica."`
	Receiver string   `placeholder:"HOST:PORT" help:"The address of the outpost's receiver."`
	Vault    string   `placeholder:"PLACE" help:"The outpost's vault: a folder, or s3://bucket/prefix."`
}

func (f *siteFlags) apply(o *network.Outpost) error {
	if len(f.Replica) > 0 {
		o.Replicas, o.Receiver = nil, ""
	}
	for _, text := range f.Replica {
		at := strings.Split(text, ",")
		if len(at) != 3 {
			return usagef("--replica takes three addresses, as in vesta-1:7400,vesta-1:7401,vesta-1:7402")
		}
		o.Replicas = append(o.Replicas, network.Replica{API: at[0], Raft: at[1], Link: at[2]})
	}
	o.Receiver, o.Vault = cmp.Or(f.Receiver, o.Receiver), cmp.Or(f.Vault, o.Vault)
	return nil
}

// addChannel adds a link in each direction.
func addChannel(n *network.Network, a, b entry.Outpost, delay time.Duration, rate string) error {
	bits, err := network.ParseRate(rate)
	if err != nil {
		return usagef("--rate: %w", err)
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

// addUnheard adds to a status the newcomers that its outpost has yet to hear of.
func addUnheard(s *api.Status, names []string) {
	for _, name := range names[min(len(s.Outposts), len(names)):] {
		s.Outposts = append(s.Outposts, &api.OutpostStatus{Name: name})
	}
}
