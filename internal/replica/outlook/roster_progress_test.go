package outlook

import (
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/roster"
	"meridian.example/meridian/internal/replica/status"
)

// behindTwoRelays links Vesta to Juno, and to Mars, which has planned a blackout.
func behindTwoRelays() (p *RosterProgress, mars, juno, vesta entry.Outpost) {
	const earth, luna, ceres, outposts = 0, 1, 2, 6
	mars, juno, vesta = 3, 4, 5
	p = &RosterProgress{Net: &network.Network{Outposts: make([]network.Outpost, outposts)}, Summary: &ledger.Summary{}, Statuses: make([]status.Outpost, outposts)}
	for _, ends := range [][2]entry.Outpost{{earth, luna}, {earth, ceres}, {earth, mars}, {earth, juno}, {mars, vesta}, {juno, vesta}} {
		p.Net.Links = append(p.Net.Links, network.Link{From: ends[0], To: ends[1]}, network.Link{From: ends[1], To: ends[0]})
	}
	p.Roster.Members = make([]roster.Member, outposts)
	p.Statuses[mars].Plans = []ledger.Plan{ledger.NewPlan(entry.Time(time.Hour), time.Hour, ledger.DefaultNotice, 0)}
	return p, mars, juno, vesta
}

func TestAnOutpostThatHasNotJoinedIsNoSecondRelay(t *testing.T) {
	p, mars, juno, vesta := behindTwoRelays()
	for vacant, want := range map[entry.Outposts]entry.Outposts{1 << vesta: 0, 1<<juno | 1<<vesta: 1 << mars} {
		if p.Roster.Vacant = vacant; p.Eclipses(vesta) != want {
			t.Errorf("with the outposts %b yet to join, the relays %b cut Vesta off, want %b", vacant, p.Eclipses(vesta), want)
		}
	}
}

func TestAJoinWaitsOnlyIfEveryRelayIsDarkAtOnce(t *testing.T) {
	const luna, mars, juno, vesta = 1, 3, 4, 5
	hours := func(from, to time.Duration) []ledger.Plan {
		return []ledger.Plan{ledger.NewPlan(entry.Time(from*time.Hour), (to-from)*time.Hour, ledger.DefaultNotice, 0)}
	}
	type plans = map[entry.Outpost][]ledger.Plan
	const both = 1<<mars | 1<<juno
	for name, c := range map[string]struct {
		plans
		now  time.Duration
		want entry.Outposts
	}{
		"the same blackout":             {plans{mars: hours(1, 5), juno: hours(1, 5)}, 0, both},
		"overlapping blackouts":         {plans{mars: hours(1, 5), juno: hours(3, 8)}, 0, both},
		"during the overlap":            {plans{mars: hours(1, 5), juno: hours(3, 8)}, 4, both},
		"after the overlap":             {plans{mars: hours(1, 5), juno: hours(3, 8)}, 5, 0},
		"one after the other":           {plans{mars: hours(1, 5), juno: hours(6, 8)}, 0, 0},
		"a bystander and one relay":     {plans{mars: hours(1, 5), luna: hours(1, 5)}, 0, 0},
		"a bystander and both relays":   {plans{mars: hours(1, 5), juno: hours(1, 5), luna: hours(1, 5)}, 0, both},
		"the newcomer plans either one": {plans{mars: hours(1, 5), juno: hours(3, 8), vesta: hours(1, 5)}, 0, 0},
		"the newcomer plans too little": {plans{mars: hours(1, 5), juno: hours(3, 8), vesta: hours(1, 4)}, 0, both},
	} {
		p, _, _, _ := behindTwoRelays()
		p.Roster.Vacant, p.Reading = 1<<vesta, entry.Time(c.now*time.Hour)
		for o, planned := range c.plans {
			p.Statuses[o].Plans = planned
		}
		if got := p.Eclipses(vesta); got != c.want {
			t.Errorf("%s: the relays %b hold the join back, want %b", name, got, c.want)
		}
	}
}

// Nothing is final at a newcomer, so it can't tell that an outpost which has retired has no more payments.
func TestNobodyIsSaidToWaitForAnOutpostThatHasRetired(t *testing.T) {
	const luna, ceres = 1, 2
	p, mars, _, vesta := behindTwoRelays()
	for o := range p.Net.Outposts {
		p.Net.Outposts[o].Name = string(rune('a' + o))
	}
	p.Home, p.Net.Outposts[luna].Edition, p.Final.Counts = vesta, network.Retired, make([]entry.Number, len(p.Statuses))
	p.Roster.Note(roster.Event{Motion: entry.Motion{Act: entry.Leave, Of: ceres}, Stream: ceres, Number: 1, Stamp: 1})
	if got := p.Membership(ceres).WaitingFor; slices.Contains(got, p.Net.Name(luna)) || !slices.Contains(got, p.Net.Name(mars)) {
		t.Errorf("the leaver waits for %v", got)
	}
}
