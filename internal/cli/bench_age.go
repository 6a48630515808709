package cli

import (
	"context"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab/bench"
)

type ageCommand struct {
	loadFlags
	Sizes      []int64 `placeholder:"N" help:"The payments that the outpost has at each measurement (default 25000000,100000000)."`
	SmallFiles bool    `help:"Make files so small that 40 million payments have as many segments as ten years."`
	Vault      string  `placeholder:"PLACE" help:"An unused folder or s3:// location for the vault, which is left there (default: a folder beside the replicas)."`
	Disk       string  `placeholder:"SIZE" help:"Bound each replica's disk, such as '1 GiB', so that old files leave it."`
	Archive    string  `placeholder:"PLACE" help:"Like --vault, for the archive of a bounded disk."`
}

func (c *ageCommand) Run(ctx context.Context, env *Env) error {
	age := bench.AgeOptions{Sizes: c.Sizes, SmallFiles: c.SmallFiles, Vault: c.Vault, Archive: c.Archive}
	if c.Disk != "" {
		var err error
		if age.Disk, err = network.ParseDisk(c.Disk); err != nil {
			return usagef("--disk: %v", err)
		}
	} else if c.Archive != "" {
		return usagef("--archive needs --disk")
	}
	return c.measure(ctx, env, c.options, func(ctx context.Context, o bench.Options) (*bench.Report, error) {
		return bench.Age(ctx, o, age)
	})
}
