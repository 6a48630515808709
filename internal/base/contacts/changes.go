package contacts

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

// DroppedBy lists the contacts of p that are not over at now, and of whose remaining time next books nothing.
// A pass that next only moves or shortens is not among them.
func (p *Plan) DroppedBy(next *Plan, now entry.Time) (dropped []Contact) {
	for _, id := range p.Links() {
		for c := range p.Contacts(id, now) {
			if kept, ok := next.Next(id, max(c.Start, now)); !ok || kept.Start >= c.End {
				dropped = append(dropped, c)
			}
		}
	}
	return dropped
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

// CutOffBy lists the outposts that one outpost's blackout parts from the largest group of the others.
func CutOffBy(n *network.Network, dark entry.Outpost) (cut []entry.Outpost) {
	var f Forecast
	for _, l := range n.Links {
		if l.From != dark && l.To != dark {
			f.Links = append(f.Links, l)
		}
	}
	from := make([]routes, len(n.Outposts))
	for o := range from {
		f.search(&from[o], entry.Outpost(o), nowhere, 0)
	}
	first := true
	for o := range entry.Outpost(len(from)) {
		var apart []entry.Outpost
		for other := range entry.Outpost(len(from)) {
			if other != dark && max(from[o][other].Arrival, from[other][o].Arrival) == Forever {
				apart = append(apart, other)
			}
		}
		if o != dark && (first || len(apart) < len(cut)) {
			cut, first = apart, false
		}
	}
	return cut
}
