package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab/bench"
	"meridian.example/meridian/internal/lab/trace"
	"meridian.example/meridian/internal/lab/workload"
	"meridian.example/meridian/internal/replica/folder"
)

type benchCommand struct {
	Steady      steadyCommand     `cmd:"" help:"Peak load, one payment a request: latency and time to finality."`
	Failover    failoverCommand   `cmd:"" help:"The same, while leaders are killed and paused."`
	Holders     holdersCommand    `cmd:"" help:"Payments and news while thousands of holders wait, and when their replica dies."`
	Peak        peakCommand       `cmd:"" help:"A leader is killed and paused in a burst, while old payments are sent again."`
	Capacity    capacityCommand   `cmd:"" help:"As many payments as become final in a second."`
	Conjunction catchUpCommand    `cmd:"" help:"Mars is dark for two weeks of payments, then one channel returns."`
	Dated       datedBenchCommand `cmd:"" help:"Ten million dated payments wait on Mars, and a million fall due together in a blackout."`
	Replay      replayCommand     `cmd:"" help:"Run a trace of payments and faults, and check every promise."`
	Trace       traceCommand      `cmd:"" help:"Write a random trace for replay."`
	Codec       codecCommand      `cmd:"" help:"Bytes that a payment takes on a link, for a trace or generated traffic."`
}

func (*benchCommand) Help() string {
	return `Each scenario starts a fresh network of real processes, loads it through the API, checks the run, prints its figures and deletes the network. It exits with 1 if a promise was broken.

With --dir, a fresh network goes in that folder. If a running emulated network is there already, the scenario drives that one, and must be its only client.

Examples:

	meridian bench steady --json
	meridian bench capacity --outposts 1 --keys random
	meridian bench conjunction --payments 10000000 --timeline timeline.csv
	meridian bench trace chaos --seed 7 && meridian bench replay chaos`
}

// networkFlags shape the fresh network of a scenario.
type networkFlags struct {
	Seed     uint64   `placeholder:"N" help:"Seeds the workload and the links' losses (default: a fresh one)."`
	Speed    *float64 `placeholder:"60" help:"Mission seconds in a wall second."`
	BasePort int      `placeholder:"PORT" help:"The first loopback port (default: any that are free)."`
	Network  string   `placeholder:"FILE" xor:"outposts,replicas" help:"A network file, in place of the reference network."`
	Outposts int      `placeholder:"5" xor:"outposts" help:"Cut the reference network down, or add near stations to it."`
	Replicas int      `placeholder:"3" xor:"replicas" help:"Replicas at each outpost."`
	Leads    bool     `help:"Give each outpost its light time to the first as its lead."`
	LinkRate float64  `placeholder:"2" help:"The far links' rate, in Mbit/s."`
	Loss     *float64 `placeholder:"2" help:"The far links' loss, in percent."`
	Burst    *float64 `placeholder:"1" help:"The mean length of their runs of losses."`
	Timeline string   `placeholder:"FILE" help:"Write backlog, finality and memory through the run as CSV."`
	creditFlag
	contactFlags
}

// loadFlags scale the reference workload.
type loadFlags struct {
	networkFlags
	Payments  int64         `placeholder:"N" help:"How many to send; in a conjunction, how many in the dark."`
	Duration  time.Duration `placeholder:"60s" help:"Wall time to send for; a conjunction's dark phase has that long's worth of payments."`
	Rate      float64       `placeholder:"400" help:"Payments a mission second, where the load is open loop."`
	Accounts  int           `placeholder:"60000" help:"Accounts over all outposts."`
	Shares    []float64     `placeholder:"N" help:"The outposts' shares of accounts and payments (default 35,30,15,15,5)."`
	Scattered bool          `help:"Spread each outpost's accounts over all its numbers."`
	Dormant   float64       `placeholder:"SHARE" help:"The share of accounts, from 0 to 1, that neither pay nor are paid."`
	Batch     int           `placeholder:"N" help:"Payments in a request (default: 1 in steady and failover, else 4000)."`
	Clients   int           `placeholder:"N" help:"Requests in flight: for each outpost in an open loop, and in all in a closed one."`
	Join      bool          `help:"Let single payments share requests, as the Go client does by default."`
	Keys      string        `enum:"uuidv7,random" default:"uuidv7" help:"Keys that rise with time (uuidv7), or random ones."`
	habitFlags
	RandomMemos float64 `placeholder:"SHARE" help:"The share of payments, from 0 to 1, whose memo is 500 random bytes."`
	References  bool    `help:"Put a UETR, an invoice number and, on half, a text in every memo."`
}

