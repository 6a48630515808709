package cli

import (
	"context"
	"fmt"
	"io"

	"meridian.example/meridian/internal/upkeep/admin"
	"meridian.example/meridian/internal/upkeep/sites"
)

type listOutpostsCommand struct{ timeoutFlag }

func (*listOutpostsCommand) Help() string {
	return `Run this in an outpost's own admin folder after another outpost has joined, moved or left. Other commands there then know its name.

Examples:
	meridian outpost list --dir mars-admin`
}

func (c *listOutpostsCommand) Run(ctx context.Context, env *Env) error {
	list := func(f *admin.Folder) (*sites.Listed, error) { return sites.List(ctx, f) }
	return withAdmin(ctx, env, list, func(w io.Writer, report *sites.Listed) {
		for _, o := range report.Outposts {
			fmt.Fprintln(w, describeMembership(o.Outpost, o.Standing))
		}
		fmt.Fprintf(w, "Outposts join through %s.\n", report.Sponsor)
	})
}
