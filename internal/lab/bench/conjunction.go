package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab/check"
	"meridian.example/meridian/internal/lab/workload"
)

const (
	// flatFrom is the backlog from which memory should no longer grow.
	flatFrom = 10_000_000
	// A promise gets planNotice of mission time to leave in, and at high speeds at least leastNotice of wall time.
	planNotice  = 5 * time.Minute
	leastNotice = time.Second
	// plannedRate is the payments a wall second of a planned dark phase. Its
	// length has to be announced, so it can't go as fast as the system does.
	plannedRate = 400_000
	// slowestRebuild is the payments a wall second below which a wiped replica counts as stuck.
	slowestRebuild = 200_000
)

// ConjunctionOptions choose a variant of the conjunction.
type ConjunctionOptions struct {
	Planned   bool          // Mars announces it, so that the others keep finalizing
	Drain     time.Duration // the plan's, in mission time; 0 for half as much again as the catch-up should take
	BothLinks bool          // all of Mars's channels return, and not only that with earth-1
	Duty      time.Duration // the channel is up for this much of each mission day
	DarkRate  float64       // payments a wall second in the dark; 0 for as fast as they are answered
	Wages     int           // Mars has this many accounts, and the dark phase begins with a wage for each
	Trouble   []Trouble

	// These shape the troubles, in mission time. Zero means the default.
	TrueDelay         time.Duration // of Drift; by default 2 minutes more than the network file's
	FlapLit, FlapDark time.Duration
	HiccupAt          time.Duration // after the channel's return; by default halfway through sending the backlog

	SlowBy int64 // what Slow divides the rate by; 2 if zero
	OneWay bool  // Blackout, Flap and Hiccup darken only the links towards Mars
}

// conjunction is one run of the scenario.
type conjunction struct {
	*rig
	ConjunctionOptions
	mars, earth entry.Outpost
	payments    int64
	payees      *payees
	waits       *creditWaits // or nil
	// channel is the links that come back, returning is their names, and paths is the network with only
	// those to and from Mars.
	channel   []network.Link
	returning []string
	paths     *network.Network
	// plannedEnd is the earliest that the links return.
	plannedEnd time.Time

	darkening sync.Mutex
	outages   map[string]int // that are under way, by link
}

// Conjunction builds up a backlog while Mars is dark, and times the catch-up.
func Conjunction(ctx context.Context, o Options, variant ConjunctionOptions) (*Report, error) {
	o.setDefaults()
	o.Batch = cmp.Or(o.Batch, capacityBatch)
	c := &conjunction{ConjunctionOptions: variant, outages: map[string]int{}}
	if c.SlowBy = 1; c.has(Slow) {
		c.SlowBy = cmp.Or(variant.SlowBy, usualSlowBy)
	}
	c.FlapLit, c.FlapDark = cmp.Or(c.FlapLit, usualFlapLit), cmp.Or(c.FlapDark, usualFlapDark)
	if c.Planned {
		c.DarkRate = cmp.Or(c.DarkRate, plannedRate)
	}
	planned := func(n *network.Network) int64 {
		c.payments = cmp.Or(o.Payments, int64(o.Rate*n.Mission(o.Duration).Seconds()), workload.ConjunctionPayments)
		return c.payments
	}
	o.sizes = map[entry.Outpost]int{}
	prepare := func(n *network.Network) error {
		err := c.choosePaths(n)
		o.sizes[c.mars] = c.Wages
		return err
	}
	return run(ctx, o, scenario{name: "conjunction", prepare: prepare, payments: planned, drive: func(r *rig) error {
		c.rig = r
		defer c.undoTrouble()
		return c.drive()
	}})
}

func (c *conjunction) choosePaths(n *network.Network) error {
	channel, err := n.SelectLinks("earth-1>mars")
	if err != nil {
		return fmt.Errorf("%w: a conjunction needs a link from earth-1 to mars: %w", ErrUsage, err)
	}
	c.earth, c.mars = channel[0].From, channel[0].To
	c.paths = n.Clone()
	c.paths.Links = slices.DeleteFunc(c.paths.Links, func(l network.Link) bool {
		if l.From != c.mars && l.To != c.mars {
			return false
		}
		returns := c.BothLinks || l.From == c.earth || l.To == c.earth
		if returns {
			c.channel, c.returning = append(c.channel, l), append(c.returning, n.FormatLink(l.ID()))
		}
		return !returns
	})
	return nil
}

