package link

import (
	"math/bits"
	"slices"
	"time"

	"meridian.example/meridian/internal/link/frame"
	"meridian.example/meridian/internal/link/group"
	"meridian.example/meridian/internal/link/pace"
	"meridian.example/meridian/internal/link/policy"
	"meridian.example/meridian/internal/link/stripes"
)

const (
	// A run is the shards that are made at once. It is as many as leave in runTicks, within bounds that
	// trade memory against reading the group again for each run of parity.
	runTicks, minRun, maxRun = 3, 16, 512
	// A short link that is dark is sent darkShards in each flood. Its return is known within seconds, so more would gain little.
	darkShards = 1024
)

// repairLane sends whatever a link's far end lacks, as groups. plan.go chooses the entries, backlog.go keeps their groups,
// order.go sorts those, and package policy picks the next. It belongs to the control loop, and lasts for one leadership.
type repairLane struct {
	*channel
	live     *liveLane
	backlog  backlog // of entries
	parcels  backlog
	sheaf    *sentSheaf // or nil
	alone    aloneLap
	lesser   bool // a better link may be sending most of a backlog that is too large to weave whole
	woven    bool // most of the backlog is, so its groups get more shards of their own
	timeline timeline
	forecast policy.Forecast

	job        *int // identifies the work on the build loop, if there is any
	planDue    bool
	urgentDue  bool          // a group may want to go ahead, and need not wait for room in the weave
	nextPlan   time.Duration // on a short link
	nextSheaf  time.Duration
	nextJoin   time.Duration
	restTill   time.Duration
	lastReason policy.Reason
	ahead      int // the queued runs that were chosen for being urgent
	// neededRuns are the queued runs that entries need, and parcelRuns those of parcels.
	neededRuns, parcelRuns int
	parcelsOwed            float64 // shards, by their share of the link
	landedBy               *report
}

// busy reports whether a backlog is filling the link. Copies of live entries do so only for moments.
func (r *repairLane) busy() bool {
	return r.paced.Runs.Load() > 0 && (r.backlog.bulk > r.runShards() || r.airtime(r.backlog.unsent+r.parcels.unsent) > r.timing.round)
}

func (r *repairLane) backlogOf(g *sentGroup) *backlog {
	if g.ofParcels() {
		return &r.parcels
	}
	return &r.backlog
}

// groups is those of both backlogs.
func (r *repairLane) groups() []*sentGroup { return slices.Concat(r.backlog.groups, r.parcels.groups) }

// forget drops every group, as when the far end has been restored.
func (r *repairLane) forget() {
	r.backlog.groups, r.parcels.groups, r.job = nil, nil, nil
	r.dropSheaf()
}

func (r *repairLane) runShards() int {
	shards := min(max(int(runTicks*r.timing.tick/max(r.airtime(1), 1)), minRun), maxRun)
	return 1 << (bits.Len(uint(shards)) - 1)
}

// land gives the groups what a new report says of them.
func (r *repairLane) land(now time.Duration) {
	far := r.far()
	if far == r.landedBy || far == nil || far.kept.age >= maxAge || len(r.backlog.groups)+len(r.parcels.groups) == 0 {
		return
	}
	landed := r.arrivedBy(far, now) - far.kept.age - 2*r.link.Jitter - r.timing.tick
	h, _ := far.inboundState(r.Home)
	if !h.lit {
		landed -= h.lasted // the delay may have grown since, and what left later may yet arrive
	}
	r.landedBy = far
	r.backlog.land(far, r.beyond, landed, r.long(), r.outlook.Dark)
	r.parcels.land(far, r.beyond, landed, r.long(), r.outlook.Dark)
	r.backlog.swamped = r.backlog.swamped && h.lit // an outage may have cut a group short
}

