package replica

import (
	"fmt"
	"slices"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/roster"
)

// rosterProgress says whom each join and leave is waiting for, as far as one outpost has heard.
type rosterProgress struct {
	net  *network.Network
	home entry.Outpost
	*ledger.Summary
	statuses []OutpostStatus
}

// keepsTime reports whether a newcomer's watermarks are usable here, and its clock has been set.
func (p *rosterProgress) keepsTime(newcomer entry.Outpost) bool {
	light := p.net.LightTime(newcomer, p.home)
	return light != network.Unreachable && p.Usable[newcomer] > max(entry.OpeningsEnd(entry.TimeOf(p.net.Genesis)), entry.Stamp(p.Reading.Add(-2*light-2*heardWithin)))
}

// eclipses has the relays whose planned blackouts would cut a newcomer off, unless it has planned the same.
// Its join would stop the finality that those plans were made to keep going.
func (p *rosterProgress) eclipses(newcomer entry.Outpost) (relays entry.Outposts) {
	n := p.netWith(newcomer)
	cuts := func(dark entry.Outposts) bool {
		return dark != 0 && slices.Contains(contacts.CutOffBy(n, slices.Collect(dark.All())...), newcomer)
	}
	for _, dark := range p.darkTogether(newcomer) {
		if !cuts(dark) {
			continue
		}
		for o := range dark.All() { // one that only happens to be dark too is no relay
			if rest := dark &^ (1 << o); cuts(rest) {
				dark = rest
			}
		}
		relays |= dark
	}
	return relays
}

// darkTogether lists each set of members that plan to be dark at one moment, from now on.
// It leaves out the blackouts that a newcomer has planned too.
func (p *rosterProgress) darkTogether(newcomer entry.Outpost) (sets []entry.Outposts) {
	type blackout struct {
		of entry.Outpost
		ledger.Plan
	}
	var blackouts []blackout
	var moments []entry.Time
	for o := range p.Roster.Current().All() {
		for _, dark := range p.statuses[o].Plans {
			spans := func(own ledger.Plan) bool {
				return own.Until >= dark.End && (own.Promised || dark.Start.Sub(own.PromiseAt) >= p.net.LightTime(newcomer, o))
			}
			if dark.End > p.Reading && !slices.ContainsFunc(p.statuses[newcomer].Plans, spans) {
				blackouts, moments = append(blackouts, blackout{o, dark}), append(moments, dark.Start, dark.End)
			}
		}
	}
	for _, moment := range moments {
		var dark entry.Outposts
		for _, b := range blackouts {
			if b.Start <= moment && moment < b.End {
				dark |= 1 << b.of
			}
		}
		sets = append(sets, dark)
	}
	slices.Sort(sets)
	return slices.Compact(sets)
}

// netWith leaves out the links of the other outposts that have not joined, since they may never run.
func (p *rosterProgress) netWith(newcomer entry.Outpost) *network.Network {
	n, absent := *p.net, p.Roster.Vacant&^(1<<newcomer)
	n.Links = slices.DeleteFunc(slices.Clone(n.Links), func(l network.Link) bool { return absent.Has(l.From) || absent.Has(l.To) })
	return &n
}

// longestRoundTrip is the least time for a join to reach every member, and for their reports to reach the newcomer.
// A start that far ahead costs the newcomer nothing, and its watermarks have reached everyone by then.
func (p *rosterProgress) longestRoundTrip(newcomer entry.Outpost) (longest time.Duration) {
	for o := range p.Roster.Current().All() {
		if there, back := p.net.LightTime(p.home, o), p.net.LightTime(o, newcomer); max(there, back) != network.Unreachable {
			longest = max(longest, there+back)
		}
	}
	return longest
}

// unaware has the members that have yet to report holding a newcomer's join, with no ballot promised.
// It includes any member that only another has told of.
func (p *rosterProgress) unaware(newcomer entry.Outpost) (unaware entry.Outposts) {
	members := p.Roster.Current()
	for o := range members.All() {
		if heard := &p.statuses[o]; heard.Heard {
			members |= entry.FirstOutposts(len(p.statuses)) &^ heard.Roster.Vacant &^ p.Roster.Left
		}
	}
	for o := range members.All() {
		if heard := &p.statuses[o]; o != newcomer && (!heard.Heard || heard.Frozen || heard.LastClosing != p.Closings.ID() || heard.Roster.Vacant.Has(newcomer)) {
			unaware |= 1 << o
		}
	}
	return unaware
}

func (p *rosterProgress) latestClock() (latest entry.Time) {
	for o := range p.Roster.Current().All() {
		if heard := &p.statuses[o]; o != p.home {
			latest = max(latest, min(heard.Clock, entry.Time(heard.Watermarks[o])))
		}
	}
	return latest
}

// payers has the outposts that a leaver may still get payments from.
func (p *rosterProgress) payers(leaver entry.Outpost) entry.Outposts {
	return p.Roster.Payers(p.Closings.Name(leaver, p.Roster.First(entry.Leave, leaver).Number), p.Final.Counts)
}

// cutOff has two outposts that would have no path without a leaver. That is so once the earlier leavers have gone, or until they have.
// An outpost that has not joined needs a path too. It is no path for the members, since it may never start.
func (p *rosterProgress) cutOff(leaver entry.Outpost) entry.Outposts {
	rest := p.net.Active() &^ (1 << leaver)
	staying := rest &^ p.Roster.LeavingBefore(leaver)
	for _, some := range []entry.Outposts{staying &^ p.Roster.Vacant, rest &^ p.Roster.Vacant, staying, rest} {
		if gap, found := p.net.Gap(some); found {
			return 1<<gap.From | 1<<gap.To
		}
	}
	return 0
}