func (c *conjunction) drive() error {
	if err := c.awaitFirstReports(); err != nil {
		return err
	}
	samples := newSampler(c.payments)
	c.payees = c.newPayees(c.mars)
	timed := samples.offer
	if c.DarkRate > 0 { // otherwise the blackout's length, and so every wait, depends on the machine
		c.waits = c.newCreditWaits()
		timed = func(due time.Time, r *check.Receipt) {
			samples.offer(due, r)
			c.waits.offer(due, r)
		}
	}
	if err := c.goDark(timed); err != nil {
		return err
	}
	if c.Wages > 0 && !c.Planned { // so that credits_s counts the last wage
		c.plannedEnd = time.Now().Add(c.network.Wall(creditsBefore))
	}
	loaded := c.highestAcknowledged()
	live := c.startLoad(c.liveTraffic(timed))
	if !c.Planned { // a plan has fixed the time of the return
		c.abortOn(c.awaitOthers(loaded))
	}
	c.abortOn(c.atFullBacklog())
	c.sleep(time.Until(c.plannedEnd))
	if err := live.stop(); err != nil {
		return err
	}
	draining := newSampler(int64(c.options.Rate * c.drainTime().Seconds()))
	err := c.catchUp(func(due time.Time, r *check.Receipt) {
		timed(due, r)
		draining.offer(due, r)
	})
	if err != nil {
		return err
	}
	c.reportFootprint()
	if c.waits == nil {
		return nil
	}
	c.waits.report(&c.report.Figures)
	if c.Planned {
		return errors.Join(c.reportFinality(samples.samples, c.mars), c.reportDrain(draining.samples))
	}
	return c.reportFinality(samples.samples)
}

// awaitFirstReports waits until every outpost has heard from each other one, as in a network that has run for an hour.
func (c *conjunction) awaitFirstReports() error {
	c.enter("greeting", "waiting for the outposts to hear from each other")
	heard := func(at, of entry.Outpost) bool {
		for _, p := range c.replicas[at] {
			if outposts := p.status.Load().GetOutposts(); len(outposts) > int(of) && outposts[of].ReadsFormat != 0 {
				return true
			}
		}
		return false
	}
	return c.await("the outposts to hear from each other", func() (bool, error) {
		for at := range c.outposts() {
			for of := range c.outposts() {
				if !heard(at, of) {
					return false, nil
				}
			}
		}
		return true, nil
	})
}

// drainTime is how long a plan's promise outlasts the blackout. The others stop
// finalizing if the backlog takes longer, so it has a wide margin.
func (c *conjunction) drainTime() time.Duration {
	return cmp.Or(c.Drain, c.guessCatchUp(uint64(c.payments))*3/2)
}

// reportDrain shows what Mars's return costs the others. The drain is too
// small a part of a long conjunction to show in the percentiles of the whole.
func (c *conjunction) reportDrain(samples []sample) error {
	times, err := c.timeFinality(without(samples, c.mars))
	if err == nil {
		c.report.Figures.add("drain_finality_excess_p99_s", times.worstExcess(99, c.mars))
		c.report.Figures.add("drain_finality_excess_max_s", times.worstExcess(100, c.mars))
	}
	return err
}

// awaitOthers waits until the outposts that are not dark hold each other's
// entries, as they would after two real weeks. A fast load outruns a far link.
func (c *conjunction) awaitOthers(loaded []entry.Number) error {
	c.slack += c.network.Wall(c.guessCatchUp(uint64(c.payments)))
	return c.await("the outposts that are not dark to hold each other's entries", func() (bool, error) {
		for at := range c.outposts() {
			for stream, held := range c.progressOf(at).held {
				if at != c.mars && entry.Outpost(stream) != c.mars && held < uint64(loaded[stream]) {
					return false, nil
				}
			}
		}
		return true, nil
	})
}

func (c *conjunction) liveTraffic(accepted func(time.Time, *check.Receipt)) traffic {
	return traffic{rate: c.wallRate(), batch: 1, accepted: accepted}
}