func (f *networkFlags) options() (o bench.Options, err error) {
	o = bench.Options{
		Seed: f.Seed, BasePort: f.BasePort, Outposts: f.Outposts, Replicas: f.Replicas,
		Leads: f.Leads, LinkRate: int64(f.LinkRate * 1e6), Burst: f.Burst, Credit: f.rule(),
	}
	if err := checkEmulation(f.Speed, &f.BasePort); err != nil {
		return o, err
	}
	if o.Contacts, err = f.plans(); err != nil {
		return o, err
	}
	if f.Speed != nil {
		o.Speed = *f.Speed
	}
	switch {
	case f.Outposts < 0 || f.Outposts > entry.MaxOutposts:
		return o, usagef("--outposts must be from 1 to %d", entry.MaxOutposts)
	case f.Replicas < 0 || f.Replicas > 0 && f.Replicas%2 == 0 || f.Replicas > 7 || !(f.LinkRate >= 0):
		return o, usagef("--replicas must be odd and at most 7, and --link-rate above 0")
	case f.Loss != nil && !(*f.Loss >= 0 && *f.Loss <= 100), f.Burst != nil && !(*f.Burst >= 0 && *f.Burst <= network.MaxBurst):
		return o, usagef("--loss must be from 0 to 100, and --burst from 0 to %d", network.MaxBurst)
	case f.Loss != nil:
		o.Loss = new(*f.Loss / 100)
	}
	if f.Network != "" {
		o.Network, err = network.Load(f.Network)
	}
	return o, err
}

func (f *loadFlags) options() (bench.Options, error) {
	o, err := f.networkFlags.options()
	o.Payments, o.Duration, o.Rate, o.Accounts, o.Shares = f.Payments, f.Duration, f.Rate, f.Accounts, f.Shares
	o.Scattered, o.Dormant = f.Scattered, f.Dormant
	o.Batch, o.Clients, o.Join, o.Keys = f.Batch, f.Clients, f.Join, workload.KeyStyle(f.Keys)
	o.Habits, o.RandomMemos, o.References = f.Habits, f.RandomMemos, f.References
	switch {
	case !(f.RandomMemos >= 0 && f.RandomMemos <= 1):
		return o, usagef("--random-memos must be from 0 to 1")
	case f.Payments < 0 || f.Duration < 0 || !(f.Rate >= 0) || f.Clients < 0 || slices.ContainsFunc(f.Shares, func(s float64) bool { return !(s > 0) }):
		return o, usagef("--payments, --duration, --rate, --clients and each of --shares must be above 0")
	case !(f.Dormant >= 0 && f.Dormant <= 1) || f.Dormant > 0 && f.Habits != nil:
		return o, usagef("--dormant takes a share from 0 to 1, and doesn't go with --habits")
	case f.Accounts < 0 || f.Accounts == 1 || f.Accounts > entry.MaxAccountNumber:
		return o, usagef("--accounts must be from 2 to %d", entry.MaxAccountNumber)
	case f.Batch < 0 || f.Batch > api.MaxBatch:
		return o, usagef("--batch must be from 1 to %d", api.MaxBatch)
	}
	return o, err
}

type benchScenario func(context.Context, bench.Options) (*bench.Report, error)

// measure runs a scenario where the flags say, and prints its report.
func (f *networkFlags) measure(ctx context.Context, env *Env, options func() (bench.Options, error), scenario benchScenario) (err error) {
	o, err := options()
	if err != nil {
		return err
	}
	if env.Remote() {
		return usagef("bench drives only an emulated network, and finds it through its folder; use --dir, not --api")
	}
	if env.dirGiven {
		if _, err := folder.LoadAdmin(env.Dir); errors.Is(err, folder.ErrNoNetwork) {
			o.Dir = env.Dir
		} else {
			o.Attach = env.Dir
		}
	}
	if f.Timeline != "" {
		file, err := os.Create(f.Timeline)
		if err != nil {
			return err
		}
		defer file.Close() // each row has been written and checked by then
		o.Timeline = file
	}
	o.Progress = env.Stderr
	report, err := scenario(ctx, o)
	return printReport(env, report, err, func(w io.Writer) { report.WriteText(w) })
}

