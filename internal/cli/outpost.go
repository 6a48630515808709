package cli

import (
	"fmt"
	"io"
	"strings"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/upkeep/sites"
)

type outpostCommand struct {
	List   listOutpostsCommand  `cmd:"" help:"List the outposts, and bring the admin folder up to date with them."`
	Add    addOutpostCommand    `cmd:"" help:"Add an outpost to the running network."`
	Carry  carryOutpostCommand  `cmd:"" help:"Give a new outpost the history from a disk, in place of weeks on its link."`
	Retire retireOutpostCommand `cmd:"" help:"Have an outpost leave for good, with its money going to an account elsewhere."`
	Move   moveOutpostCommand   `cmd:"" help:"Restore a destroyed outpost at a survivor's site."`
	Excuse excuseOutpostCommand `cmd:"" help:"Let a restore go on without a joining or retiring outpost that never answers."`
}

// membershipIn takes outpost i's own word, unless another knows that it has retired.
func membershipIn(answers []*api.Status, i int) (m sites.Standing) {
	for _, s := range answers {
		switch said := s.Outposts[i]; {
		case said.Membership.GetState() == api.MemberRetired:
			return sites.NewStanding(said.Membership)
		case said.Name == s.Location.Outpost, m.Membership == "":
			m = sites.NewStanding(said.Membership)
		}
	}
	return m
}

func describeMembership(name string, m sites.Standing) string {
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
			notes = append(notes, describeMembership(o.Name, o.Standing))
		}
	}
	return notes
}

func writeSite(w io.Writer, r *sites.Result) {
	if r.Restore != nil {
		fmt.Fprintf(w, "Restored %s from %s. It serves once every outpost has agreed where its old stream ends.\n", r.Outpost, r.Restore.Source)
		writeRestoredTokens(w, r.Restore.Tokens, r.Outpost)
		writeMovedKeys(w, r.Outpost, r.Keys)
		writeOldData(w, r.Restore)
	} else {
		fmt.Fprintln(w, describeMembership(r.Outpost, r.Standing))
	}
	if len(r.Folders) > 0 {
		fmt.Fprintf(w, "Copy each of these folders to its machine, and start it there:\n  %s\n", strings.Join(r.Folders, "\n  "))
	}
	if r.Site.Receivers != nil {
		fmt.Fprintln(w, "The other outposts send straight to its replicas until you copy the admin folder's network file to them. None needs a restart.")
	}
	fmt.Fprint(w, buildingAdvice(r.Site))
	if r.NextStep != "" || r.Restore != nil {
		fmt.Fprintln(w, "`meridian status` shows how far it has come.")
	}
}

// siteFlags say where an outpost's machines are. Under `up` they are not needed.
type siteFlags struct {
	Replica   []string `placeholder:"API,RAFT,LINK" sep:"none" help:"One replica's three addresses, each as host:port. Repeat it for each replica."`
	Buildings []string `placeholder:"NAME" help:"The building of each replica, in their order, such as north,south,dome."`
	Receiver  []string `placeholder:"[BUILDING=]HOST:PORT" sep:"none" help:"The address of the outpost's receiver. Repeat it for a receiver in each building."`
	Vault     string   `placeholder:"PLACE" help:"The outpost's vault: a folder, or s3://bucket/prefix."`
}

// addUnheard adds to a status the newcomers that its outpost has yet to hear of.
func addUnheard(s *api.Status, names []string) {
	for _, name := range names[min(len(s.Outposts), len(names)):] {
		s.Outposts = append(s.Outposts, &api.OutpostStatus{Name: name})
	}
}

func (f siteFlags) site() sites.Site {
	return sites.Site{Replicas: f.Replica, Buildings: f.Buildings, Receivers: f.Receiver, Vault: f.Vault}
}
