package link

import (
	"slices"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

// timedRoute is one outbound link's place in the routes while a contact plan is in force. Paths
// then change with time, and entries wait at relays for contacts that are never up together. So
// paths are compared by how recently their data left its origin (journal/passes.md).
type timedRoute struct {
	// freshest is true for each origin of which no other path brings the far end newer data.
	freshest []bool
	// reported is, for each origin, the time up to which the far end's last report should show its
	// entries.
	reported []time.Duration
}

// timedRoutes is indexed like Network.Links. It is nil if the plan speaks for no link now.
func (l *Links) timedRoutes(r *routes, now time.Duration) []timedRoute {
	links := l.net().Links
	if !slices.ContainsFunc(links, func(link network.Link) bool { return l.schedule.covers(link.ID(), now) }) {
		return nil
	}
	search := departureSearch{routes: r, schedule: l.schedule, outposts: len(l.in)}
	routes, here := make([]timedRoute, len(links)), search.latest(l.Home, now, noLink)
	for _, s := range l.out {
		route := &routes[s.index]
		for origin, byOthers := range search.latest(s.link.To, now+search.delays[s.index], s.index) {
			route.freshest = append(route.freshest, here[origin] >= byOthers)
		}
		shown := -pending
		if far := s.far(); far != nil {
			shown = far.made - far.lag - s.timing.slack
		}
		route.reported = search.latest(s.link.To, shown, noLink)
	}
	return routes
}

// departureSearch follows paths backwards in time, through the plan and what is believed of each
// link.
type departureSearch struct {
	*routes
	schedule schedule
	outposts int
}

const noLink = -1

// latest gives, for each outpost, the last time at which a datagram can leave it and be at another
// outpost by a deadline, without using one link.
func (d departureSearch) latest(to entry.Outpost, deadline time.Duration, without int) []time.Duration {
	best := slices.Repeat([]time.Duration{-pending}, d.outposts)
	best[to] = deadline
	for improved := true; improved; {
		improved = false
		for i, link := range d.links {
			if i == without || best[link.From] >= best[link.To] {
				continue
			}
			if t := d.lastLit(i, best[link.To]-d.delays[i]); t > best[link.From] {
				best[link.From], improved = t, true
			}
		}
	}
	return best
}

// lastLit is the last time, up to t, at which a link carries data.
func (d departureSearch) lastLit(link int, t time.Duration) time.Duration {
	id, b := d.links[link].ID(), d.beliefs[link]
	if b.outage() {
		t = min(t, b.since-1)
	}
	if !d.schedule.gap(id, t) {
		return t
	}
	return d.schedule.began(id, t)
}
