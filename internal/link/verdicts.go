package link

import (
	"slices"
	"time"

	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/wire"
)

// A link that is heard in a planned gap proves the plan wrong. Its receiver says so in every later report, since
// the sender may hear none until long after.

// verdicts is what has been found wrong with one contact plan.
type verdicts struct {
	plan  contacts.Version
	since entry.Time // when this process first had it
	// litInGap is when each link last sent something that arrived from well inside a gap, by its sender's clock.
	litInGap map[network.LinkID]entry.Time
	// misplanned has the links that ignore the gaps, with the last such time of either direction.
	misplanned map[network.LinkID]time.Duration
}

// forgetVerdicts gives a new plan a fresh start, whatever was wrong with the last.
func (l *Links) forgetVerdicts(plan *contacts.Plan) {
	if plan.Version() == l.verdicts.plan && l.verdicts.misplanned != nil {
		return
	}
	l.verdicts = verdicts{plan.Version(), l.Clock(), map[network.LinkID]entry.Time{}, map[network.LinkID]time.Duration{}}
	for _, s := range l.out {
		s.overdrive = overdrive{}
	}
}

// judgePlan stops obeying the plan on a channel that is heard well inside a planned gap. It is obeyed
// again once a whole gap has passed with no light, and the next pass has been heard.
func (l *Links) judgePlan(now time.Duration) {
	plan, v := l.schedule, &l.verdicts
	if plan.ignored = nil; plan.contacts == nil {
		return
	}
	for _, link := range l.net().Links {
		id := link.ID()
		h, at, _ := l.lastState(id, now)
		if sent := l.sentInGap(plan, link, h); sent > v.since {
			l.ignoreGaps(link, sent, now)
		}
		if h.litInGap != 0 && l.announcer.reports[link.To].contacts == v.plan {
			l.ignoreGaps(link, h.litInGap, now)
		}
		if wrongAt, wrong := v.misplanned[id]; wrong && h.lit && !plan.gap(id, at) {
			if began := plan.began(id, at); began > -pending && plan.began(id, began-1) > wrongAt {
				delete(v.misplanned, id)
			}
		}
	}
}

// sentInGap is about when a link's last datagram was sent, if that proves the plan wrong, or else 0. The time is
// the sender's own, so neither a wrong delay nor a late report can move it into a gap.
func (l *Links) sentInGap(plan schedule, link network.Link, h inboundState) entry.Time {
	if h.seen == 0 {
		return 0
	}
	id, sent, unsure := link.ID(), h.seen.Add(-h.lasted), time.Duration(0)
	if link.To == l.Home {
		sent = h.seen.Add(-h.quiet)
	} else if h.lit { // it stays so for a silence after its last datagram
		unsure = min(h.lasted, l.timing.silenceOn(link))
		sent = h.seen.Add(-unsure)
	}
	t := plan.local(sent)
	if !plan.gap(id, t) {
		return 0
	}
	// A pass may be a little off its booking, but not by so much that it misses most of it.
	began := plan.began(id, t)
	leeway := max(min(3*l.timing.round, (began-plan.began(id, began-1))/3), l.timing.edge+link.Jitter)
	if end := t + unsure + leeway; t-leeway > began && plan.gap(id, end) && plan.began(id, end) == began {
		return sent
	}
	return 0
}

// ignoreGaps has both directions of a channel ignore the plan's gaps, if it is news that one was lit in a gap at some time.
func (l *Links) ignoreGaps(link network.Link, lit entry.Time, now time.Duration) {
	v := &l.verdicts
	if lit <= v.litInGap[link.ID()] {
		return
	}
	v.litInGap[link.ID()] = lit
	if _, known := v.misplanned[link.ID()]; !known {
		reported := now
		if link.To == l.Home {
			reported += l.timing.report
			l.Log.Warn("a link is lit in a planned gap, so its gaps are ignored until the plan is right again", "from", l.net().Name(link.From))
		}
		for _, s := range l.out { // the link's sender may hear of this only by way of other links that rest
			s.live.nextFlood, s.live.floods = reported, 0
		}
	}
	for _, id := range []network.LinkID{link.ID(), {From: link.To, To: link.From}} {
		v.misplanned[id] = max(v.misplanned[id], l.schedule.local(lit))
	}
}

// standing is when a link was last lit in a gap, or 0 if the plan has been right since.
func (v *verdicts) standing(id network.LinkID) entry.Time {
	if _, wrong := v.misplanned[id]; wrong {
		return v.litInGap[id]
	}
	return 0
}

// appendVerdicts adds the record that follows a report whose contact plan has been wrong about an inbound link.
func (r *report) appendVerdicts(dst []byte) []byte {
	if !slices.ContainsFunc(r.inbound, func(h inboundState) bool { return h.litInGap != 0 }) {
		return dst
	}
	dst = append(dst, tagVerdicts)
	for _, h := range r.inbound {
		dst = wire.Int(dst, h.litInGap)
	}
	return dst
}

func (r *report) readVerdicts(in *wire.Reader) {
	for i := range r.inbound {
		r.inbound[i].litInGap = entry.Time(in.Int())
	}
}