func printReport(env *Env, report *bench.Report, err error, text func(io.Writer)) error {
	switch {
	case errors.Is(err, bench.ErrUsage):
		return &exitError{exitUsage, err}
	case errors.Is(err, context.Canceled):
		return errors.New("interrupted")
	case err != nil:
		// An unsettled call means that the run failed, so it must not get the exit code that invites a retry.
		return &exitError{exitFailed, errors.Join(err, env.Print(map[string]any{"error": err.Error(), "verified": false}, func(io.Writer) {}))}
	}
	if err := env.Print(report, text); err != nil || report.Verified() {
		return err
	}
	return errors.New("the run broke a promise, so its figures don't count")
}

type steadyCommand struct {
	loadFlags
	Dark string `placeholder:"OUTPOST" help:"Darken this outpost's links while the load runs, with no plan."`
}

func (c *steadyCommand) Run(ctx context.Context, env *Env) error {
	return c.measure(ctx, env, c.options, func(ctx context.Context, o bench.Options) (*bench.Report, error) {
		o.Dark = c.Dark
		return bench.Steady(ctx, o)
	})
}

type failoverCommand struct{ loadFlags }

func (c *failoverCommand) Run(ctx context.Context, env *Env) error {
	return c.measure(ctx, env, c.options, bench.Failover)
}

type peakCommand struct{ loadFlags }

func (c *peakCommand) Run(ctx context.Context, env *Env) error {
	if c.Payments != 0 {
		return usagef("peak runs for a time; give --duration in place of --payments")
	}
	return c.measure(ctx, env, c.options, bench.Peak)
}

type capacityCommand struct {
	loadFlags
	Overload bool `help:"Afterwards offer three times the rate found, and measure goodput."`
}

func (c *capacityCommand) Run(ctx context.Context, env *Env) error {
	return c.measure(ctx, env, c.options, func(ctx context.Context, o bench.Options) (*bench.Report, error) {
		return bench.Capacity(ctx, o, c.Overload)
	})
}

type catchUpCommand struct {
	loadFlags
	Planned   bool            `help:"Mars announces the blackout, so that the others keep finalizing."`
	Drain     time.Duration   `placeholder:"4h" help:"With --planned, the mission time that the promise outlasts the blackout (default: 1.5 times the least that the catch-up can take)."`
	BothLinks bool            `help:"Mars's channel with Ceres returns too."`
	Duty      time.Duration   `placeholder:"10h" help:"The channel is up for only this much of each mission day."`
	DarkRate  float64         `placeholder:"N" help:"Payments a wall second in the dark (default: as many as are answered)."`
	Wages     int             `placeholder:"N" help:"Give Mars this many accounts, and begin the dark phase with a wage for each."`
	Trouble   []bench.Trouble `enum:"kill-sender,kill-receiver,blackout,wipe,drift,slow,dip,lossy,flap,hiccup,deaf" help:"Any of kill-sender, kill-receiver, blackout, drift, slow, dip, lossy, flap, hiccup and deaf during the catch-up, and wipe at full backlog."`
	TrueDelay time.Duration   `placeholder:"24m" help:"With drift, the channel's real delay (default: 2 minutes more than the network file's)."`
	FlapLit   time.Duration   `placeholder:"4m" help:"With flap, the mission time for which the channel is lit."`
	FlapDark  time.Duration   `placeholder:"2m" help:"With flap, the mission time for which it is then dark."`
	HiccupAt  time.Duration   `placeholder:"1h" help:"With hiccup, the mission time from the channel's return to its 30 s of darkness (default: about halfway through sending the backlog)."`
	SlowBy    int64           `placeholder:"2" help:"With slow, what the channel's rate is divided by."`
	OneWay    bool            `help:"Blackout, flap and hiccup darken only the links towards Mars."`
}

