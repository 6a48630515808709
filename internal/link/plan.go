package link

import (
	"bytes"
	"slices"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/spans"
	"meridian.example/meridian/internal/link/policy"
)

const (
	// Live entries are copied while their stripes take under copiedShare of a link, or beside a backlog, while their load is under
	// cheapLoad. The reference load is 1%, and its copies then add a minute to a catch-up (journal/one-carrier.md).
	copiedShare, cheapLoad = 0.45, 0.03
	// Each stream's part of a batch adds about marginShards to that load.
	marginShards = 4
	// A steady link whose load is under thirdCopyLoad sends them a third time, thirdCopyAfter the
	// second. The first two leave within 20 s, so one short outage could take both.
	thirdCopyLoad, thirdCopyAfter = 0.08, 40 * time.Second
	// Otherwise they are copied in batches, which take fewer bytes. An entry waits for 1/batchesPerDelay of a light time at most.
	batchesPerDelay = 6
	// On a starved link the batches are starvedBatches times as long, since small groups need most of their margin there.
	starvedBatches = 3
	// A group of up to 1/urgentSizes of a link's largest is urgent. It is cheap, and most likely has lost live entries.
	urgentSizes = 8
	// Live entries go in groups of up to freshBlocks. The link may be far slower than is known, and a larger one would hold them up.
	freshBlocks = 8
)

// plan cuts into groups all that the far end may lack, but for the entries whose stripes are counted on.
func (r *repairLane) plan(now time.Duration) {
	b, dark := &r.backlog, r.outlook.Dark
	joining := b.replan(r.labels, r.belief.outage())
	if far := r.far(); far != nil && far.recovering && !r.labelled {
		b.groups = nil
		return // the far end would refuse unlabelled payloads, which would cost a round trip
	}
	freshSince := r.freshSince(now)
	r.timeline.note(r.held, now, freshSince)
	wanted, fresh := make([]spans.Set, len(r.in)), make([]spans.Set, len(r.in))
	for stream := range entry.Outpost(len(r.in)) {
		if r.maySend(stream) {
			wanted[stream] = r.wantedOf(stream, now)
		}
		fresh[stream] = r.live.carriedAfter(stream, r.timeline.newestAt(stream, freshSince))
	}
	// Fresh groups that are repeated without end lose nothing by joining, and each round has made some.
	joiningFresh := now >= r.nextJoin && r.long() && r.repeats().For == pending
	if joiningFresh {
		r.nextJoin = now + r.delay()
	}
	b.drop(func(g *sentGroup) bool { return !r.sendable(g) })
	loose := b.loosen(func(g *sentGroup) bool {
		// The oldest entries keep their cell, which would otherwise change with every entry that their stream gains.
		oldest := g.cell.Partial() && g.layout != nil && g.cell.Entries().First <= r.farHolds(g.cell.Stream).Prefix()+1
		return oldest || g.partlyKept() || r.mayHaveBegun(g) && (g.Fresh && !joiningFresh || !g.Fresh && !joining && (g.aged || !r.belief.outage()))
	})
	if r.long() && (!r.live.starved || r.live.overloaded) {
		b.cutEntries(wanted, fresh, min(freshBlocks, b.grid.Most), loose)
	}
	b.cutEntries(wanted, wanted, b.grid.Most, loose)
	r.forgetLaps(now)
	for _, g := range b.groups {
		live := fresh[g.cell.Stream].CountIn(g.cell.Entries())
		g.Fresh = 2*live > g.cell.Size() || g.Fresh && live > 0
		g.Urgent = g.Fresh || !r.live.overloaded && (g.cell.Blocks() <= b.grid.Most/urgentSizes || g.Lacks <= minRun)
		if joining && b.bulk < r.wholeWeave() && g.layout == nil && !g.Urgent && replaces(g.cell, loose) {
			g.Joined = 1
		}
	}
	if len(b.groups) == 0 {
		b.grid.Oversize, b.swamped = nil, false
	}
	b.count(1-r.loss().Rate, dark)
	r.markPlain(wanted)
	r.sortGroups()
	r.backlog.policy.Look()
	r.live.makeWayFor(b)
}

// mayHaveBegun reports whether the far end may have any of a group. A silent link may be lit.
func (r *repairLane) mayHaveBegun(g *sentGroup) bool {
	return g.begun(r.outlook.Dark) || r.outlook.Silent && g.begun(nil)
}

// freshSince is when the oldest entries that count as live were made. What has waited through a blackout is backlog.
func (r *repairLane) freshSince(now time.Duration) time.Duration {
	since := now - 2*r.roundTrip()
	for _, dark := range r.outlook.Dark.Since(since) {
		if dark.Length() > r.roundTrip() {
			since = min(dark.End-r.timing.round, now-r.delay()-r.delay()/batchesPerDelay)
		}
	}
	return min(since, now-r.timing.flood)
}

// wantedOf is the entries of a stream that should be in groups.
func (r *repairLane) wantedOf(stream entry.Outpost, now time.Duration) spans.Set {
	lacking := r.due(stream).Minus(r.farHolds(stream))
	if len(lacking) == 0 {
		return nil
	}
	unsent := lacking.Minus(r.live.inFlight(stream))
	batched := func(longest, shortest time.Duration) spans.Set {
		end := r.timeline.batch(stream, now-longest, now-shortest)
		return unsent.Minus(r.source.flooded[stream].After(end))
	}
	switch wait := r.delay() / batchesPerDelay; {
	case r.live.overloaded:
		return batched(r.timing.round, 0)
	case r.live.starved:
		return batched(starvedBatches*wait, 0)
	case !r.affordsCopies() && r.long() && r.state == silent:
		return batched(wait, 0)
	case !r.affordsCopies():
		return unsent
	case r.long() && (r.state != steady || r.busy() && !r.lastReason.Pressing()):
		return batched(wait, wait/2).With(lacking.UpTo(r.timeline.ripe[stream])...)
	case r.busy():
		return unsent
	default: // a lost stripe then costs seconds instead of a round trip
		return unsent.With(lacking.After(r.timeline.newestAt(stream, now-max(wait, r.timing.flood)))...)
	}
}

