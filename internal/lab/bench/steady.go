package bench

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"slices"
	"time"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab/check"
)

// steadyDuration is well over the longest light time at 60x, so that most of
// the load runs beside the finalizing of earlier load.
const steadyDuration = time.Minute

// settleFor lets a fresh network seal its opening balances before anything is timed.
const settleFor = time.Second

// shortestFailover has room for one kill and one pause, and for undoing each.
const shortestFailover = 5 * time.Second

// Steady drives peak load, one payment a request, and times acknowledgements and finality.
func Steady(ctx context.Context, o Options) (*Report, error) {
	return openLoop(ctx, o, "steady", 0, func(*rig, *load, time.Duration) error { return nil })
}

// Failover is Steady while each outpost's leader is killed, and later paused.
func Failover(ctx context.Context, o Options) (*Report, error) {
	return openLoop(ctx, o, "failover", shortestFailover, (*rig).failLeaders)
}

// openLoop runs load at a fixed rate for no less than shortest, and calls meanwhile with how long it will last.
func openLoop(ctx context.Context, o Options, name string, shortest time.Duration, meanwhile func(*rig, *load, time.Duration) error) (*Report, error) {
	o.setDefaults()
	if o.Payments == 0 && o.Duration == 0 {
		o.Duration = steadyDuration
	}
	expected := func(n *network.Network) int64 {
		inTime := int64(o.Rate * n.Mission(o.Duration).Seconds())
		return min(cmp.Or(o.Payments, inTime), cmp.Or(inTime, o.Payments))
	}
	return run(ctx, o, scenario{name: name, prepare: o.checkDark, payments: expected, drive: func(r *rig) error {
		payments := expected(r.network)
		lasting := time.Duration(float64(payments) / r.wallRate() * float64(time.Second))
		if lasting < shortest {
			r.caveat("the load was lengthened to %v, the least that %s needs", shortest, name)
			o.Payments, o.Duration, lasting = 0, shortest, shortest
			payments = expected(r.network)
		}
		samples, waits := newSampler(payments), r.newCreditWaits()
		runtime.GC() // of the set-up's garbage
		r.sleep(settleFor)
		r.abortOn(r.switchDark("blackout"))
		r.enter("load", "sending %s payments a wall second for %v", grouped(uint64(r.wallRate())), lasting.Round(time.Second))
		l := r.startLoad(traffic{
			rate: r.wallRate(), batch: cmp.Or(o.Batch, 1), clients: o.Clients,
			payments: o.Payments, duration: o.Duration, accepted: func(due time.Time, r *check.Receipt) {
				samples.offer(due, r)
				waits.offer(due, r)
			},
		})
		r.abortOn(meanwhile(r, l, lasting))
		if err := l.wait(); err != nil {
			return err
		}
		r.abortOn(r.switchDark("restore"))
		r.report.Figures.add("offered_per_s", r.wallRate())
		l.reportAnswers(&r.report.Figures)
		if err := r.drain(); err != nil {
			return err
		}
		r.reportFootprint()
		waits.report(&r.report.Figures)
		return r.reportFinality(samples.samples)
	}})
}

func (o *Options) checkDark(n *network.Network) error {
	if o.Dark != "" && !slices.ContainsFunc(n.Outposts, func(p network.Outpost) bool { return p.Name == o.Dark }) {
		return fmt.Errorf("%w: --dark needs an outpost's name, and there is no %q", ErrUsage, o.Dark)
	}
	return nil
}

// switchDark darkens or restores the links of the outpost that Options.Dark names, if any.
func (r *rig) switchDark(action string) error {
	if r.options.Dark == "" {
		return nil
	}
	return r.faults(action, r.options.Dark)
}

var leaderFaults = []struct{ action, undo string }{{"kill", "restart"}, {"pause", "resume"}}

// failLeaders spreads its faults over the load. Each is undone halfway to the
// next, so a gap also covers the old leader's return.
func (r *rig) failLeaders(l *load, lasting time.Duration) error {
	if !r.local() {
		r.caveat("kill_gap_ms and pause_gap_ms are skipped, as the replicas are not this machine's to stop; longest_gap_ms covers any that you stop")
		return nil
	}
	const shortestTurn = 3 * time.Second
	// A short run has time for only the first outposts.
	victims := min(len(r.sites), max(1, int(lasting/shortestTurn-1)/2))
	turn := lasting / time.Duration(2*victims+1)
	due := l.began.Add(turn / 2)
	for _, f := range leaderFaults {
		var worst time.Duration
		var each Figures
		for home := range r.outposts() {
			if int(home) >= victims {
				break
			}
			r.sleep(time.Until(due))
			l.outposts[home].takeGap()
			if err := r.interrupt(home, f.action, f.undo, turn/2); err != nil {
				return err
			}
			due = due.Add(turn)
			r.sleep(time.Until(due))
			gap := l.outposts[home].takeGap()
			worst = max(worst, gap)
			each.add(r.network.Name(home), milliseconds(gap))
		}
		r.report.Figures.add(f.action+"_gap_ms", milliseconds(worst))
		r.report.Figures.add(f.action+"_gap_by_outpost_ms", each)
	}
	return nil
}