func (c *catchUpCommand) Run(ctx context.Context, env *Env) error {
	if c.Duty < 0 || c.Duty > 24*time.Hour || !(c.DarkRate >= 0) {
		return usagef("--duty must be at most 24h, and --dark-rate above 0")
	}
	if c.Wages < 0 || c.Wages == 1 || c.Wages > entry.MaxAccountNumber {
		return usagef("--wages must be from 2 to %d", entry.MaxAccountNumber)
	}
	for _, f := range []struct {
		name    string
		value   time.Duration
		trouble bench.Trouble
	}{{"true-delay", c.TrueDelay, bench.Drift}, {"flap-lit", c.FlapLit, bench.Flap}, {"flap-dark", c.FlapDark, bench.Flap}, {"hiccup-at", c.HiccupAt, bench.Hiccup}} {
		if f.value != 0 && (f.value < time.Second || f.value > network.MaxDelay || !slices.Contains(c.Trouble, f.trouble)) {
			return usagef("--%s must be from 1s to 30 days, and needs --trouble %s", f.name, f.trouble)
		}
	}
	if c.SlowBy != 0 && (c.SlowBy < 2 || c.SlowBy > 1000 || !slices.Contains(c.Trouble, bench.Slow)) {
		return usagef("--slow-by must be from 2 to 1000, and needs --trouble slow")
	}
	return c.measure(ctx, env, c.options, func(ctx context.Context, o bench.Options) (*bench.Report, error) {
		return bench.Conjunction(ctx, o, bench.ConjunctionOptions{
			Planned: c.Planned, Drain: c.Drain, BothLinks: c.BothLinks, Duty: c.Duty, DarkRate: c.DarkRate, Wages: c.Wages, Trouble: c.Trouble,
			TrueDelay: c.TrueDelay, FlapLit: c.FlapLit, FlapDark: c.FlapDark, HiccupAt: c.HiccupAt, SlowBy: c.SlowBy, OneWay: c.OneWay,
		})
	})
}

type replayCommand struct {
	networkFlags
	Folder string `arg:"" name:"trace" help:"A folder with accounts.csv, payments.csv and optionally faults.csv."`
}

func (c *replayCommand) Run(ctx context.Context, env *Env) error {
	return c.measure(ctx, env, c.options, func(ctx context.Context, o bench.Options) (*bench.Report, error) {
		return bench.Replay(ctx, o, c.Folder)
	})
}

type traceCommand struct {
	Folder     string        `arg:"" name:"trace" help:"The folder to write it in."`
	Seed       uint64        `placeholder:"N" help:"The same seed gives the same trace (default: a fresh one)."`
	Outposts   int           `default:"5" help:"As for replay."`
	Replicas   int           `default:"3" help:"As for replay."`
	Accounts   int           `default:"2000" help:"Accounts over all outposts. Without --habits, many start almost empty."`
	Rate       float64       `default:"100" help:"Payments a mission second."`
	Length     time.Duration `default:"1h" help:"Its length in mission time."`
	FaultEvery time.Duration `default:"4m" help:"The mean mission time between an outpost's faults; 0 for none."`
	habitFlags
}

func (c *traceCommand) Run(_ context.Context, env *Env) error {
	if c.Outposts < 1 || c.Outposts > entry.MaxOutposts || c.Replicas < 1 || c.Accounts < 1 || !(c.Rate > 0) || c.Length <= 0 || c.FaultEvery < 0 {
		return usagef("every number must be above 0, and --outposts at most %d", entry.MaxOutposts)
	}
	recipe := trace.Recipe{
		Network: network.Scaled(c.Outposts, c.Replicas), Seed: cmp.Or(c.Seed, uint64(rand.Uint32())+1),
		Accounts: c.Accounts, Rate: c.Rate, Length: c.Length, FaultEvery: c.FaultEvery, Habits: c.Habits,
	}
	if err := recipe.Write(c.Folder); err != nil {
		return err
	}
	return env.Print(map[string]any{"trace": c.Folder, "seed": recipe.Seed}, func(w io.Writer) {
		fmt.Fprintf(w, "Wrote the trace of seed %d. Run it with `meridian bench replay %s`.\n", recipe.Seed, shellQuote(c.Folder))
	})
}
