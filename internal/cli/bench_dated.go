package cli

import (
	"context"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab/bench"
)

type datedBenchCommand struct {
	loadFlags
	Wages    int           `default:"1000000" help:"Give Mars this many accounts, and a wage for each that falls due at one moment."`
	DueAfter time.Duration `placeholder:"25h" help:"At least this much mission time from the blackout's start until the wages are due."`
}

func (c *datedBenchCommand) Run(ctx context.Context, env *Env) error {
	if c.Wages < 2 || c.Wages > entry.MaxAccountNumber || c.DueAfter < 0 || c.DueAfter > network.MaxDelay {
		return usagef("--wages must be from 2 to %d, and --due-after at most 30 days", entry.MaxAccountNumber)
	}
	return c.measure(ctx, env, c.options, func(ctx context.Context, o bench.Options) (*bench.Report, error) {
		return bench.Dated(ctx, o, bench.DatedOptions{Wages: c.Wages, DueAfter: c.DueAfter})
	})
}
