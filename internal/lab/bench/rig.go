package bench

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/check"
	"meridian.example/meridian/internal/lab/workload"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/service/rpc"
)

const (
	awaitPoll = 20 * time.Millisecond
	// A wait is given up when no history has grown for stallMission plus stallWall.
	// That is room for several round trips to the farthest outpost.
	stallMission = 4 * time.Hour
	stallWall    = time.Minute
)

// ballastBytes is the size of an untouched allocation that makes the load generator collect garbage
// less often. Each collection holds up all its clients, which would count as the ledger's latency.
const ballastBytes = 512 << 20

// rig is one run: a network, its clients, and all that watches it.
type rig struct {
	options Options
	ctx     context.Context
	cancel  context.CancelCauseFunc
	lab     *lab.Lab
	network *network.Network
	began   time.Time
	anchor  folder.Anchor
	truth   truth
	noting  sync.Mutex // keeps the truth's periods in order

	population *workload.Population
	names      accountNames
	// accountsAt lists the accounts of an outpost, with any that matter most first.
	accountsAt func(entry.Outpost) []entry.Account
	clients    []*client.Client // each Pay is a request, unless Options.Join is set
	oneShot    []*client.Client // never joining, and with no retries
	replicas   [][]*watchedReplica
	closers    []func()

	checker    *check.Checker
	references references
	sites      []site
	growth     []growth
	accepted   atomic.Int64
	// probes watch the network and tell the checker things, so they end before it judges.
	probes     sync.WaitGroup
	probing    context.Context
	endProbing context.CancelFunc

	// faulting is read-locked by each fault in progress.
	faulting sync.RWMutex

	phase atomic.Pointer[string]
	// slack is wall time for which a scenario expects finality to stand still.
	slack time.Duration

	reporting sync.Mutex
	report    Report
}

// scenario is what differs between runs.
type scenario struct {
	name string
	// prepare, if set, can refuse a network before anything starts.
	prepare func(*network.Network) error
	// payments is about how many it makes on a network, for funds and disk room.
	payments func(*network.Network) int64
	// openings replaces the workload's accounts, and needs a fresh network.
	openings func(*network.Network) iter.Seq2[network.Opening, error]
	// extra, if set, gives accounts to open beside the workload's in a fresh network.
	extra func(*rig) []network.Opening
	// drive returns once every payment that it got acknowledged is final everywhere.
	drive func(*rig) error
	// judged, if set, runs after the histories are checked.
	judged func(*rig)
}

func run(ctx context.Context, o Options, s scenario) (report *Report, err error) {
	o.setDefaults()
	r := &rig{options: o, began: time.Now()}
	go rpc.ExpectConnections(2 * overloadSingleClients)
	ballast := make([]byte, ballastBytes)
	defer runtime.KeepAlive(ballast)
	r.ctx, r.cancel = context.WithCancelCause(ctx)
	r.probing, r.endProbing = context.WithCancel(r.ctx)
	defer func() { err = errors.Join(err, r.close(err == nil && report != nil && report.Verified())) }()
	r.report.Figures.add("scenario", s.name)
	if err := r.open(s); err != nil {
		return nil, err
	}
	r.startProbes()
	r.awaitLeads()
	if err = s.drive(r); err == nil {
		err = r.verify()
	}
	if err == nil {
		err = r.verifyDetails()
	}
	switch {
	case errors.Is(r.err(), errForked):
		r.caveat("the run was cut short: %v", errForked)
	case err != nil:
		return nil, r.explain(err)
	case s.judged != nil:
		s.judged(r)
	}
	r.report.Figures.add("wall_s", time.Since(r.began).Seconds())
	r.checker.Credits()
	r.report.Findings = r.checker.Findings()
	return &r.report, nil
}

// awaitLeads lets the first watermarks arrive. A lead shortens the wait for a watermark only once the
// outpost has been sending watermarks for as long as the lead.
func (r *rig) awaitLeads() {
	var longest time.Duration
	for _, o := range r.network.Outposts {
		longest = max(longest, o.Lead)
	}
	if longest > 0 {
		r.say("waiting %v of mission time for the leads to take effect", longest)
		r.sleep(r.network.Wall(longest))
	}
}

// explain returns the cause that ended the run, in place of the failure that followed from it. It adds
// any promise already seen to be broken, and why any replica doesn't vote.
func (r *rig) explain(err error) error {
	if cause := r.err(); cause != nil {
		err = cause
	}
	r.say("the run failed; its figures so far, which are not verified: %v", r.report.Figures)
	for _, finding := range r.checker.Findings() {
		err = fmt.Errorf("%w\n%v", err, finding)
	}
	for _, p := range slices.Concat(r.replicas...) {
		if why := p.status.Load().GetReplica().GetWhy(); why != "" {
			err = fmt.Errorf("%w\n%s: %s", err, p.Name, why)
		}
	}
	return err
}

