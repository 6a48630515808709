package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/lab/bench"
)

type demoCommand struct {
	Keep     bool   `help:"Leave the network running in --dir afterwards."`
	Planned  bool   `help:"Mars announces its blackout, so that the other outposts keep finalizing."`
	Credit   string `enum:"final,on-arrival" default:"final" placeholder:"final|on-arrival" help:"With on-arrival, Earth and the Moon keep trading through the blackout."`
	BasePort int    `placeholder:"PORT" help:"The first loopback port (default: any that are free)."`
}

func (*demoCommand) Help() string {
	return `Starts five outposts of three replicas and the link emulator at 60x, drives peak load through a Mars blackout and a leader's crash, has a Mars account spend its wages while the backlog is still draining, and checks every history. The links to Mars are narrowed, so that a short blackout leaves a long backlog. With few cores it sends at a lower rate.

Examples:

	meridian demo
	meridian demo --credit on-arrival
	meridian demo --planned --keep`
}

func (c *demoCommand) Run(ctx context.Context, env *Env) error {
	o := bench.Options{Keep: c.Keep, BasePort: c.BasePort, Progress: env.Stderr}
	if c.Credit == entry.OnArrival {
		o.Credit = c.Credit
	}
	if c.Keep || env.dirGiven {
		o.Dir = env.Dir
	}
	report, err := bench.Demo(ctx, o, c.Planned)
	return printReport(env, report, err, func(w io.Writer) { c.summarize(w, env, report) })
}

func (c *demoCommand) summarize(w io.Writer, env *Env, report *bench.Report) {
	if !report.Verified() {
		report.WriteText(w)
		return
	}
	get := report.Figures.Get
	mission := func(name string) time.Duration {
		seconds, _ := get(name).(float64)
		return time.Duration(seconds) * time.Second
	}
	fmt.Fprintf(w, "\nVerified: all %v histories are identical, and hold every acknowledged payment exactly once.\n\n", get("outposts"))
	rows := newTable(w)
	fmt.Fprintf(rows, "  Payments\t%v among %v accounts, at %v a wall second\n", get("payments"), get("accounts"), get("accepted_per_s"))
	fmt.Fprintf(rows, "  Acknowledged in\t%.1f wall ms at the median, and %.1f at the 99th percentile\n", get("ack_p50_ms"), get("ack_p99_ms"))
	fmt.Fprintf(rows, "  Leader killed\tearth-1 was silent for %.0f wall ms\n", get("kill_gap_ms"))
	fmt.Fprintf(rows, "  Mars dark\tfor %v of mission time; all was final %v after its links returned\n", mission("dark_s"), mission("catchup_s"))
	if spent := mission("spent_ahead_s"); spent > 0 {
		fmt.Fprintf(rows, "  Wages on Mars\tfirst spent %v after the links returned, while the backlog was still draining\n", spent)
	}
	if trades := get("trades"); trades != nil {
		fmt.Fprintf(rows, "  Earth and Moon\tpassed one sum to and fro %v times while Mars was dark, at %.1f mission seconds a turn\n", trades, get("trade_p50_s"))
	}
	fmt.Fprintf(rows, "  Final on Earth\tearth-1's payments took up to %v of mission time; light from Ceres takes %v\n", mission("earth_final_p99_s"), mission("earth_floor_s"))
	fmt.Fprintf(rows, "  Final history\t%v entries, hash %v\n", get("final_position"), get("final_hash"))
	for _, note := range report.Caveats {
		fmt.Fprintf(rows, "  Note\t%s\n", note)
	}
	rows.Flush()
	if !c.Planned && c.Credit != entry.OnArrival {
		fmt.Fprintln(w, "\nWhile Mars was dark, everyone's finality waited for it. `meridian demo --planned` shows how an announced blackout avoids that,\nand `meridian demo --credit on-arrival` how money keeps moving without one.")
	}
	if c.Keep {
		fmt.Fprintf(w, "\nThe network is still running. `meridian status%s` shows it, and `meridian down%[1]s` stops it.\n", env.dirFlag())
	}
}
