package contacts

import (
	"math"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

// Forecast says what to expect of the links, from a plan and from what is known of them now.
type Forecast struct {
	Plan *Plan
	// Links have their present delays and rates. These apply where the plan is silent, and to the
	// contacts that are under way at Now.
	Links []network.Link
	Now   entry.Time
	// Blackouts override the plan.
	Blackouts []Blackout
}

// Blackout is a period in which all of an outpost's links are expected to be dark.
type Blackout struct {
	Of         entry.Outpost
	Start, End entry.Time
}

// Route is the quickest way for a datagram from one outpost to another.
type Route struct {
	Arrival entry.Time // Forever if there is no way
	// Delay is the time on links, and Wait the time spent waiting for contacts.
	Delay, Wait time.Duration
	Rate        int64 // of its slowest contact
	// lasts is the least time for which any of its contacts goes on after the datagram has left.
	lasts time.Duration
	// closes is the first time at which a datagram would be ready too late for one of its contacts.
	closes entry.Time
}

// Route finds the quickest way for a datagram that is ready at t. It may wait at relays.
func (f Forecast) Route(from, to entry.Outpost, t entry.Time) Route {
	var best routes
	f.search(&best, from, to, t)
	return best[to]
}

// nowhere is an outpost that no link reaches, so a search for it finds the way to all the others.
const nowhere = entry.MaxOutposts

// routes has a route to each outpost.
type routes [nowhere + 1]Route

// search fills in the best routes, nearest first, until it has the one to an outpost.
func (f Forecast) search(best *routes, from, to entry.Outpost, t entry.Time) {
	var done [len(best)]bool
	for o := range best {
		best[o].Arrival = Forever
	}
	best[from] = Route{Arrival: t, Rate: math.MaxInt64, lasts: math.MaxInt64, closes: Forever}
	for at := from; at != to && best[at].Arrival != Forever; {
		done[at] = true
		for i := range f.Links {
			if l := &f.Links[i]; l.From == at && !done[l.To] {
				best[l.To] = f.extend(best[at], l, best[l.To])
			}
		}
		at = to
		for o := range entry.Outpost(len(best)) {
			if !done[o] && best[o].Arrival < best[at].Arrival {
				at = o
			}
		}
	}
}

// extend continues a route over a link, if that arrives sooner than best does.
func (f Forecast) extend(r Route, link *network.Link, best Route) Route {
	// A later contact with a shorter delay can overtake an earlier one.
	for t := r.Arrival; t < best.Arrival; {
		c := f.window(link, t)
		if c.Start <= f.Now && f.Now < c.End {
			c.Delay, c.Rate = link.Delay, link.Rate
		}
		if leaves := max(t, c.Start); leaves.Add(c.Delay) < best.Arrival {
			best = Route{leaves.Add(c.Delay), r.Delay + c.Delay, r.Wait + leaves.Sub(r.Arrival), min(r.Rate, c.Rate), r.lasts, r.closes}
			if c.End != Forever {
				best.lasts, best.closes = min(r.lasts, c.End.Sub(leaves)), min(r.closes, c.End.Add(-r.Delay))
			}
		}
		t = c.End
	}
	return best
}

// window is Plan.Window without the blackouts at either end of the link.
func (f Forecast) window(link *network.Link, t entry.Time) Contact {
	c := f.Plan.Window(*link, t)
	for _, b := range f.Blackouts {
		switch leaves := max(t, c.Start); {
		case b.Of != link.From && b.Of != link.To || b.End <= leaves:
		case b.Start <= leaves:
			c = f.window(link, b.End)
			c.Start = max(c.Start, b.End)
			return c
		default:
			c.End = min(c.End, b.Start)
		}
	}
	return c
}

// nextChange is a time after t before which the best routes at t all stay the best, or Forever. A route
// gives way when one of its contacts ends, and also when it becomes quicker to wait for another contact.
func (f Forecast) nextChange(best *routes, t entry.Time) entry.Time {
	next := Forever
	// reaches notes when a datagram must be ready for a route to arrive at some time.
	reaches := func(r *Route, arrival entry.Time) {
		if ready := arrival.Add(-r.Delay); arrival != Forever && ready >= t {
			next = min(next, max(ready, t+1)) // a tie at t is over a moment later
		}
	}
	for i := range f.Links {
		link := &f.Links[i]
		near, far := &best[link.From], &best[link.To]
		if near.Arrival == Forever {
			continue
		}
		c := f.window(link, near.Arrival)
		reaches(near, c.End)
		if leaves := max(near.Arrival, c.Start); leaves > t.Add(near.Delay) { // this way waits, so others can fall behind it
			reaches(near, leaves)
			reaches(far, leaves.Add(c.Delay))
		}
		for c.End != Forever && c.End.Add(-far.Delay) < next { // as can this one behind a later contact with a shorter delay
			c = f.window(link, c.End)
			reaches(far, c.Start.Add(c.Delay))
		}
	}
	return next
}

// Silence says how much of the time since something was last heard the plan and the blackouts fail to explain.
type Silence struct {
	// Late is the booked time from which something newer should have arrived by now. With no plan, that
	// is all of the silence beyond the light time.
	Late time.Duration
	// Missed is Late without the end of a pass that was cut short, once that pass is over.
	Missed time.Duration
	// Until is when something is next due, if a planned gap lets nothing arrive now. Otherwise it is 0.
	Until entry.Time
}

// maxSilentRoutes bounds the work of Silence. So many missed contacts leave no doubt of an outage.
const maxSilentRoutes = 256

// Silence judges how long one outpost has gone unheard at another, given when the newest thing heard was sent.
func (f Forecast) Silence(from, to entry.Outpost, sent entry.Time) (s Silence) {
	pastGap, lit := false, f
	lit.Blackouts = nil
	for range maxSilentRoutes {
		r := f.Route(from, to, sent)
		if r.Wait > 0 && !pastGap && (f.Blackouts == nil || lit.Route(from, to, sent).Wait > 0) {
			pastGap, s.Missed = true, 0
		}
		if r.Arrival > f.Now {
			if r.Wait > 0 {
				s.Until = r.Arrival
			}
			break
		}
		booked := min(r.lasts, f.Now.Sub(r.Arrival))
		s.Late, s.Missed = s.Late+booked, s.Missed+booked
		if booked < r.lasts {
			break
		}
		sent = r.closes
	}
	return s
}
