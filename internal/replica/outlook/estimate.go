package outlook

import (
	"iter"
	"slices"
	"sort"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/status"
)

// In mission time.
const (
	// handling allows for ticks, jitter and relays beyond the light time.
	handling = 5 * time.Second
	// overdueAfter is how late an outpost's status must be for it to count as silent.
	overdueAfter = 5 * time.Minute
	// promiseLateAfter is how late a promise must be to count as lost.
	promiseLateAfter = 30 * time.Second
)

// backlogBits is about what an entry of a backlog takes on a link, repair included.
const backlogBits = 5.5 * 8

// Estimate says when an entry should be final at some outpost.
type Estimate struct {
	// At is what the light times, leads, plans and backlogs give. It is 0 if that is not known: when the time has
	// passed, or when something that the entry needs is late and no plan says for how long.
	At entry.Time
	// Final means that another outpost has announced it as final there. At is then 0.
	Final bool
	// Spendable is when a payee there should be able to spend it: At, or sooner if a backlog holds that up. It is 0 likewise.
	Spendable entry.Time
	// Cleared means that the outpost has announced that an advice covers it. Spendable is then 0.
	Cleared bool
	// Silent lists outposts that are needed but overdue with no plan to explain it.
	Silent []entry.Outpost
}

// Estimate says when an entry that this outpost knows of should be final at another, or here.
func (o *Outlook) Estimate(row ledger.Row, at entry.Outpost) Estimate {
	e := o.estimate(row, at)
	if o.roster != nil && o.roster.Left.Has(o.home) && row.Stamp > o.roster.First(entry.Last, o.home).Stamp {
		return Estimate{Final: e.Final} // this outpost's history ends before the entry, and so does its news
	}
	if o.own != nil && o.own.Credit.OnArrival(at) {
		return o.onArrival(e, row, at)
	}
	return e
}

// estimate finds when the last thing that the entry needs will reach at: the
// entry itself, a watermark past its stamp from every other outpost, and all
// the entries that sort before it.
func (o *Outlook) estimate(row ledger.Row, at entry.Outpost) Estimate {
	there := &o.statuses[at]
	if at != o.home && there.HasMadeFinal(&row) {
		return Estimate{Final: true}
	}
	var silent []entry.Outpost
	stopped := slices.ContainsFunc(there.Alarms, status.HoldsUpFinality)
	late := stopped
	// due is when the last watermark should arrive, and drained is when the last backlog should.
	var due, drained entry.Time
	// All streams queue for the way in. Each also queues for the way out of its home.
	var queued float64
	queueMoves := entry.Time(0)
	for s := range entry.Outpost(len(o.statuses)) {
		if o.watermark(s, at) >= row.Stamp {
			continue
		}
		sent := o.passes(s, row)
		way := o.delivery(s, at, sent, row.Stamp)
		due = max(due, way.Arrival.Add(handling))
		if s != at {
			lacking, moves := o.lacking(s, at, row.Stamp), o.queueMoves(s, at, sent)
			if way.Wait > 0 { // the queue stands still in a gap, and then has only that contact's rate
				moves = max(moves, way.Arrival)
				drained = max(drained, moves.Add(Airtime(lacking, way.Rate)))
			}
			drained = max(drained, moves.Add(o.airtime(lacking, func(l network.Link) bool { return l.From == s })))
			if queued += lacking; queueMoves == 0 || moves < queueMoves {
				queueMoves = moves
			}
		}
		if o.overdue(s) {
			silent = append(silent, s)
		}
		// Here, a stream that is heard and behind is a backlog on the move. From afar, that looks like a dark link.
		late = late || o.delayed(s) || o.behind(s, s) || at != o.home && o.behind(s, at)
	}
	if queued > 0 {
		drained = max(drained, queueMoves.Add(o.airtime(queued, func(l network.Link) bool { return l.To == at })))
	}
	if o.overdue(at) && !slices.Contains(silent, at) {
		silent = append(silent, at)
	}
	if due == 0 && at == o.home { // it waits only for the next step
		due = o.Now.Add(handling)
	}
	e := Estimate{Silent: silent, Cleared: there.Cleared >= row.Stamp}
	if stopped || len(silent) > 0 {
		return e
	}
	if !late && (due > o.Now || drained > o.Now.Add(handling)) {
		e.At = max(due, drained)
	}
	if e.Cleared {
		return e
	}
	if e.Spendable = e.At; late || drained > due.Add(adviceWait) {
		if cleared := o.cleared(row, at); cleared != 0 && (e.At == 0 || cleared < e.At) {
			e.Spendable = cleared
		}
	}
	return e
}

