package contacts

import (
	"slices"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

// DroppedBy lists the contacts of p that are not over at now, and that next neither keeps, shortens nor moves.
// A pass has moved if next has one that lies wholly nearer to it than to any other pass of p.
func (p *Plan) DroppedBy(next *Plan, now entry.Time) (dropped []Contact) {
	for _, id := range p.Links() {
		for i, c := range p.links[id] {
			if c.End > now && !next.keeps(c, leeway(p.links[id], i), now) {
				dropped = append(dropped, c)
			}
		}
	}
	return dropped
}

// keeps reports whether a contact of p that is not over at now overlaps c, or lies within leeway of it.
func (p *Plan) keeps(c Contact, leeway time.Duration, now entry.Time) bool {
	for kept := range p.Contacts(c.Link, max(c.Start.Add(-leeway), now)) {
		if kept.Start >= c.End {
			return kept.End.Add(-leeway) <= c.End
		}
		if kept.End > c.Start || kept.Start >= c.Start.Add(-leeway) {
			return true
		}
	}
	return false
}

// leeway is half of the shorter gap beside one of a link's contacts, or 0 if it is the only one.
func leeway(list []Contact, i int) time.Duration {
	var gaps []time.Duration
	for after := max(i, 1); after <= min(i+1, len(list)-1); after++ {
		gaps = append(gaps, list[after].Start.Sub(list[after-1].End))
	}
	if gaps == nil {
		return 0
	}
	return slices.Min(gaps) / 2
}

// RunsOut is when the plan stops speaking for one of its links. It is Forever if there is no such link.
func (p *Plan) RunsOut() entry.Time {
	if p != nil {
		for id := range p.links {
			if !p.Covers(id, p.until) {
				return p.until
			}
		}
	}
	return Forever
}

// CutOffBy lists the outposts that a blackout of some outposts parts from the largest group of the others.
func CutOffBy(n *network.Network, dark ...entry.Outpost) (cut []entry.Outpost) {
	var f Forecast
	for _, l := range n.Links {
		if !slices.Contains(dark, l.From) && !slices.Contains(dark, l.To) {
			f.Links = append(f.Links, l)
		}
	}
	from := make([]routes, len(n.Outposts))
	for o := range from {
		f.search(&from[o], entry.Outpost(o), nowhere, 0)
	}
	first := true
	for o := range n.Active().All() {
		var apart []entry.Outpost
		for other := range n.Active().All() {
			if !slices.Contains(dark, other) && max(from[o][other].Arrival, from[other][o].Arrival) == Forever {
				apart = append(apart, other)
			}
		}
		if !slices.Contains(dark, o) && (first || len(apart) < len(cut)) {
			cut, first = apart, false
		}
	}
	return cut
}

// Without is p less the contacts of an outpost's links. Its version is just after p's, and is the same wherever it is
// worked out, so it replaces p at every outpost and no plan that was loaded later.
func (p *Plan) Without(o entry.Outpost) *Plan {
	ends := func(id network.LinkID) bool { return id.From == o || id.To == o }
	if !slices.ContainsFunc(p.Links(), ends) {
		return p
	}
	next := &Plan{links: map[network.LinkID][]Contact{}}
	for _, id := range slices.DeleteFunc(p.Links(), ends) {
		next.links[id], next.from, next.until, next.favor = p.links[id], p.from, p.until, p.favor
	}
	if next.favor == (Favor{}) { // under a favor, the others must still promise their last gaps
		next.until = next.lastChange()
	}
	return next.Replacing(p, p.version.By, 0)
}
