package service

import (
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica"
)

// leadSlack is how far a watermark must be beyond the clock and the lead to be shown as a promise.
const leadSlack = time.Minute

// addGaps adds to a status what tells planned gaps from outages.
func (s *service) addGaps(out *api.Status, status *replica.Status) {
	gaps := s.node.Gaps(status)
	for i, silence := range gaps.Outposts {
		o := &status.Outposts[i]
		out.Outposts[i].Overdue, out.Outposts[i].GapUntil = durationpb.New(silence.Missed), stamp(silence.Until)
		if i < len(o.Watermarks) && entry.Time(o.Watermarks[i]) > status.Outposts[s.home].Clock.Add(o.Lead+leadSlack) {
			out.Outposts[i].PromisedUntil = stamp(o.Watermarks[i])
		}
	}
	out.PlannedLinks = each(gaps.Links, func(l *replica.PlannedLink) *api.PlannedLinkStatus {
		return &api.PlannedLinkStatus{From: s.net.Name(l.ID.From), To: s.net.Name(l.ID.To), GapUntil: stamp(l.GapUntil), Missed: durationpb.New(l.Missed)}
	})
}

// gaps reports what the contact plan explains, and what it doesn't.
func (c statusCollector) gaps(g gauges, status *replica.Status, now entry.Time) {
	s, gaps := c.s, c.s.node.Gaps(status)
	for i, late := range gaps.Watermarks {
		name, until := s.net.Name(entry.Outpost(i)), gaps.Outposts[i].Until
		g.set("watermark_overdue_seconds", "Mission time by which a stream's watermark is later than light time and planned gaps explain.", late.Seconds(), "stream", name)
		g.set("next_contact_seconds", "Mission time until an outpost is next due to be heard, or 0 if there is no planned gap.", max(until, now).Sub(now).Seconds(), "stream", name)
	}
	planned := map[network.LinkID]replica.PlannedLink{}
	for _, l := range gaps.Links {
		planned[l.ID] = l
	}
	for _, l := range s.net.Links {
		switch p := planned[l.ID()]; s.home {
		case l.From:
			g.flag("link_planned_gap", "Whether the contact plan has the link in a gap.", p.GapUntil != 0, "to", s.net.Name(l.To))
		case l.To:
			g.set("contact_missed_seconds", "Booked mission time since a link to this outpost was last heard.", p.Missed.Seconds(), "from", s.net.Name(l.From))
		}
	}
}
