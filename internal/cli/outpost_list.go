package cli

import (
	"context"
	"fmt"
	"io"
)

type listOutpostsCommand struct{ timeoutFlag }

func (*listOutpostsCommand) Help() string {
	return `Run this in an outpost's own admin folder after another outpost has joined, moved or left. Other commands there then know its name.

Examples:
	meridian outpost list --dir mars-admin`
}

type outpostsReport struct {
	Sponsor  string         `json:"sponsor"`
	Outposts []rosterResult `json:"outposts"`
}

func (c *listOutpostsCommand) Run(ctx context.Context, env *Env) error {
	a, err := env.rosterAdmin(ctx)
	if err != nil {
		return err
	}
	defer a.unlock()
	roster, err := a.nearestRoster(ctx)
	if err != nil {
		return err
	}
	if err := a.FollowRoster(ctx, roster); err != nil {
		return err
	}
	report := outpostsReport{Sponsor: roster.Sponsor}
	for _, m := range roster.Members {
		report.Outposts = append(report.Outposts, rosterResult{Outpost: m.Site.Name, membershipReport: newMembershipReport(m.Membership)})
	}
	return env.Print(report, func(w io.Writer) {
		for _, o := range report.Outposts {
			fmt.Fprintln(w, o.describe(o.Outpost))
		}
		fmt.Fprintf(w, "Outposts join through %s.\n", report.Sponsor)
	})
}
