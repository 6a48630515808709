package outlook

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
)

// CutOff has two outposts that would have no path without a leaver. That is so once the earlier leavers have gone, or until they have.
// An outpost that has not joined needs a path too. It is no path for the members, since it may never start.
func (p *RosterProgress) CutOff(leaver entry.Outpost) entry.Outposts {
	rest := p.Net.Active() &^ (1 << leaver)
	staying := rest &^ p.Roster.LeavingBefore(leaver)
	for _, some := range []entry.Outposts{staying &^ p.Roster.Vacant, rest &^ p.Roster.Vacant, staying, rest} {
		if gap, found := p.Net.Gap(some); found {
			return 1<<gap.From | 1<<gap.To
		}
	}
	return 0
}

// Ahead has the earlier leavers that must retire before a leaver winds up.
//
// Two leavers that go at once may each count on the other as the path to a third. So while an earlier leaver has no path through
// the outposts that stay, they go one at a time, in the order of the history. One that can't go without cutting others off loses its turn.
func (p *RosterProgress) Ahead(leaver entry.Outpost) (ahead entry.Outposts) {
	earlier := p.Roster.LeavingBefore(leaver) & p.Net.Active()
	staying := p.Net.Active() &^ (p.Roster.Leaving | p.Roster.Vacant)
	relayed := false
	for o := range earlier.All() {
		if _, found := p.Net.Gap(staying | 1<<o); found {
			relayed = true
		}
		if p.Roster.First(entry.WindUp, o) != nil || p.CutOff(o) == 0 {
			ahead |= 1 << o
		}
	}
	if !relayed {
		return 0
	}
	return ahead
}

// Unfinished has the members that have yet to report a leaver's last entry as final.
func (p *RosterProgress) Unfinished(leaver entry.Outpost) (unfinished entry.Outposts) {
	for o := range p.Roster.Current().All() {
		if heard := &p.Statuses[o]; !heard.Roster.Gone.Has(leaver) || heard.Frozen {
			unfinished |= 1 << o
		}
	}
	return unfinished
}

// Sealed reports whether this outpost has left, and takes in no more entries. A home can be destroyed at any moment, so a leaver that
// went on taking them in could never know that it has no last copy. A restore elsewhere opens it again, until it has that closing.
func (p *RosterProgress) Sealed() bool {
	r := &p.Roster
	switch {
	case !r.Left.Has(p.Home) || !r.Joining() && !r.First(entry.Last, p.Home).Within(p.Final.Counts):
		return false
	case r.Retired().Has(p.Home):
		return true
	}
	return p.Unfinished(p.Home) == 0 && !slices.ContainsFunc(slices.Collect(p.heirs().All()), func(o entry.Outpost) bool {
		return p.Statuses[o].LastClosing != p.Closings.ID()
	})
}

// heirs has the members that can take over a leaver's copies. A sealed leaver learns only from reports that another has gone too.
func (p *RosterProgress) heirs() entry.Outposts {
	heirs := p.Roster.Current()
	for o := range p.Statuses {
		heirs &^= p.Statuses[o].Roster.Gone
	}
	return heirs
}

// Lacking has the members that this outpost waits for before it retires. All that it holds of a stream must be at one of them
// that is not the stream's home.
func (p *RosterProgress) Lacking() (lacking entry.Outposts) {
	heirs := p.heirs()
	for s, held := range p.Statuses[p.Home].Held {
		others := heirs &^ (1 << s)
		if !slices.ContainsFunc(slices.Collect(others.All()), func(o entry.Outpost) bool {
			return held == 0 || s < len(p.Statuses[o].Held) && p.Statuses[o].Held[s] >= held
		}) {
			lacking |= others
		}
	}
	return lacking
}
