package link

import (
	"slices"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/spans"
	"meridian.example/meridian/internal/link/group"
)

// refreshHeld records which entries are committed, removes them from the inbox, and makes a new
// report. Doing this at every commit would cost too much, because a catch-up leaves tens of
// thousands of pieces behind a gap.
func (l *Links) refreshHeld(h *Holdings, now time.Duration) {
	l.labels, l.labelled, l.withheld = h.Incarnations.appendLabels(nil, len(l.in)), h.Incarnations.labelled(), h.Withheld
	l.sheavesRead = h.Sheaves
	l.streams, l.held = h.Streams, heldIn(h.Streams, len(l.in))
	l.usable = slices.DeleteFunc(slices.Clone(h.Watermarks), func(m StreamWatermark) bool { return m.Stream == l.Home })
	parcels := l.refreshParcels(h, now)
	view := &keeperView{inventory: inventory{l.held, l.stock.held}, streams: l.streams, labels: l.labels, leading: l.leading, closings: h.Incarnations.Closings, reports: slices.Clone(l.announcer.reports)}
	l.inbox.sweep(view.inventory, now-l.timing.commitTimeout)
	l.announcer.hearReport(l.report(h, parcels, now), now)
	l.keeper.view.Store(view)
}

// inventory is what an outpost holds of every track.
type inventory struct {
	entries []spans.Set // by stream
	parcels routeSets
}

func (v inventory) of(t group.Track) spans.Set {
	if t.Parcels {
		return v.parcels.of(t.Route())
	}
	return v.entries[t.Stream]
}

// heldIn is the entries of each stream that are held, behind a gap too.
func heldIn(streams Streams, outposts int) []spans.Set {
	held := make([]spans.Set, outposts)
	for s := range held {
		stream := entry.Outpost(s)
		held[s] = spans.Set(streams.Ahead(stream)).With(entry.Range{First: 1, Last: streams.Count(stream)})
	}
	return held
}

// findOpenings records each stream's opening balances. Every outpost has them from genesis, so
// they need not be sent. If a stream can't be read, its openings are sent like other entries.
func (l *Links) findOpenings(streams Streams) {
	l.openings = make([]spans.Set, len(l.in))
	for s := range l.openings {
		count, err := streams.CountAt(entry.Outpost(s), entry.OpeningsEnd(entry.TimeOf(l.Network.Genesis)))
		if err != nil {
			l.damaged(err)
			continue
		}
		l.openings[s] = spans.Of(entry.Range{First: 1, Last: count})
	}
}

// tick does the control loop's periodic work: it updates reports and routes and, on the leader,
// feeds both lanes of every link.
func (l *Links) tick() {
	if l.stopped.Load() {
		return
	}
	l.control.After(l.Network.Wall(l.untilNextTick()), l.tick)
	h, now := l.Ledger.Holdings(), l.now()
	if h == nil {
		return
	}
	if l.followNetwork(h); l.openings == nil {
		l.findOpenings(h.Streams)
	}
	l.committed.observe(h.Cursor, now)
	l.followIncarnations(h)
	l.followContacts(h, now)
	l.followAdvices(h)
	l.forgetVerdicts(h.Contacts)
	l.schedule = newSchedule(h.Contacts, l.verdicts.misplanned, l.Clock(), now)
	takingOver := l.leading && !l.source.started
	if takingOver {
		l.resume(h, now)
	}
	if takingOver || now >= l.nextReport {
		l.nextReport = now + l.timing.report - l.timing.tick/2
		l.refreshHeld(h, now)
		l.forward(now)
	}
	l.keeper.nudge()
	l.learn(now)
	l.noteInboundGaps(now)
	changed := false
	for _, s := range l.out {
		changed = s.observe(now) || changed
	}
	// A new process may lead within seconds, so it doesn't wait a round to show what it has heard.
	round, young := now >= l.nextRound, now < l.started+l.timing.round
	if round {
		l.nextRound = now + l.timing.round
		l.aged, l.aging = l.aging, l.held
		l.inbox.repeatWatermarks()
		l.wake()
	}
	l.judgePlan(now)
	if round || changed || young {
		l.routes = l.newRoutes(now)
		l.publishStatus(now)
	}
	for _, s := range l.out {
		s.takeAim(now)
		s.call(now)
	}
	if !l.leading {
		return
	}
	for _, m := range h.Watermarks {
		l.announcer.hearWatermark(m)
	}
	l.sendNotices(now)
	l.floodOwnEntries(h, now)
	l.floodOwnParcels(h, takingOver, now)
	for _, s := range l.out {
		s.sendBeacon(now)
		s.live.flushLive(now)
		s.repair.planDue = s.repair.planDue || round || changed
		s.repair.feed(now)
	}
	if round {
		l.publishCursor()
	}
}
