package cli

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"meridian.example/meridian/internal/upkeep/admin"
	"meridian.example/meridian/internal/upkeep/members"
)

type restartCommand struct {
	Outpost string `arg:"" help:"Such as mars."`
	With    string `placeholder:"COMMAND" help:"A shell command that restarts one replica. It is given MERIDIAN_HOST, MERIDIAN_OUTPOST and MERIDIAN_NUMBER (from 1)."`
	Timeout span   `default:"10m" placeholder:"10m" help:"How long each replica gets to restart and vote again, on your clock."`
}

func (*restartCommand) Help() string {
	return `Followers go first and the leader last. Each is restarted only while all of them vote, have disk space and keep up, so payments go on. This is also how to upgrade: install the new program, then restart. A network that 'meridian up' runs needs no --with.

Example:

	meridian replica restart mars --with 'ssh "$MERIDIAN_HOST" sudo systemctl restart meridian'`
}

func (c *restartCommand) Run(ctx context.Context, env *Env) error {
	l, err := env.adminLab()
	if err != nil {
		return err
	}
	home, err := admin.FindOutpost(l.Network, c.Outpost)
	if err != nil {
		return err
	}
	result, err := members.Restart{With: c.With, Output: env.Stderr, Timeout: time.Duration(c.Timeout)}.Run(ctx, person{env: env}, l, home)
	if err != nil {
		return err
	}
	return env.Print(result, func(w io.Writer) { fmt.Fprintf(w, "Restarted %s.\n", strings.Join(result.Restarted, ", ")) })
}
