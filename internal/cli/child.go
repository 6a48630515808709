package cli

import (
	"context"

	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/replica/folder"
)

// childFlags belong to the commands that `up` runs.
type childFlags struct {
	RunID string `name:"run" hidden:"" help:"Stop when this run of 'meridian up' is over."`
}

// claim locks a folder and serves from it.
func (c childFlags) claim(ctx context.Context, dir string, serve func(context.Context) error) error {
	// The lock is never released, because other processes take a free lock to mean that this one has exited.
	if _, err := folder.Lock(dir); err != nil {
		return err
	}
	if c.RunID != "" {
		var cancel context.CancelFunc
		ctx, cancel = lab.WhileRunning(ctx, dir, c.RunID)
		defer cancel()
	}
	select {
	case <-ctx.Done():
		return nil
	default:
		return serve(ctx)
	}
}

// keeperCommand stops a network whose `up` has died; see lab.Keep.
type keeperCommand struct{ childFlags }

func (c *keeperCommand) Run(ctx context.Context, env *Env) error {
	return lab.Keep(ctx, env.Dir, c.RunID, env.Stdin)
}