// unfinished has the members that have yet to report a leaver's last entry as final.
func (p *rosterProgress) unfinished(leaver entry.Outpost) (unfinished entry.Outposts) {
	for o := range p.Roster.Current().All() {
		if heard := &p.statuses[o]; !heard.Roster.Gone.Has(leaver) || heard.Frozen {
			unfinished |= 1 << o
		}
	}
	return unfinished
}

// standingOf gives an outpost's state, and the outposts that it waits for.
func (p *rosterProgress) standingOf(o entry.Outpost) (state, step string, awaited entry.Outposts) {
	r := &p.Roster
	sponsor, _ := r.Sponsor()
	switch heard := &p.statuses[o]; {
	case r.Retired().Has(o):
		return api.MemberRetired, "", 0
	case r.Left.Has(o):
		return api.MemberLeaving, roster.StepOnceLeft, p.unfinished(o)
	case r.Leaving.Has(o) && p.payers(o) != 0:
		return api.MemberLeaving, "every payment to it must be final", p.payers(o)
	case r.Leaving.Has(o) && r.First(entry.WindUp, o) == nil && p.cutOff(o) != 0:
		return api.MemberLeaving, "the outposts that stay need another path between them", p.cutOff(o)
	case r.Leaving.Has(o):
		return api.MemberLeaving, fmt.Sprintf("it closes its accounts into %s, which must be open at an outpost that stays", p.net.FormatAccount(r.Into(o))), 0
	case r.Vacant.Has(o) && p.eclipses(o) != 0:
		return api.MemberJoining, roster.StepWhileEclipsed, p.eclipses(o)
	case r.Vacant.Has(o):
		return api.MemberJoining, roster.StepWhileVacant, 1 << sponsor
	case r.First(entry.Join, o) == nil || heard.Heard && !heard.Roster.Aside || p.View.Count(o) > 0:
		return api.MemberActive, "", 0
	case p.unaware(o) != 0:
		return api.MemberJoining, "every outpost must report its join", p.unaware(o)
	}
	return api.MemberJoining, "it catches up with the history", 0
}

// rosterProgress is nil before format 5, and for a moment as the roster grows.
func (r *Replica) rosterProgress(statuses []OutpostStatus) *rosterProgress {
	s := r.announcer.summary()
	if s == nil || len(s.Roster.Members) != len(statuses) {
		return nil
	}
	return &rosterProgress{r.Network().UpTo(len(statuses)), r.home, s, statuses}
}

// describeRoster adds to a status which outposts are joining or leaving.
func (r *Replica) describeRoster(s *api.Status, statuses []OutpostStatus) {
	p := r.rosterProgress(statuses)
	if p == nil {
		return
	}
	sponsor, _ := p.Roster.Sponsor()
	s.Sponsor = p.net.Name(sponsor)
	joining := p.membership(r.home).State == api.MemberJoining
	for o, out := range s.Outposts {
		other := entry.Outpost(o) != r.home
		switch out.Membership = p.membership(entry.Outpost(o)); {
		case other && (out.Membership.State == api.MemberRetired || joining && !p.net.Active().Has(entry.Outpost(o))): // a newcomer's file says so first
			out.Membership, out.Overdue, out.Alarms = &api.Membership{State: api.MemberRetired}, nil, nil
		case other && p.Roster.Vacant.Has(r.home): // it holds none of the roster yet
			out.Membership = nil
		}
	}
	for o, stream := range s.Outposts[r.home].Streams {
		if !p.Roster.Current().Has(entry.Outpost(o)) {
			stream.Overdue = nil
		}
	}
}

func (p *rosterProgress) membership(o entry.Outpost) *api.Membership {
	state, step, awaited := p.standingOf(o)
	out := &api.Membership{State: state, Step: step}
	for other := range awaited.All() {
		out.WaitingFor = append(out.WaitingFor, p.net.Name(other))
	}
	return out
}

// keepsPaths fails if the other outposts would not stay connected after a leave, or without a newcomer that is turned away.
// It also fails if that newcomer's join may only be missing from the copy that this outpost is restored from.
func (r *Replica) keepsPaths(c *roster.Command) error {
	if c == nil || c.Leave.None() && c.Withdraw == nil {
		return nil
	}
	p := r.rosterProgress(r.outposts())
	if p == nil {
		return ErrUnavailable
	}
	refuse := func(without, a, b entry.Outpost) error {
		return fmt.Errorf("%w: without %s, no path of links would join %s and %s", ledger.ErrControl, p.net.Name(without), p.net.Name(a), p.net.Name(b))
	}
	if c.Withdraw != nil {
		if holders := slices.Collect(r.closer.mayHoldJoin(p.Summary, *c.Withdraw).All()); p.Recovering && r.leading.Load() && len(holders) > 0 {
			return fmt.Errorf("%w: %s may have joined, since %s has not reported lacking its join", ledger.ErrControl, p.net.Name(*c.Withdraw), p.net.Name(holders[0]))
		}
		if gap, found := p.net.Gap(p.net.Active() &^ (1 << *c.Withdraw)); found && p.Roster.Vacant.Has(*c.Withdraw) {
			return refuse(*c.Withdraw, gap.From, gap.To)
		}
	} else if apart := slices.Collect(p.cutOff(r.home).All()); len(apart) > 0 && !p.Roster.Leaving.Has(r.home) {
		return refuse(r.home, apart[0], apart[1])
	}
	return nil
}