func (c *conjunction) goDark(timed func(time.Time, *check.Receipt)) error {
	if c.Planned {
		lasting := time.Duration(float64(c.payments)/c.DarkRate*float64(time.Second)) + fullBacklogAllowance
		if err := c.planConjunction(c.mars, lasting, c.drainTime()); err != nil {
			return err
		}
		c.plannedEnd = time.Now().Add(lasting)
	}
	if err := c.faults("blackout", c.network.Name(c.mars)); err != nil {
		return err
	}
	if err := c.changeChannel(); err != nil {
		return err
	}
	c.enter("dark", "Mars is dark for %s payments", grouped(uint64(c.payments)))
	dark := traffic{rate: c.DarkRate, batch: c.options.Batch, clients: c.options.Clients, payments: c.payments, accepted: func(due time.Time, r *check.Receipt) {
		timed(due, r)
		c.payees.offer(due, r)
	}}
	wages := &payroll{}
	if c.Wages > 0 {
		wages = c.newPayroll(c.mars)
		dark.rewrite = wages.rewrite
	}
	l := c.startLoad(dark)
	f := &c.report.Figures
	if c.payments > flatFrom {
		for c.accepted.Load() < flatFrom && c.accepted.Load() < c.payments*98/100 && c.sleep(statusEvery) {
			continue
		}
		f.add("rss_at_10m_pending_bytes", c.largestRSS())
	}
	if err := l.wait(); err != nil {
		return err
	}
	if !wages.done() {
		return fmt.Errorf("%w: --payments is too low for the other outposts to pay %d wages", ErrUsage, c.Wages)
	}
	f.add("rss_at_full_backlog_bytes", c.largestRSS())
	f.add("dark_payments", l.total().accepted)
	f.add("dark_refused", l.total().refused)
	f.add("dark_payments_per_s", l.perSecond(l.total().accepted))
	return nil
}

// planConjunction announces a blackout, and returns when it is to start. The blackout's length is
// given in wall time, and its drain in mission time.
func (r *rig) planConjunction(at entry.Outpost, lasting, drain time.Duration) error {
	status, err := r.clients[at].GetStatus(r.ctx, &api.GetStatusRequest{})
	if err != nil {
		return err
	}
	now, notice := status.Clock.AsTime(), max(planNotice, r.network.Mission(leastNotice))
	plan, err := r.clients[at].PlanConjunction(r.ctx, &api.PlanConjunctionRequest{
		Start: timestamppb.New(now.Add(notice)), Duration: durationpb.New(r.network.Mission(lasting)),
		Notice: durationpb.New(notice), Drain: durationpb.New(drain),
	})
	if err != nil {
		return fmt.Errorf("plan the conjunction: %w", err)
	}
	promised := plan.Until.AsTime().Sub(now)
	r.slack += r.network.Wall(promised)
	r.say("%s promises to stamp nothing in the next %v of mission time", r.network.Name(at), promised.Round(time.Minute))
	r.sleep(r.network.Wall(notice))
	return r.err()
}

// fullBacklogAllowance is about the wall time that atFullBacklog takes.
const fullBacklogAllowance = 10 * time.Second

// atFullBacklog times reads and restarts.
func (c *conjunction) atFullBacklog() error {
	c.enter("full", "timing reads and restarts at full backlog")
	if err := c.timeReads(); err != nil {
		return err
	}
	if !c.local() {
		c.caveat("restart_s and any trouble with replicas are skipped, as the replicas are not this machine's to stop")
		return nil
	}
	var slowest time.Duration
	for _, home := range []entry.Outpost{c.earth, c.mars} {
		took, err := c.bringBack(home, "kill")
		if err != nil {
			return err
		}
		slowest = max(slowest, took)
	}
	c.report.Figures.add("restart_s", slowest.Seconds())
	if c.has(Wipe) {
		c.say("wiping a replica of %s", c.network.Name(c.earth))
		c.slack += time.Duration(c.payments/slowestRebuild) * time.Second
		took, err := c.bringBack(c.earth, "kill", "wipe")
		c.report.Figures.add("rebuild_s", took.Seconds())
		return err
	}
	return nil
}

// bringBack does some harm to a follower, and times it from its restart to its first linearizable read.
func (r *rig) bringBack(home entry.Outpost, harm ...string) (time.Duration, error) {
	leader, err := r.lab.Leader(r.ctx, home)
	if err != nil {
		return 0, err
	}
	listed := r.lab.Network.Outposts[home].Listed()
	p := r.replicas[home][listed.Place(listed.After(leader.Slot))]
	for _, action := range harm {
		if err := r.faults(action, p.Name); err != nil {
			return 0, err
		}
	}
	start := time.Now()
	if err := r.faults("restart", p.Name); err != nil {
		return 0, err
	}
	err = r.awaitReplica(p, 0)
	return time.Since(start), err
}
