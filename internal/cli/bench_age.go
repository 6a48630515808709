package cli

import (
	"context"

	"meridian.example/meridian/internal/lab/bench"
)

type ageCommand struct {
	loadFlags
	Sizes      []int64 `placeholder:"N" help:"The payments that the outpost has at each measurement (default 25000000,100000000)."`
	SmallFiles bool    `help:"Make files so small that 40 million payments have as many segments as ten years."`
	Vault      string  `placeholder:"PLACE" help:"An unused folder or s3:// location for the vault, which is left there (default: a folder beside the replicas)."`
}

func (c *ageCommand) Run(ctx context.Context, env *Env) error {
	return c.measure(ctx, env, c.options, func(ctx context.Context, o bench.Options) (*bench.Report, error) {
		return bench.Age(ctx, o, bench.AgeOptions{Sizes: c.Sizes, SmallFiles: c.SmallFiles, Vault: c.Vault})
	})
}
