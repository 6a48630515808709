package replica

import (
	"iter"
	"slices"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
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

// Estimate says when an entry that this outpost knows of should be final at another, or here.
func (r *Replica) Estimate(row ledger.Row, at entry.Outpost) Estimate {
	return estimate(r.links.Status().Network, r.home, r.outposts(), row, at)
}

// outlook is what one outpost knows of the network, from statuses of different ages.
type outlook struct {
	net      *network.Network
	home     entry.Outpost
	now      entry.Time
	statuses []OutpostStatus
}

// estimate finds when the last thing that the entry needs will reach at: the
// entry itself, a watermark past its stamp from every other outpost, and all
// the entries that sort before it.
func estimate(net *network.Network, home entry.Outpost, statuses []OutpostStatus, row ledger.Row, at entry.Outpost) Estimate {
	var e Estimate
	o := outlook{net, home, statuses[home].Clock, statuses}
	// All streams queue for the way in. Each also queues for the way out of its home.
	var queued float64
	queueMoves := entry.Time(0)
	for s := range entry.Outpost(len(statuses)) {
		if o.watermark(s, at) >= row.Stamp {
			continue
		}
		sent := o.passes(s, row)
		if s != at {
			lacking, moves := o.lacking(s, at, row.Stamp), o.queueMoves(s, at, sent)
			sent = o.nextLit(o.nextLit(sent, s), at) // a third outpost can keep it meanwhile
			e.At = max(e.At, moves.Add(o.airtime(lacking, func(l network.Link) bool { return l.From == s })))
			if queued += lacking; queueMoves == 0 || moves < queueMoves {
				queueMoves = moves
			}
		}
		e.At = max(e.At, sent.Add(net.LightTime(s, at)+handling))
		if o.overdue(s) {
			e.Silent = append(e.Silent, s)
		}
	}
	if queued > 0 {
		e.At = max(e.At, queueMoves.Add(o.airtime(queued, func(l network.Link) bool { return l.To == at })))
	}
	if e.At != 0 && o.overdue(at) && !slices.Contains(e.Silent, at) {
		e.Silent = append(e.Silent, at)
	}
	// What is overdue, or only waits for the next step, can't be final here before now.
	if e.At == 0 || len(e.Silent) > 0 || at == home {
		e.At = max(e.At, o.now)
	}
	return e
}

// watermark is stream s's usable watermark at an outpost, or 0 if that is not known.
func (o *outlook) watermark(s, at entry.Outpost) entry.Stamp {
	if watermarks := o.statuses[at].Watermarks; len(watermarks) > 0 {
		return watermarks[s]
	}
	return 0
}

// passes is when s first has a watermark past the entry.
func (o *outlook) passes(s entry.Outpost, row ledger.Row) entry.Time {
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
		made, due := p.PromiseAt, o.nextLit(p.PromiseAt, o.home).Add(o.net.LightTime(s, o.home)+promiseLateAfter)
		if o.now > due && o.watermark(s, o.home) < entry.Stamp(p.Until) {
			made = max(made, p.Start) // it didn't get out before the dark
		}
		when = min(when, made)
	}
	return when
}

// lacking is how many entries of s up to stamp an outpost lacked when it was
// last heard from. It takes them to be evenly spread over their stamps.
func (o *outlook) lacking(s, at entry.Outpost, stamp entry.Stamp) float64 {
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
func (o *outlook) queueMoves(s, at entry.Outpost, by entry.Time) entry.Time {
	when := o.statuses[at].Clock
	for p := range o.blackouts(s, at) {
		if p.Start <= by {
			when = max(when, p.End.Add(o.net.LightTime(s, at)))
		}
	}
	return when
}

// airtime is how long entries take on the fastest of some links.
func (o *outlook) airtime(entries float64, among func(network.Link) bool) time.Duration {
	rate := int64(1)
	for _, l := range o.net.Links {
		if among(l) {
			rate = max(rate, l.Rate)
		}
	}
	return time.Duration(entries * backlogBits / float64(rate) * float64(time.Second))
}

// overdue reports whether an outpost's silence is longer than its distance and the plans explain.
func (o *outlook) overdue(s entry.Outpost) bool {
	expected := o.lastHeard(s).Add(overdueAfter)
	if lit := o.nextLit(expected, s, o.home); lit > expected {
		expected = lit.Add(overdueAfter)
	}
	return s != o.home && o.now.Sub(expected) > o.net.LightTime(s, o.home)
}

func (o *outlook) lastHeard(s entry.Outpost) entry.Time {
	return max(o.statuses[s].Clock, entry.TimeOf(o.net.Genesis))
}

// nextLit gives the first time from t when none of the outposts is in a planned blackout.
func (o *outlook) nextLit(t entry.Time, outposts ...entry.Outpost) entry.Time {
	for p := range o.blackouts(outposts...) {
		if p.Start <= t && t < p.End {
			return o.nextLit(p.End, outposts...)
		}
	}
	return t
}

// blackouts yields the outposts' plans, except those that a status contradicts.
func (o *outlook) blackouts(outposts ...entry.Outpost) iter.Seq[ledger.Plan] {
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

// litDespite reports whether a fresh status shows that s's blackout never began, or ended early.
func (o *outlook) litDespite(s entry.Outpost, p ledger.Plan) bool {
	for peer := range entry.Outpost(len(o.statuses)) {
		crossed := peer != o.home && (peer == s || o.home == s)
		if heard := o.lastHeard(peer); crossed && heard > p.Start.Add(overdueAfter) && o.now.Sub(heard) < o.net.LightTime(peer, o.home)+overdueAfter {
			return true
		}
	}
	return false
}
