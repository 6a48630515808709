package cli

import (
	"context"
	"fmt"
	"io"
	"strings"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/upkeep/admin"
	"meridian.example/meridian/internal/upkeep/keys"
)

type keysCommand struct {
	Rotate rotateCommand     `cmd:"" help:"Give an outpost new link, token and certificate keys."`
	Export exportKeysCommand `cmd:"" help:"Write an admin folder that has only one outpost's secrets."`
}

// newKeysReport gives nil for a replica that has not answered.
func newKeysReport(k *api.Keys) *keys.Report {
	if k == nil {
		return nil
	}
	return &keys.Report{Generation: k.Generation, OldestTokens: k.OldestTokens, WaitingFor: append([]string{}, k.WaitingFor...)}
}

func (r *statusReport) keyNotes() (notes []string) {
	for _, o := range r.Outposts {
		if k := o.Keys; k != nil && len(k.WaitingFor) > 0 {
			notes = append(notes, fmt.Sprintf("%s is changing to generation %d of its keys, and waits for %s.", o.Name, k.Generation, strings.Join(k.WaitingFor, ", ")))
		}
	}
	return notes
}

type exportKeysCommand struct {
	Outpost string `arg:"" help:"Such as mars."`
	Out     string `required:"" placeholder:"DIR" help:"The folder to make."`
}

func (*exportKeysCommand) Help() string {
	return `The new folder serves as --dir for all the upkeep of that outpost, in a blackout too. It has no other outpost's token key or admin key, and no key of a link between two others.

Example:

	meridian keys export mars --out mars-admin --dir folders/admin`
}

func (c *exportKeysCommand) Run(ctx context.Context, env *Env) error {
	export := func(o *admin.Outpost) (*keys.Exported, error) { return keys.Export(o, c.Out) }
	return withOutpost(ctx, env, c.Outpost, export, func(w io.Writer, result *keys.Exported) {
		fmt.Fprintf(w, "Wrote the admin folder of %s in %s. Keep it safe, and off the replicas' machines.\n", c.Outpost, result.Dir)
		if result.NewCA != "" {
			fmt.Fprintf(w, "An earlier release founded this network. Before that folder makes any certificate, give %s to every client of %s.\n", result.NewCA, c.Outpost)
		}
	})
}
