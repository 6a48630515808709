package cli

import (
	"context"

	"meridian.example/meridian/internal/lab/bench"
)

type ageCommand struct {
	loadFlags
	Sizes []int64 `placeholder:"N" help:"The payments that the outpost has at each measurement (default 25000000,100000000)."`
}

func (c *ageCommand) Run(ctx context.Context, env *Env) error {
	return c.measure(ctx, env, c.options, func(ctx context.Context, o bench.Options) (*bench.Report, error) {
		return bench.Age(ctx, o, c.Sizes)
	})
}
