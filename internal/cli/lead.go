package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/network"
)

type leadCommand struct {
	Show showLeadsCommand `cmd:"" default:"1" help:"Show each outpost's lead, and how long payments then wait."`
	Set  setLeadCommand   `cmd:"" help:"Change an outpost's lead."`
	timeoutFlag
}

func (*leadCommand) Help() string {
	return `An outpost with a lead stamps that far ahead of its clock. Set to a far outpost's light time, it spares the others from waiting for it, and its own payments can wait longer.

Examples:

	meridian lead show
	meridian lead set mars 22m`
}

type leadReport struct {
	Outpost string  `json:"outpost"`
	Lead    float64 `json:"lead_s"`
	// Waits is the least time until a payment from here is final at each outpost.
	// It needs the links, which only the network's folder has.
	Waits map[string]float64 `json:"final_after_s,omitempty"`
}

type leadsReport struct {
	Outposts []leadReport `json:"outposts"`
}

// currentLeads asks each outpost that it can for its own lead. The other leads come from the
// announcements that those outposts have received.
func currentLeads(ctx context.Context, env *Env, n *network.Network) ([]time.Duration, error) {
	leads, known := make([]time.Duration, len(n.Outposts)), make([]bool, len(n.Outposts))
	answers, err := askEach(ctx, env, "", func(ctx context.Context, _ string, outpost *client.Client) (*api.Status, error) {
		return freshStatus(ctx, outpost)
	}, nil)
	if len(answers) > 0 && client.Unsettled(err) {
		env.notef("Going by the others' news where an outpost did not answer (%v).", err)
		err = nil
	}
	for _, status := range answers {
		for i, reported := range status.Outposts[:min(len(status.Outposts), len(leads))] {
			if reported.Heard && !known[i] || reported.Name == status.GetLocation().GetOutpost() {
				leads[i], known[i] = reported.Lead.AsDuration(), true
			}
		}
	}
	for i, o := range n.Outposts {
		if err == nil && !known[i] && o.Edition != network.Retired {
			leads[i] = o.Lead
			env.notef("There is no news of %s, so its lead may not be as shown.", o.Name)
		}
	}
	return leads, err
}

func newLeadsReport(n *network.Network, leads []time.Duration) *leadsReport {
	n = n.Clone()
	for i, lead := range leads {
		n.Outposts[i].Lead = lead
	}
	r := &leadsReport{}
	for from := range n.Active().All() {
		o := leadReport{Outpost: n.Name(from), Lead: leads[from].Seconds()}
		if len(n.Links) > 0 {
			o.Waits = map[string]float64{}
			for at := range n.Active().All() {
				o.Waits[n.Name(at)] = n.FinalityFloor(from, at).Seconds()
			}
		}
		r.Outposts = append(r.Outposts, o)
	}
	return r
}

func (r *leadsReport) write(w io.Writer) {
	rows := newTable(w)
	fmt.Fprint(rows, "OUTPOST\tLEAD")
	waits := r.Outposts[0].Waits != nil
	if waits {
		for _, at := range r.Outposts {
			fmt.Fprintf(rows, "\tAT %s", at.Outpost)
		}
	}
	for _, o := range r.Outposts {
		fmt.Fprintf(rows, "\n%s\t%s", o.Outpost, roughSeconds(o.Lead))
		for _, at := range r.Outposts[:len(o.Waits)] {
			fmt.Fprintf(rows, "\t%s", roughSeconds(o.Waits[at.Outpost]))
		}
	}
	fmt.Fprintln(rows)
	rows.Flush()
	if waits {
		fmt.Fprintln(w, "\nAT is the least mission time until a payment from that row's outpost is final there.")
	}
}

type showLeadsCommand struct{}

func (*showLeadsCommand) Help() string {
	return `With --api or a token, other outposts' leads are as old as the news of them.

Example:

	meridian lead show --json`
}

func (*showLeadsCommand) Run(ctx context.Context, env *Env) error {
	n, err := env.Network(ctx)
	if err != nil {
		return err
	}
	leads, err := currentLeads(ctx, env, n)
	if err != nil {
		return err
	}
	r := newLeadsReport(n, leads)
	return env.Print(r, r.write)
}

type setLeadCommand struct {
	Outpost string `arg:"" help:"Such as mars."`
	Lead    span   `arg:"" help:"In mission time, such as 22m, or 0 for none. At most 24h."`
}

func (*setLeadCommand) Help() string {
	return `Raising or lowering a lead is safe while payments flow. It holds until it is set again, or the lead in the network file is changed. A contact plan that was loaded with --favor can raise it.

Examples:

	meridian lead set mars 22m
	meridian lead set mars 0`
}

func (c *setLeadCommand) Run(ctx context.Context, env *Env) error {
	lead := time.Duration(c.Lead)
	if lead > network.MaxLead {
		return usagef("a lead is at most %s", roughSeconds(network.MaxLead.Seconds()))
	}
	outpost, err := env.Client(ctx, c.Outpost)
	if err != nil {
		return err
	}
	if _, err := outpost.SetLead(ctx, &api.SetLeadRequest{Lead: durationpb.New(lead)}); err != nil {
		return err
	}
	return env.Print(leadReport{Outpost: c.Outpost, Lead: lead.Seconds()}, func(w io.Writer) {
		fmt.Fprintf(w, "%s now stamps %v ahead of its clock. `meridian lead show%s` says who waits how long.\n", c.Outpost, lead, env.dirFlag())
	})
}