func (r *rig) err() error {
	if r.ctx.Err() == nil {
		return nil
	}
	return context.Cause(r.ctx)
}

// abortOn ends the run if a goroutine has failed.
func (r *rig) abortOn(err error) {
	if err != nil {
		r.cancel(err)
	}
}

// sleep reports whether the run is still on.
func (r *rig) sleep(d time.Duration) bool { return sleepUntil(r.ctx.Done(), time.Now().Add(d)) }

// rest is like sleep, but ends when the probes are stopped.
func (r *rig) rest(d time.Duration) bool { return sleepUntil(r.probing.Done(), time.Now().Add(d)) }

func (r *rig) stopProbes() {
	r.endProbing()
	r.probes.Wait()
}

func (r *rig) outposts() iter.Seq[entry.Outpost] {
	return func(yield func(entry.Outpost) bool) {
		for i := range r.network.Outposts {
			if !yield(entry.Outpost(i)) {
				return
			}
		}
	}
}

// eachOutpost runs f for all outposts at once.
func (r *rig) eachOutpost(f func(entry.Outpost) error) error {
	var group errgroup.Group
	for home := range r.outposts() {
		group.Go(func() error { return f(home) })
	}
	return group.Wait()
}

// wallRate is the load's payments a wall second.
func (r *rig) wallRate() float64 { return r.options.Rate * r.network.Speed }

// await polls until done, for as long as some history keeps growing.
func (r *rig) await(what string, done func() (bool, error)) error {
	patience := r.network.Wall(stallMission) + stallWall + r.slack
	var before entry.Position
	for moved := time.Now(); ; {
		if ok, err := done(); ok || err != nil {
			return err
		}
		var sum entry.Position
		for at := range r.outposts() {
			sum += r.checker.Floor(at)
		}
		if sum != before {
			before, moved = sum, time.Now()
		}
		if time.Since(moved) > patience {
			return fmt.Errorf("gave up waiting for %s: no history has grown for %v (%s)", what, patience.Round(time.Second), r.progressLine())
		}
		if !r.sleep(awaitPoll) {
			return r.err()
		}
	}
}

func (r *rig) say(format string, args ...any) {
	r.reporting.Lock()
	defer r.reporting.Unlock()
	fmt.Fprintf(r.options.Progress, "%6.1fs  %s\n", time.Since(r.began).Seconds(), fmt.Sprintf(format, args...))
}

// enter names the phase for the timeline, and announces it.
func (r *rig) enter(phase, format string, args ...any) {
	r.phase.Store(&phase)
	r.say(format, args...)
}

// caveat adds a caveat to the report.
func (r *rig) caveat(format string, args ...any) {
	r.say(format, args...)
	r.reporting.Lock()
	defer r.reporting.Unlock()
	r.report.Caveats = append(r.report.Caveats, fmt.Sprintf(format, args...))
}

// fault does one action, and returns the names of what it hit.
func (r *rig) fault(action, target, value string) ([]string, error) {
	r.faulting.RLock()
	defer r.faulting.RUnlock()
	hit, err := r.lab.Fault(r.ctx, action, target, value)
	if err != nil {
		return nil, fmt.Errorf("%s %s: %w", action, target, err)
	}
	if onLinks(action) {
		return hit, r.noteWeather()
	}
	for _, p := range slices.Concat(r.replicas...) {
		switch {
		case !slices.Contains(hit, p.Name):
		case action == "kill", action == "stop", action == "fail-fsync":
			p.killed.Store(true)
		case action == "restart", action == "reboot":
			p.killed.Store(false)
		}
	}
	return hit, nil
}

// faults does one action to each target.
func (r *rig) faults(action string, targets ...string) error {
	for _, target := range targets {
		if _, err := r.fault(action, target, ""); err != nil {
			return err
		}
	}
	return nil
}

// interrupt does an action to an outpost's leader, and undoes it after a while.
func (r *rig) interrupt(home entry.Outpost, action, undo string, lasting time.Duration) error {
	hit, err := r.fault(action, r.network.Name(home)+"/leader", "")
	if err != nil {
		return err
	}
	r.say("%s %s, the leader", action, hit[0])
	r.sleep(lasting)
	return r.faults(undo, hit...)
}