// behind reports whether an outpost's last status had an older watermark of s than distance and plans explain.
func (o *Outlook) behind(s, at entry.Outpost) bool {
	then := o.withBlackouts()
	then.Now = o.statuses[at].Clock
	sent := max(entry.Time(o.watermark(s, at)), entry.TimeOf(o.net.Genesis))
	for _, dark := range []entry.Outpost{s, at} {
		for _, p := range o.statuses[dark].Plans {
			if p.End <= then.Now || p.Start <= then.Now && !o.litDespite(dark, p) {
				sent = max(sent, p.End)
			}
		}
	}
	return then.Silence(s, at, sent).Missed > overdueAfter
}

// delivery is how a watermark past stamp, which s has from the time sent, comes to an outpost.
func (o *Outlook) delivery(s, at entry.Outpost, sent entry.Time, stamp entry.Stamp) contacts.Route {
	way := o.route(s, at, sent)
	if s == at || o.Plan == nil {
		return way
	}
	// What is long overdue has missed its contact, and comes with the next.
	if heard := o.statuses[at].Clock; o.statuses[at].Heard && heard > way.Arrival.Add(overdueAfter) {
		if next := o.route(s, at, heard.Add(-way.Delay)); next.Wait > 0 {
			return next
		}
	}
	if s != o.home && o.watermark(s, o.home) >= stamp { // it has come this far, whatever the plan said
		if relayed := o.route(o.home, at, o.Now); relayed.Arrival < way.Arrival {
			return relayed
		}
	}
	return way
}

// route is the way for something that is ready at t, through contacts and round planned conjunctions.
func (o *Outlook) route(from, to entry.Outpost, t entry.Time) contacts.Route {
	if from == to {
		return contacts.Route{Arrival: t}
	}
	f := o.withBlackouts()
	f.Blackouts = slices.DeleteFunc(f.Blackouts, func(b contacts.Blackout) bool { return b.Of == from || b.Of == to })
	for {
		t = o.nextLit(o.nextLit(t, from), to) // a third outpost can keep it meanwhile
		way := f.Route(from, to, t)
		if way.Wait == 0 {
			return way
		}
		if from == o.home && o.heardInGap(to) || to == o.home && o.heardInGap(from) {
			return o.unplanned(from, to, t)
		}
		if t = t.Add(way.Wait); o.nextLit(t, from, to) == t {
			return way
		}
	}
}

// withBlackouts is the forecast with every outpost's planned conjunctions, since any of them may be a relay.
func (o *Outlook) withBlackouts() contacts.Forecast {
	f := o.Forecast
	for s := range entry.Outpost(len(o.statuses)) {
		for p := range o.blackouts(s) {
			f.Blackouts = append(f.Blackouts, contacts.Blackout{Of: s, Start: p.Start, End: p.End})
		}
	}
	return f
}

// watermark is stream s's usable watermark at an outpost, or 0 if that is not known.
func (o *Outlook) watermark(s, at entry.Outpost) (least entry.Stamp) {
	if o.least != nil {
		least = o.least[s]
	}
	if watermarks := o.statuses[at].Watermarks; len(watermarks) > 0 {
		return max(least, watermarks[s])
	}
	return least
}

// passes is when s first has a watermark past the entry.
func (o *Outlook) passes(s entry.Outpost, row ledger.Row) entry.Time {
	if s == row.Outpost {
		return row.AcceptedAt
	}
	lead := o.net.Outposts[s].Lead
	if o.statuses[s].Heard {
		lead = o.statuses[s].Lead
	}
	when := entry.Time(row.Stamp).Add(-lead)
	for _, p := range o.statuses[s].Plans {
		if entry.Time(row.Stamp) > p.Until {
			continue
		}
		made := p.PromiseAt
		if o.lost(s, made, entry.Stamp(p.Until)) {
			made = max(made, p.Start) // it didn't get out before the dark
		}
		when = min(when, made)
	}
	return o.favorPasses(s, row.Stamp, when)
}

// favorPasses is when the contact plan's favor has s promise past a stamp, or latest if that is no sooner.
func (o *Outlook) favorPasses(s entry.Outpost, stamp entry.Stamp, latest entry.Time) entry.Time {
	favor, ok := o.Plan.Favor()
	since := o.lastHeard(s)
	switch {
	case !ok || latest <= since:
		return latest
	case o.watermark(s, s) >= stamp:
		return since
	}
	// The promise is for the first gap whose drain ends after the stamp.
	second := func(i int) entry.Time { return since.Add(time.Duration(i) * time.Second) }
	for _, drain := range []time.Duration{favor.Drain, 0} {
		made := second(sort.Search(int(latest.Sub(since)/time.Second), func(i int) bool {
			return o.Route(s, favor.Outpost, second(i).Add(favor.Notice)).Arrival >= entry.Time(stamp).Add(-drain)
		}))
		if entry.Stamp(o.Duty(s, made).Until) >= stamp && !o.lost(s, made, stamp) {
			return min(made, latest)
		}
	}
	return latest
}

