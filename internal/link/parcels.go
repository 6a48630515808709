package link

import (
	"slices"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/parcel"
	"meridian.example/meridian/internal/base/spans"
	"meridian.example/meridian/internal/link/frame"
	"meridian.example/meridian/internal/storage/block"
)

// Parcels (R26) take one lit path, from their home to their destination, and each relay on it carries them until the destination
// reports them (carrier.go). New ones go in live stripes (parcels_live.go). All others go in groups, as a second
// backlog of the repair lane (parcels_backlog.go). journal/parcels.md has the measurements.

const (
	// While no lit path leads to a destination, its home lets parcels go once in heldBackFloods. Relays then carry few and large ones.
	heldBackFloods = 10
	// A relay drops parcels once in dropFloods, by the reports that it had the time before. Those have reached its own senders
	// since, which would otherwise send again what it has stopped reporting.
	dropFloods = 5
	// If more than maxParcelsPerTick are new for a destination, the rest are left to the repair lane.
	maxParcelsPerTick = 16
)

// parcelStock is the parcels that an outpost has, and how far it has come with them. It belongs to the control loop.
type parcelStock struct {
	// ledger and held are as of the last call of refreshHeld. held has the routes from here, to here and through here.
	ledger parcel.Ledger
	held   routeSets
	// released is by destination: own parcels up to here have been flooded, or left to the repair lane.
	released    [entry.MaxOutposts]entry.Number
	nextRelease time.Duration
	flooded     routeSets // of other outposts
	// droppable is the reports by which carried parcels are next dropped, at nextDrop or when the closing changes.
	droppable []*report
	nextDrop  time.Duration
	closing   uint64
}

// refreshParcels notes which parcels are here, and returns that for a report.
func (l *Links) refreshParcels(h *Holdings, now time.Duration) parcelReport {
	p := &l.stock
	if p.ledger, p.held = h.Details, nil; h.Details == nil {
		return parcelReport{}
	}
	if closing := h.Incarnations.Closings.ID(); now >= p.nextDrop || closing != p.closing {
		p.closing, p.nextDrop = closing, now+dropFloods*l.timing.flood
		l.dropCarried(h)
	}
	r := l.carrier.carrying()
	p.held = sortedSets(slices.Concat(h.Details.Parcels(), r.held))
	r.held, r.closing = p.held.without(func(route parcel.Route) bool { return route.Stream == l.Home }), p.closing
	return r.brief(maxReportRanges)
}

// dropCarried drops the parcels that their destinations have, or have no more use for.
func (l *Links) dropCarried(h *Holdings) {
	newest, outposts, incarnations := slices.Clone(l.announcer.reports), l.net().Outposts, h.Incarnations
	older := make([]*report, len(newest))
	copy(older, l.stock.droppable)
	l.stock.droppable = newest
	// No ledger takes a retired outpost's parcels.
	gone := func(o entry.Outpost) bool { return int(o) >= len(outposts) || outposts[o].Edition == network.Retired }
	l.carrier.drop(func(p parcel.Parcel) bool {
		if gone(p.Stream) || gone(p.To) || !incarnations.named(p) {
			return true
		}
		return older[p.To].has(p.Route, incarnations.Closings).Covers(p.Range) && newest[p.To].has(p.Route, incarnations.Closings).Covers(p.Range)
	})
}

// named reports whether a parcel's numbers are still those of its incarnation.
func (n *Incarnations) named(p parcel.Parcel) bool {
	return n.Closings.Incarnation(p.Stream, p.First) == p.Incarnation && n.Closings.Incarnation(p.Stream, p.Last) == p.Incarnation
}

// sendableParcels is the numbers of a route that this outpost can send now.
func (l *Links) sendableParcels(route parcel.Route) spans.Set {
	switch held := l.stock.held.of(route); l.Home {
	case route.To:
		return nil
	case route.Stream:
		return held.UpTo(l.stock.released[route.To])
	default:
		return held
	}
}

// floodOwnParcels offers the outpost's new parcels to the live lanes. A new leader leaves all that it finds to the repair lane.
func (l *Links) floodOwnParcels(h *Holdings, takingOver bool, now time.Duration) {
	if h.Details == nil {
		return
	}
	p := &l.stock
	due := takingOver || now >= p.nextRelease
	if due {
		p.nextRelease = now + heldBackFloods*l.timing.flood
	}
	for _, route := range h.Details.Parcels() {
		last := spans.Set(route.Numbers).Prefix()
		if route.Stream != l.Home || int(route.To) >= len(l.in) || last == p.released[route.To] {
			continue
		}
		lit := l.routes.cost[l.Home][route.To] < darkCost
		if !lit && !due {
			continue
		}
		s, first := l.nextHop(route.To, now), p.released[route.To]+1
		p.released[route.To] = last
		for range maxParcelsPerTick {
			if first > last || !lit || takingOver || s == nil || !s.carries(route.Route, now) || !s.live.takesParcels(now) {
				break
			}
			made, err := h.Details.Parcel(route.To, first, last)
			if err != nil {
				l.damaged(err)
				break
			}
			s.live.offerParcel(made, now)
			first = made.Last + 1
		}
	}
}

