package cli

import (
	"context"
	"io"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/lab/bench"
	"meridian.example/meridian/internal/lab/workload"
)

type habitFlags struct {
	Habits []workload.Habit `enum:"shops,invoices,wages,machines,friends" placeholder:"HABIT" help:"In place of the reference payments, a mix of any of shops, invoices, wages, machines and friends."`
}

type codecCommand struct {
	Folder string `arg:"" optional:"" name:"trace" help:"A folder with payments.csv (default: generated payments)."`
	habitFlags
	Seed     uint64 `placeholder:"N" help:"Seeds the generated payments (default: a fresh one)."`
	Payments int64  `placeholder:"50000000" help:"How many to generate."`
	Accounts int    `placeholder:"60000" help:"Their accounts, over all outposts."`
	Network  string `placeholder:"FILE" xor:"outposts" help:"A network file that names the outposts, in place of the reference network."`
	Outposts int    `placeholder:"5" xor:"outposts" help:"Cut the reference network down, or add stations to it."`
}

func (*codecCommand) Help() string {
	return `Codes payments as their streams would be coded, and checks that they decode. It starts no network. bytes_per_payment covers the second half of each stream, as it would cross a link.

Examples:

	meridian bench codec --json
	meridian bench codec --habits shops,wages --payments 5000000
	meridian bench codec my-trace`
}

func (c *codecCommand) Run(ctx context.Context, env *Env) error {
	switch {
	case c.Folder != "" && (c.Habits != nil || c.Seed != 0 || c.Payments != 0 || c.Accounts != 0):
		return usagef("--habits, --seed, --payments and --accounts shape generated payments, so they don't go with a trace")
	case c.Payments < 0 || c.Accounts < 0 || c.Accounts == 1 || c.Accounts > entry.MaxAccountNumber:
		return usagef("--payments must be above 0, and --accounts from 2 to %d", entry.MaxAccountNumber)
	}
	o, err := (&networkFlags{Seed: c.Seed, Network: c.Network, Outposts: c.Outposts}).options()
	if err != nil {
		return err
	}
	o.Payments, o.Accounts, o.Habits = c.Payments, c.Accounts, c.Habits
	var report *bench.Report
	if c.Folder != "" {
		report, err = bench.CodecOfTrace(ctx, o, c.Folder)
	} else {
		report, err = bench.CodecOfWorkload(ctx, o)
	}
	return printReport(env, report, err, func(w io.Writer) { report.WriteText(w) })
}