func (r *repairLane) affordsCopies() bool {
	margins := r.airtime(marginShards*(len(r.in)-1)*batchesPerDelay).Seconds() / max(r.delay(), longDelay).Seconds() / (1 - r.loss().Rate)
	return r.live.load+margins < cheapLoad || r.live.share < copiedShare && !r.busy()
}

// repeats spreads copies of live entries over a round trip while the link is in doubt.
func (r *repairLane) repeats() policy.Repeats {
	switch doubt := r.state != steady || r.promiseAtRisk(); {
	case !r.affordsCopies() || r.outlook.Rhythmic:
	case doubt && r.busy() && r.sheaf == nil && r.airtime(r.backlog.unsent) < r.delay(): // the catch-up would have to wait for any that is lost
		return policy.Repeats{First: r.delay() / 4, Most: max(r.delay()/4, r.airtime(int(float64(min(r.backlog.bulk, r.wholeWeave()))/(1-r.loss().Clamp().Rate)))/2), For: pending}
	case r.flapping() && r.busy():
		return policy.Repeats{First: r.delay() / 4, Most: r.delay(), For: r.delay() / 2}
	case doubt && r.busy():
		return policy.Repeats{First: r.delay() / 4, Most: r.delay(), For: r.delay() / 4}
	case doubt:
		return policy.Repeats{First: thirdCopyAfter, Most: max(r.delay()/batchesPerDelay, r.timing.flood), For: pending}
	case !r.busy() && r.live.load < thirdCopyLoad && r.delay() > 3*thirdCopyAfter:
		return policy.Repeats{First: thirdCopyAfter, Most: thirdCopyAfter, For: thirdCopyAfter}
	}
	return policy.Repeats{}
}

// forgetLaps drops the flights of a long silence that no report could still show as on their way.
func (r *repairLane) forgetLaps(now time.Duration) {
	if tooOld := now - 2*max(r.delay(), farthest) - r.timing.slack; r.state == silent && r.entered < tooOld {
		for _, g := range r.groups() {
			g.Flights = slices.DeleteFunc(g.Flights, func(f *policy.Flight) bool { return f.Start >= r.entered && f.End < tooOld })
		}
	}
}

func (r *repairLane) sendable(g *sentGroup) bool {
	held := r.held[g.cell.Stream]
	if g.cell.Parcels {
		held = r.sendableParcels(g.cell.Route())
	}
	return bytes.Equal(r.labels, r.backlogOf(g).labels) && r.maySend(g.cell.Stream) &&
		held.Covers(g.cell.Entries()) && !r.beyond(g.cell.Track).Covers(g.cell.Entries())
}

// prompt reports whether the link repairs gaps at once, and not at the next round. That pays where a repair takes only
// seconds, and on a ring, where every relay's wait adds up.
// A recovering outpost doesn't hurry, so that the report with its ballot goes ahead of the entries from its backup.
func (r *repairLane) prompt() bool {
	return r.belief.lit && (!r.long() || r.oneWay() && !r.busy()) && !r.incarnations.Recovering
}

// promiseAtRisk reports whether the far end may lack entries that this outpost's promise counts.
// The promise is useless without them, and the link will be dark before a report could ask for
// them again.
func (r *repairLane) promiseAtRisk() bool {
	promise := r.announcer.watermarks[StreamWatermark{Stream: r.Home, Promise: true}.slot()]
	return promise != nil && r.farHolds(r.Home).Prefix() < promise.Watermark.Count
}

// due is the part of a stream that this link is responsible for delivering. It leaves out entries
// that have only just been committed, except on a short link. It also leaves out those that a quicker path should deliver,
// until a report shows that they did not arrive.
func (r *repairLane) due(stream entry.Outpost) spans.Set {
	held, far := r.aged[stream].Within(r.held[stream]), r.far()
	if far != nil && r.prompt() && r.routes.role(r.index, stream) == quickest {
		return held.With(r.missedByLive(stream)...)
	}
	if far == nil || !r.belief.lit || stream == r.link.To || r.routes.role(r.index, stream) == quickest {
		return held
	}
	// A recovering outpost's stream flows towards it, so the quickest paths away from it don't
	// apply.
	if home := r.announcer.reports[stream]; home != nil && home.recovering {
		return held // it flows towards its home now, so the quickest paths from there say nothing
	}
	if r.net().Outposts[stream].Edition == network.Retired { // no path leads from there, and its stream has ended
		return held
	}
	shown := far.made - far.lag - r.routes.cost[stream][r.link.To]%darkCost - r.timing.slack
	if r.routes.timed != nil {
		shown = r.routes.timed[r.index].reported[stream]
	}
	length, known := r.announcer.lengthAt(stream, shown)
	if !known {
		return held
	}
	return held.UpTo(length)
}

// missedByLive is the part of a stream that the live lane is not carrying and will not carry: what
// it lost, and what reached this outpost in groups.
func (r *repairLane) missedByLive(stream entry.Outpost) spans.Set {
	held := r.held[stream]
	if stream == r.Home {
		held = held.UpTo(r.source.floodedUpTo)
	}
	return held.Minus(r.live.inFlight(stream))
}