// acceptParcels puts the parcels for this outpost in the inbox, and carries the rest.
func (l *Links) acceptParcels(parcels []parcel.Parcel, by labels, lane frame.Lane, now time.Duration) {
	var passing []parcel.Parcel
	for _, p := range parcels {
		switch {
		case p.Stream == l.Home || l.stock.ledger == nil || !l.incarnations.admits(by, p.Stream) || !l.incarnations.named(p):
		case p.To != l.Home:
			if passing = append(passing, p); l.leading && lane == frame.Live {
				l.floodParcel(p, now)
			}
		case !l.stock.held.of(p.Route).Covers(p.Range):
			l.addToInbox(heardParcel(p, lane, now), by)
		}
	}
	if len(passing) > 0 && !l.carrier.add(passing, now) {
		l.refused.overflow.Add(1)
		l.warn("dropping parcels for other outposts, since the disk has fallen behind")
	}
}

// heardParcel stands in the inbox as a piece with the parcel's numbers and body.
func heardParcel(p parcel.Parcel, lane frame.Lane, now time.Duration) heardPiece {
	return heardPiece{Piece: block.Piece{Stream: p.Stream, First: p.First, Count: int(p.Last - p.First + 1), Data: p.Body}, parcel: &p, lane: lane, heard: now}
}

// floodParcel passes a live parcel on. It does so once, since outposts that disagree on the path could send it to and fro.
func (l *Links) floodParcel(p parcel.Parcel, now time.Duration) {
	const maxRanges = 64
	flooded := &l.stock.flooded
	if !l.source.started || l.routes == nil || flooded.of(p.Route).Covers(p.Range) {
		return
	}
	if len(flooded.of(p.Route)) >= maxRanges {
		*flooded = flooded.without(func(r parcel.Route) bool { return r == p.Route })
	}
	*flooded = flooded.with(p)
	if s := l.nextHop(p.To, now); s != nil && s.carries(p.Route, now) && s.live.takesParcels(now) {
		s.live.offerParcel(p, now)
	}
}

// nextHop is the link by which parcels for an outpost leave, or nil if no path leads there. A lit link straight to it
// is always that, so that no more outposts carry details than must.
func (l *Links) nextHop(to entry.Outpost, now time.Duration) *sender {
	r := l.routes
	// While no path is lit, a dark link costs the time for which it has been dark. So a path whose links take turns
	// beats one that is dead, however many of them are between passes.
	waiting := func(i int) time.Duration {
		var dark time.Duration
		if b := r.beliefs[i]; !b.lit && b.gap {
			dark = now - l.schedule.began(r.links[i].ID(), now)
		} else if !b.lit {
			dark = now - b.since
		}
		return r.delays[i] + 1 + min(max(dark, 0), darkCost)
	}
	if r.hops == nil {
		restWaiting := r.shortest(len(l.in), waiting)
		r.hops = make([]*sender, len(l.in))
		for o := range r.hops {
			cost, rest := waiting, restWaiting
			if r.cost[l.Home][o] < darkCost {
				cost, rest = r.linkCost, r.cost
			}
			least := unreachable
			for _, s := range l.out {
				total := cost(s.index) + rest[s.link.To][o]
				if int(s.link.To) == o && r.beliefs[s.index].lit {
					total = 0
				}
				if total < least {
					r.hops[o], least = s, total
				}
			}
		}
	}
	return r.hops[to]
}

// carries reports whether a route's parcels should go on this link now. If no path is known to be lit, any link to the
// destination may be. So they go on each of those, and towards each that can be reached.
func (s *channel) carries(route parcel.Route, now time.Duration) bool {
	if int(max(route.Stream, route.To)) >= len(s.in) || route.Stream == s.link.To || !s.maySend(route.Stream) || s.farIsFull(route.To) {
		return false
	}
	leadsTo := func(o entry.Outpost) bool {
		hop := s.nextHop(o, now)
		return hop != nil && hop.channel == s
	}
	cost := s.routes.cost[s.Home]
	return leadsTo(route.To) || cost[route.To] >= darkCost && (route.To == s.link.To || slices.ContainsFunc(s.routes.links, func(last network.Link) bool {
		return last.To == route.To && last.From != s.Home && last.From != route.Stream && cost[last.From] < darkCost && leadsTo(last.From)
	}))
}

func (s *channel) farIsFull(to entry.Outpost) bool {
	return s.far() != nil && s.far().parcels.full.Has(to)
}

// parcelsBeyond is the numbers of a route that the far end or the destination has reported.
func (s *channel) parcelsBeyond(route parcel.Route) spans.Set {
	closings := s.incarnations.Closings
	return s.far().has(route, closings).With(s.announcer.reports[route.To].has(route, closings)...)
}
