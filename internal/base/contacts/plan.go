// Package contacts holds contact plans: when each link is booked to carry data, at what rate and
// with what delay. It reads plans from CSV and from ION's commands, encodes them, and answers
// questions about them.
//
// A Plan never changes, so goroutines may share it, and a nil *Plan is a plan that says nothing.
// A plan is only a hint. Callers may let it decide when and where to send and what to expect, but
// never what is true: passes end early, and links come back unannounced.
package contacts

import (
	"cmp"
	"iter"
	"maps"
	"math"
	"slices"
	"sort"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

// Forever is the end of a contact that has none, and the arrival time where no path leads.
// Adding a duration to it overflows.
const Forever = entry.Time(math.MaxInt64)

// Contact is a period in which a link carries data. Its times are the sender's: what is sent from
// Start until just before End arrives Delay later.
type Contact struct {
	Link       network.LinkID
	Start, End entry.Time
	Rate       int64 // bit/s, headers included
	Delay      time.Duration
}

// Plan is a set of contacts. It speaks only for the links that it names, and only for its period.
// Elsewhere the network file applies.
type Plan struct {
	version     Version
	from, until entry.Time
	// Each link's contacts are in order and don't overlap. One may start where the last ends.
	links   map[network.LinkID][]Contact
	favor   Favor
	encoded []byte
}

// New makes a plan whose period starts at from, or with its first contact if that is earlier.
// Times are rounded down to milliseconds. Where contacts on one link overlap, the one with the
// highest rate counts, since a link is one pipe. New fails if the plan breaks a limit.
func New(from entry.Time, list []Contact) (*Plan, error) {
	p := &Plan{from: from.Reading(), links: map[network.LinkID][]Contact{}}
	for _, c := range list {
		if err := c.check(); err != nil {
			return nil, err
		}
		c.Start, c.Delay = c.Start.Reading(), c.Delay.Truncate(time.Millisecond)
		if c.End != Forever {
			c.End = c.End.Reading()
		}
		if c.Start < c.End {
			p.from = min(p.from, c.Start)
			p.links[c.Link] = append(p.links[c.Link], c)
		}
	}
	for id, overlapping := range p.links {
		p.links[id] = fastest(overlapping)
	}
	if p.Len() > MaxContacts {
		return nil, errTooMany
	}
	if p.Len() == 0 || p.from < 0 {
		p.from = 0
	}
	p.until = p.lastChange()
	p.encode()
	return p, nil
}

// lastChange is the last moment at which any contact starts or ends.
func (p *Plan) lastChange() entry.Time {
	at := p.from
	for _, list := range p.links {
		last := list[len(list)-1]
		if last.End == Forever {
			at = max(at, last.Start)
		} else {
			at = max(at, last.End)
		}
	}
	return at
}

// Period is the time for which the plan speaks. A contact with no end outlasts it.
func (p *Plan) Period() (from, until entry.Time) {
	if p == nil {
		return 0, 0
	}
	return p.from, p.until
}

// Len is the number of contacts. A plan that was cleared has none.
func (p *Plan) Len() (count int) {
	for _, id := range p.Links() {
		count += len(p.links[id])
	}
	return count
}

// Links lists the links that the plan names, in order.
func (p *Plan) Links() []network.LinkID {
	if p == nil {
		return nil
	}
	return slices.SortedFunc(maps.Keys(p.links), func(a, b network.LinkID) int {
		return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.To, b.To))
	})
}

// Contacts yields a link's contacts that have not ended by t, in order.
func (p *Plan) Contacts(link network.LinkID, t entry.Time) iter.Seq[Contact] {
	return slices.Values(p.remaining(link, t))
}

func (p *Plan) remaining(link network.LinkID, t entry.Time) []Contact {
	if p == nil {
		return nil
	}
	list := p.links[link]
	return list[sort.Search(len(list), func(i int) bool { return list[i].End > t }):]
}

// Next is the contact that is under way at t, or else the first one after t.
func (p *Plan) Next(link network.LinkID, t entry.Time) (Contact, bool) {
	if list := p.remaining(link, t); len(list) > 0 {
		return list[0], true
	}
	return Contact{}, false
}

// At is the contact that is under way at t.
func (p *Plan) At(link network.LinkID, t entry.Time) (Contact, bool) {
	if c, ok := p.Next(link, t); ok && c.Start <= t {
		return c, true
	}
	return Contact{}, false
}

// Covers reports whether the plan speaks for a link at t, with either a contact or a gap.
func (p *Plan) Covers(link network.LinkID, t entry.Time) bool {
	if p == nil || t < p.from {
		return false
	}
	list := p.links[link]
	return len(list) > 0 && (t < p.until || list[len(list)-1].End == Forever)
}

// Gap reports whether the plan says that a link carries nothing at t.
func (p *Plan) Gap(link network.LinkID, t entry.Time) bool {
	_, up := p.At(link, t)
	return !up && p.Covers(link, t)
}

// Window is the first period, at or after t, in which a link is expected to carry data. Where the
// plan is silent, that is a contact with the network file's rate and delay.
func (p *Plan) Window(link network.Link, t entry.Time) Contact {
	c, planned := p.Next(link.ID(), t)
	unplanned := Contact{Link: link.ID(), Start: t, End: Forever, Rate: link.Rate, Delay: link.Delay}
	switch covered := p.Covers(link.ID(), t); {
	case covered && planned:
		return c
	case covered:
		unplanned.Start = p.until
	case planned:
		unplanned.End = p.from
	}
	return unplanned
}

// Arrivals gives, for each outpost, the earliest time at which a datagram that is ready at one
// outpost at t can be there. It may wait at relays for their next contacts.
func (p *Plan) Arrivals(n *network.Network, from entry.Outpost, t entry.Time) []entry.Time {
	asPlanned := Forecast{Plan: p, Links: n.Links, Now: Forever} // no contact is under way then
	arrivals := make([]entry.Time, len(n.Outposts))
	var best routes
	asPlanned.search(&best, from, nowhere, t)
	for to := range arrivals {
		arrivals[to] = best[to].Arrival
	}
	return arrivals
}
