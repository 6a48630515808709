package outlook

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
	"meridian.example/meridian/internal/replica/status"
)

// HeardWithin is how lately, in mission time, a sponsor must have heard a newcomer. Reports come every 10 to 40 seconds.
const HeardWithin = 5 * time.Minute

// RosterProgress says whom each join and leave is waiting for, as far as one outpost has heard.
type RosterProgress struct {
	Net  *network.Network
	Home entry.Outpost
	*ledger.Summary
	Statuses []status.Outpost
}

// KeepsTime reports whether a newcomer's watermarks are usable here, and its clock has been set.
func (p *RosterProgress) KeepsTime(newcomer entry.Outpost) bool {
	light := p.Net.LightTime(newcomer, p.Home)
	return light != network.Unreachable && p.Usable[newcomer] > max(entry.OpeningsEnd(entry.TimeOf(p.Net.Genesis)), entry.Stamp(p.Reading.Add(-2*light-2*HeardWithin)))
}

// Eclipses has the relays whose planned blackouts would cut a newcomer off, unless it has planned the same.
// Its join would stop the finality that those plans were made to keep going.
func (p *RosterProgress) Eclipses(newcomer entry.Outpost) (relays entry.Outposts) {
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
func (p *RosterProgress) darkTogether(newcomer entry.Outpost) (sets []entry.Outposts) {
	type blackout struct {
		of entry.Outpost
		ledger.Plan
	}
	var blackouts []blackout
	var moments []entry.Time
	for o := range p.Roster.Current().All() {
		for _, dark := range p.Statuses[o].Plans {
			spans := func(own ledger.Plan) bool {
				return own.Until >= dark.End && (own.Promised || dark.Start.Sub(own.PromiseAt) >= p.Net.LightTime(newcomer, o))
			}
			if dark.End > p.Reading && !slices.ContainsFunc(p.Statuses[newcomer].Plans, spans) {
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
func (p *RosterProgress) netWith(newcomer entry.Outpost) *network.Network {
	n, absent := *p.Net, p.Roster.Vacant&^(1<<newcomer)
	n.Links = slices.DeleteFunc(slices.Clone(n.Links), func(l network.Link) bool { return absent.Has(l.From) || absent.Has(l.To) })
	return &n
}

// LongestRoundTrip is the least time for a join to reach every member, and for their reports to reach the newcomer.
// A start that far ahead costs the newcomer nothing, and its watermarks have reached everyone by then.
func (p *RosterProgress) LongestRoundTrip(newcomer entry.Outpost) (longest time.Duration) {
	for o := range p.Roster.Current().All() {
		if there, back := p.Net.LightTime(p.Home, o), p.Net.LightTime(o, newcomer); max(there, back) != network.Unreachable {
			longest = max(longest, there+back)
		}
	}
	return longest
}

// Unaware has the members that have yet to report holding a newcomer's join, with no ballot promised.
// It includes any member that only another has told of.
func (p *RosterProgress) Unaware(newcomer entry.Outpost) (unaware entry.Outposts) {
	members := p.Roster.Current()
	for o := range members.All() {
		if heard := &p.Statuses[o]; heard.Heard {
			members |= entry.FirstOutposts(len(p.Statuses)) &^ heard.Roster.Vacant &^ p.Roster.Left
		}
	}
	for o := range members.All() {
		if heard := &p.Statuses[o]; o != newcomer && (!heard.Heard || heard.Frozen || heard.LastClosing != p.Closings.ID() || heard.Roster.Vacant.Has(newcomer)) {
			unaware |= 1 << o
		}
	}
	return unaware
}

// LatestClock is the latest time that another member has both shown and promised.
func (p *RosterProgress) LatestClock() (latest entry.Time) {
	for o := range p.Roster.Current().All() {
		if heard := &p.Statuses[o]; o != p.Home {
			latest = max(latest, min(heard.Clock, entry.Time(heard.Watermarks[o])))
		}
	}
	return latest
}

// Payers has the outposts that a leaver may still get payments from.
func (p *RosterProgress) Payers(leaver entry.Outpost) entry.Outposts {
	return p.Roster.Payers(p.Closings.Name(leaver, p.Roster.First(entry.Leave, leaver).Number), p.Final.Counts)
}

// standingOf gives an outpost's state, and the outposts that it waits for.
func (p *RosterProgress) standingOf(o entry.Outpost) (state, step string, awaited entry.Outposts) {
	r := &p.Roster
	sponsor, _ := r.Sponsor()
	switch heard := &p.Statuses[o]; {
	case r.Retired().Has(o):
		return api.MemberRetired, "", 0
	case o == p.Home && p.Sealed():
		return api.MemberLeaving, roster.StepOnceLeft, p.Lacking()
	case r.Left.Has(o):
		return api.MemberLeaving, roster.StepOnceLeft, p.Unfinished(o)
	case r.Leaving.Has(o) && p.Payers(o) != 0:
		return api.MemberLeaving, "every payment to it must be final", p.Payers(o)
	case r.Leaving.Has(o) && r.First(entry.WindUp, o) == nil && p.CutOff(o) != 0:
		return api.MemberLeaving, "the outposts that stay need another path between them", p.CutOff(o)
	case r.Leaving.Has(o) && r.First(entry.WindUp, o) == nil && p.Ahead(o) != 0:
		return api.MemberLeaving, "outposts that began to leave earlier may need it as a relay, so they retire first", p.Ahead(o)
	case r.Leaving.Has(o):
		const step = "it closes its accounts into %s, which must be open at an outpost that stays, and waits for any payments' details that are on their way to or from it"
		return api.MemberLeaving, fmt.Sprintf(step, p.Net.FormatAccount(r.Into(o))), 0
	case r.Vacant.Has(o) && p.Eclipses(o) != 0:
		return api.MemberJoining, roster.StepWhileEclipsed, p.Eclipses(o)
	case r.Vacant.Has(o):
		return api.MemberJoining, roster.StepWhileVacant, 1 << sponsor
	case r.First(entry.Join, o) == nil || heard.Heard && !heard.Roster.Aside || p.View.Count(o) > 0:
		return api.MemberActive, "", 0
	case p.Unaware(o) != 0:
		return api.MemberJoining, "every outpost must report its join", p.Unaware(o)
	}
	return api.MemberJoining, "it catches up with the history", 0
}

// Membership is an outpost's standing as the API gives it.
func (p *RosterProgress) Membership(o entry.Outpost) *api.Membership {
	state, step, awaited := p.standingOf(o)
	out := &api.Membership{State: state, Step: step}
	// Nothing is final at a newcomer, so it can't tell that it has all of an outpost that has retired.
	for other := range (awaited & p.Net.Active()).All() {
		out.WaitingFor = append(out.WaitingFor, p.Net.Name(other))
	}
	return out
}
