package cli

import (
	"context"
	"fmt"
	"io"
	"path/filepath"
	"strings"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/replica/folder"
)

type keysCommand struct {
	Rotate rotateCommand     `cmd:"" help:"Give an outpost new link, token and certificate keys."`
	Export exportKeysCommand `cmd:"" help:"Write an admin folder that has only one outpost's secrets."`
}

type keysReport struct {
	Generation   uint32   `json:"generation"`
	OldestTokens uint32   `json:"oldest_tokens"`
	WaitingFor   []string `json:"waiting_for"`
}

// newKeysReport gives nil for a replica of the previous release.
func newKeysReport(k *api.Keys) *keysReport {
	if k == nil {
		return nil
	}
	return &keysReport{k.Generation, k.OldestTokens, append([]string{}, k.WaitingFor...)}
}

func (r *statusReport) keyNotes() (notes []string) {
	for _, o := range r.Outposts {
		if k := o.Keys; k != nil && len(k.WaitingFor) > 0 {
			notes = append(notes, fmt.Sprintf("%s is changing to generation %d of its keys, and waits for %s.", o.Name, k.Generation, strings.Join(k.WaitingFor, ", ")))
		}
	}
	return notes
}

// adminFor opens the admin folder for the upkeep of a named outpost.
func (env *Env) adminFor(outpost string) (*lab.Lab, entry.Outpost, error) {
	l, err := env.adminLab()
	if err != nil {
		return nil, 0, err
	}
	home, err := l.Network.Outpost(outpost)
	if err != nil {
		return nil, 0, usagef("%w", err)
	}
	_, err = l.ClientConfig(home) // this fails for another outpost's own admin folder
	return l, home, err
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
	l, home, err := env.adminFor(c.Outpost)
	if err != nil {
		return err
	}
	unlock, err := lockAdmin(ctx, l)
	if err != nil {
		return err
	}
	defer unlock()
	l = l.Reread() // another command may have had the lock
	if err := followRotations(ctx, l, home); err != nil {
		return err
	}
	dir, err := filepath.Abs(c.Out)
	if err == nil {
		err = l.Admin.Export(dir, home)
	}
	if err != nil {
		return err
	}
	result := struct {
		Outpost string `json:"outpost"`
		Dir     string `json:"dir"`
		NewCA   string `json:"new_ca,omitempty"`
	}{Outpost: c.Outpost, Dir: dir}
	if l.Admin.ClientsNeedNewCA() {
		result.NewCA = filepath.Join(dir, folder.CAFile)
	}
	return env.Print(result, func(w io.Writer) {
		fmt.Fprintf(w, "Wrote the admin folder of %s in %s. Keep it safe, and off the replicas' machines.\n", c.Outpost, dir)
		if result.NewCA != "" {
			fmt.Fprintf(w, "An earlier release founded this network. Before that folder makes any certificate, give %s to every client of %s.\n", result.NewCA, c.Outpost)
		}
	})
}