// feed plans if that is due, and has the next run of shards made if the weave has room for it.
func (r *repairLane) feed(now time.Duration) {
	runBytes := int64(r.runShards() * r.backlog.shardSize)
	r.weaveShare.Hold(r.paced.Runs.Load() * runBytes)
	if r.prompt() && now >= r.nextPlan {
		r.planDue, r.restTill, r.nextPlan = true, 0, now+r.timing.replan-r.timing.tick/2
	}
	if r.state == resting || r.job != nil || now < r.restTill || r.live.retired {
		return
	}
	if r.planDue {
		r.planDue, r.urgentDue = false, true
		r.planParcels(now)
		r.plan(now)
		r.planSheaf()
	}
	runs, weave := int(r.paced.Runs.Load()), min(r.weave(), int(r.weaveShare.Limit()/runBytes))
	if runs >= weave && !r.urgentDue {
		return
	}
	link := r.policyLink(weave, now)
	g, choice := r.choose(link, now)
	r.lastReason, r.urgentDue = choice.Reason, choice.Ahead
	if parcels, c := r.parcelsInstead(choice, link, now); parcels != nil {
		g, choice = parcels, c
	}
	if choice.Reason == policy.Nothing || runs >= weave && !choice.Ahead {
		return
	}
	r.paced.RunGap.Store(int64(r.runGap(link, now)))
	switch b := r.backlogOf(g); {
	case b.cutAt != b.policy.Restarts || g != nil && !r.sendable(g):
		r.planDue = true
		r.feed(now)
	case choice.Reason == policy.Extra && runs > 1 && (g.ofParcels() || runs-r.parcelRuns > 1): // it would slow the last runs that are needed
	case g == nil:
		r.sendSheaf(choice)
	case g.layout == nil:
		r.survey(g)
	default:
		r.sendRun(g, choice, link)
	}
}

// policyLink is what the policy may know of the link.
func (r *repairLane) policyLink(weave int, now time.Duration) *policy.Link {
	forecast := r.forecast.Follow(r.loss(), r.roundTrip(), now)
	forecast.Rate = max(forecast.Rate, r.trialLoss())
	return &policy.Link{
		Outlook: r.outlook, Loss: forecast, Reported: r.forecast.Worst(r.loss(), r.timing.flood, now), Delay: max(r.delay(), longDelay), Repeats: r.repeats(),
		Shard: r.airtime(1), Extras: r.long(), Sheaf: r.sheaf != nil && now < r.sheaf.spareTill, Weave: weave, Ahead: r.ahead, Run: r.runShards(), WholeWeave: r.wholeWeave(),
	}
}

// runGap spreads a small backlog over a round trip or the rest of a pass, on a short link that has dropped most of it. A link that is
// far slower than stated takes only a queue's worth from each burst. On a long one, extras fill that time.
func (r *repairLane) runGap(link *policy.Link, now time.Duration) time.Duration {
	if !r.backlog.swamped || r.long() {
		return 0
	}
	shards := float64(minRun)
	for _, g := range r.backlog.groups {
		shards += link.Whole(&g.Group)
	}
	return min(r.roundTrip(), r.passLeft(now)) / time.Duration(shards)
}

// build runs work on the build loop, and then its result on the control loop, unless the lane has dropped its groups meanwhile.
func (r *repairLane) build(work func() (then func())) {
	job := new(int)
	r.job = job
	r.building.Post(func() {
		then := work()
		r.surveying.Hold(int64(cap(r.groupBuffer)))
		r.control.Post(func() {
			if r.job == job {
				r.job = nil
				then()
				r.feed(r.now())
			}
		})
	})
}

// read is build for work that reads a group.
func (r *repairLane) read(g *sentGroup, work func(group.Source) (then func(), _ error)) {
	source := group.Source{Record: recordsOf(r.streams, g.plain), Trailer: r.labels, ShardSize: r.backlog.shardSize, Buffer: &r.groupBuffer}
	if g.cell.Parcels {
		source.Record = r.parcelsOf(g.cell.Route())
	}
	r.build(func() func() {
		then, err := work(source)
		if err == nil {
			return then
		}
		return func() {
			if err = r.backlogOf(g).dropUnread(g, err); err != nil {
				r.damaged(err)
			} else {
				r.planDue = true
			}
		}
	})
}

