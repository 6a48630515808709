package outlook

import (
	"time"

	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/status"
)

// Gaps tells planned gaps from outages, as one replica sees them.
type Gaps struct {
	// Outposts has the verdict on every outpost, by index.
	Outposts []News
	// Watermarks says how late each stream's watermark is here, beyond what delays, planned gaps and planned conjunctions explain.
	Watermarks []time.Duration
	// Links has every link of the network that the contact plan speaks for now.
	Links []PlannedLink
}

// PlannedLink is what the contact plan says of a link now.
type PlannedLink struct {
	ID network.LinkID
	// GapUntil is when the link's next contact starts, or 0 during a contact.
	GapUntil entry.Time
	// Missed is the booked time since the link was last heard. Only its receiver knows that.
	Missed time.Duration
}

// Gaps compares the statuses, and what has been heard of each link that leads here, with the contact plan.
func (o *Outlook) Gaps(hearing status.Hearing) Gaps {
	g := Gaps{Outposts: o.allNews()}
	for s, watermark := range o.statuses[o.home].Watermarks {
		g.Watermarks = append(g.Watermarks, o.withBlackouts().Silence(entry.Outpost(s), o.home, entry.Time(watermark)).Late)
	}
	for _, l := range o.Links {
		if !o.Plan.Covers(l.ID(), o.Now) {
			continue
		}
		planned := PlannedLink{ID: l.ID()}
		if next := o.Plan.Window(l, o.Now).Start; next > o.Now {
			planned.GapUntil = next
		}
		if l.To == o.home {
			asOf := o.Now.Add(-l.Delay)
			planned.Missed = o.missedBy(l, asOf.Add(-hearing.Unheard(l.From, o.Now)), asOf)
		}
		g.Links = append(g.Links, planned)
	}
	return g
}

// silence judges the time since s sent something. There is no gap while s is heard against the plan.
func (o *Outlook) silence(s entry.Outpost, sent entry.Time) contacts.Silence {
	if o.heardInGap(s) {
		return contacts.Silence{}
	}
	return o.Silence(s, o.home, sent)
}

// heardInGap reports whether a fresh status of s has come that the contact plan had no way for.
func (o *Outlook) heardInGap(s entry.Outpost) bool {
	return s != o.home && o.Plan != nil && o.fresh(s) && o.Route(s, o.home, o.lastHeard(s).Add(-overdueAfter)).Arrival > o.Now.Add(overdueAfter)
}

// fresh reports whether the last status of s is about as new as light allows.
func (o *Outlook) fresh(s entry.Outpost) bool {
	return o.statuses[s].Heard && o.Now.Sub(o.lastHeard(s)) < o.unplanned(s, o.home, o.Now).Delay+overdueAfter
}

// unplanned is the route that there would be if every link were up.
func (o *Outlook) unplanned(from, to entry.Outpost, t entry.Time) contacts.Route {
	return contacts.Forecast{Links: o.Links}.Route(from, to, t)
}