// lost reports whether a promise of s should have come here by now, and has not.
func (o *Outlook) lost(s entry.Outpost, made entry.Time, until entry.Stamp) bool {
	due := o.withBlackouts().Route(s, o.home, made).Arrival
	return o.Now.Add(-promiseLateAfter) > due && o.watermark(s, o.home) < until
}

// lacking is how many entries of s up to stamp an outpost lacked when it was
// last heard from. It takes them to be evenly spread over their stamps.
func (o *Outlook) lacking(s, at entry.Outpost, stamp entry.Stamp) float64 {
	if len(o.statuses[s].Held) == 0 || len(o.statuses[at].Held) == 0 || o.statuses[s].Held[s] <= o.statuses[at].Held[s] {
		return 0
	}
	all, from, to := float64(o.statuses[s].Held[s]-o.statuses[at].Held[s]), o.watermark(s, at), o.watermark(s, s)
	if stamp >= to {
		return all
	}
	return all * float64(stamp-from) / float64(to-from)
}

// queueMoves is when at starts to get what it lacks of s: when it was last heard
// from, or after the last planned blackout that began by the time given.
func (o *Outlook) queueMoves(s, at entry.Outpost, by entry.Time) entry.Time {
	when := o.statuses[at].Clock
	for p := range o.blackouts(s, at) {
		if p.Start <= by {
			when = max(when, o.Route(s, at, p.End).Arrival)
		}
	}
	return when
}

// airtime is how long entries take on the fastest of some links.
func (o *Outlook) airtime(entries float64, among func(network.Link) bool) time.Duration {
	rate := int64(1)
	for _, l := range o.Links {
		if among(l) {
			rate = max(rate, l.Rate)
		}
	}
	return Airtime(entries, rate)
}

// Airtime is how long a backlog takes at a rate, up to a year.
func Airtime(entries float64, rate int64) time.Duration {
	const year = 365 * 24 * time.Hour
	return time.Duration(min(entries*backlogBits/float64(max(rate, 1)), year.Seconds()) * float64(time.Second))
}

// overdue reports whether an outpost's silence is longer than its distance and the plans explain.
func (o *Outlook) overdue(s entry.Outpost) bool {
	return s != o.home && o.news(s).State == api.NewsDark
}

// delayed reports whether an outpost's news comes later than its distance and the plans explain, if at all.
func (o *Outlook) delayed(s entry.Outpost) bool {
	return s != o.home && slices.Contains([]string{api.NewsDark, api.NewsLate}, o.news(s).State)
}

// lastHeard is when the newest news of s left it. With none, it is when news was first owed.
func (o *Outlook) lastHeard(s entry.Outpost) entry.Time {
	if !o.statuses[s].Heard {
		return max(o.memberSince(s), o.memberSince(o.home), o.recalled(s))
	}
	return max(o.statuses[s].Clock, o.memberSince(s))
}

// recalled stands in for lastHeard at a replica that has just started, since statuses are kept only in memory. It takes
// the news of s to be as old now as it was at the ledger's last step. A promise or an empty ledger shows no age, so
// news is then owed from the start.
func (o *Outlook) recalled(s entry.Outpost) entry.Time {
	if o.own == nil || int(s) >= len(o.own.Usable) || o.own.Usable[s] <= entry.OpeningsEnd(entry.TimeOf(o.net.Genesis)) {
		return o.statuses[s].AwaitedSince
	}
	age := o.own.Reading.Sub(entry.Time(o.own.Usable[s])) + o.net.Outposts[s].Lead
	return min(o.Now.Add(-age), o.statuses[s].AwaitedSince)
}

// nextLit gives the first time from t when none of the outposts is in a planned blackout.
func (o *Outlook) nextLit(t entry.Time, outposts ...entry.Outpost) entry.Time {
	for p := range o.blackouts(outposts...) {
		if p.Start <= t && t < p.End {
			return o.nextLit(p.End, outposts...)
		}
	}
	return t
}

// blackouts yields the outposts' plans, except those that a status contradicts.
func (o *Outlook) blackouts(outposts ...entry.Outpost) iter.Seq[ledger.Plan] {
	return func(yield func(ledger.Plan) bool) {
		for _, s := range outposts {
			for _, p := range o.statuses[s].Plans {
				if !o.litDespite(s, p) && !yield(p) {
					return
				}
			}
		}
	}
}

// litDespite reports whether a fresh status shows that s's blackout never began, or ended early. Once it
// is over, one from about its end or later shows neither, and the plan still explains the silence of farther outposts.
func (o *Outlook) litDespite(s entry.Outpost, p ledger.Plan) bool {
	for peer := range entry.Outpost(len(o.statuses)) {
		crossed := peer != o.home && (peer == s || o.home == s)
		sent := o.lastHeard(peer)
		during := sent > p.Start.Add(overdueAfter) && (o.Now < p.End || sent < p.End.Add(-overdueAfter))
		if crossed && during && o.fresh(peer) {
			return true
		}
	}
	return false
}