// survey reads a group for its name and size.
func (r *repairLane) survey(g *sentGroup) {
	r.read(g, func(source group.Source) (func(), error) {
		layout, err := source.Survey(g.cell)
		return func() {
			lacks := layout.Shards
			if far := r.far(); far != nil {
				lacks = far.kept.byHash()(layout.Name)
			}
			r.backlogOf(g).surveyed(g, layout, lacks)
			g.unsure = g.partlyKept()
		}, err
	})
}

// nextRun chooses the positions of a group's next shards. A position that arrives twice counts once.
func (r *repairLane) nextRun(g *sentGroup, shards int) group.Run {
	restarts := r.backlogOf(g).policy.Restarts
	switch midLap := r.outlook.Silent && g.lap == restarts; {
	case g.unsure && g.partlyKept():
		g.next, g.unsure = max(group.Elsewhere(r.part, r.Runtime.Uint64()), g.reached, g.next), false
	case g.next > 0 && !midLap && !g.begun(r.outlook.Known) && r.now()-g.dataAt > r.delay():
		g.next, g.reached, g.unsure, g.data = 0, max(g.reached, g.next), true, nil // nothing is thought to have arrived, and data costs a tenth as much to make as parity
	}
	if g.lap = restarts; g.parityOnly {
		g.next = max(g.next, g.layout.Shards)
	}
	if g.next <= g.layout.Shards {
		g.dataAt = r.now()
	}
	return g.layout.NextRun(g.next, shards, r.part)
}

// countRun notes that a run has joined the pacer's queue, or left it.
func (r *repairLane) countRun(g *sentGroup, choice policy.Choice, change int) {
	if choice.Ahead {
		r.ahead += change
	}
	if g.ofParcels() {
		r.parcelRuns += change
	} else if choice.Reason.Pressing() {
		r.neededRuns += change
	}
}

func (r *repairLane) sendRun(g *sentGroup, choice policy.Choice, link *policy.Link) {
	layout, run, again := g.layout, r.nextRun(g, choice.Shards), false
	// A link that has long seemed dark, or seems so at this moment, may have been lit all along.
	if !g.parityOnly && !r.backlogOf(g).policy.Repeating() && len(r.outlook.Known.Since(r.now())) == 0 {
		if lost := g.data.takeLost(r.outlook.Known, r.timing.edge+r.timing.round, g.Lacks, choice.Shards); lost.Count > 0 {
			run, again = lost, true
		}
	}
	r.read(g, func(source group.Source) (func(), error) {
		shards, err := source.Shards(layout, run)
		return func() {
			f := g.Sent(choice, link, run.Count, r.now())
			if g.taken, g.aged = true, !g.Fresh; !again {
				g.next = run.First + run.Count
			}
			if run.First < layout.Shards && !g.Fresh {
				g.data = append(g.data, dataRun{run.First, f})
			}
			g.pacing.count(float64(run.Count) / max(link.Whole(&g.Group), 1))
			r.enqueue(&pace.Job{Stripe: &stripes.Stripe{Lane: frame.Group, Size: len(shards) / run.Count, Data: shards, Group: layout.Name, First: run.First}}, g, choice, f)
		}, err
	})
}

// enqueue hands the pacer a run of a group, or of the sheaf if that is nil.
func (r *repairLane) enqueue(st *pace.Job, g *sentGroup, choice policy.Choice, f *policy.Flight) {
	st.Sent = func(left policy.Span, shards int) {
		f.Span, f.Shards = left, shards
		r.countRun(g, choice, -1)
		r.feed(r.now())
	}
	r.countRun(g, choice, +1)
	r.share(g, choice.Reason, st.Shards())
	r.shareWithSheaf(g, choice.Reason, st.Shards())
	r.alone.count(g, st.Shards())
	if !r.busy() && r.doubtedSince == pending { // or else the group's progress would vouch for the address in doubt
		r.widenAim(st)
	}
	if r.paced.Enqueue(st); !r.belief.lit && !r.long() {
		r.restTill = r.now() + r.timing.flood*time.Duration(st.Shards())/darkShards
	}
}
