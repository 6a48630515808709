package replica

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/roster"
)

// behindTwoRelays links Vesta to Juno, and to Mars, which has planned a blackout.
func behindTwoRelays() (p *rosterProgress, mars, juno, vesta entry.Outpost) {
	const earth, luna, ceres, outposts = 0, 1, 2, 6
	mars, juno, vesta = 3, 4, 5
	p = &rosterProgress{net: &network.Network{Outposts: make([]network.Outpost, outposts)}, Summary: &ledger.Summary{}, statuses: make([]OutpostStatus, outposts)}
	for _, ends := range [][2]entry.Outpost{{earth, luna}, {earth, ceres}, {earth, mars}, {earth, juno}, {mars, vesta}, {juno, vesta}} {
		p.net.Links = append(p.net.Links, network.Link{From: ends[0], To: ends[1]}, network.Link{From: ends[1], To: ends[0]})
	}
	p.Roster.Members = make([]roster.Member, outposts)
	p.statuses[mars].Plans = []ledger.Plan{ledger.NewPlan(entry.Time(time.Hour), time.Hour, ledger.DefaultNotice, 0)}
	return p, mars, juno, vesta
}

func TestAnOutpostThatHasNotJoinedIsNoSecondRelay(t *testing.T) {
	p, mars, juno, vesta := behindTwoRelays()
	for vacant, want := range map[entry.Outposts]entry.Outposts{1 << vesta: 0, 1<<juno | 1<<vesta: 1 << mars} {
		if p.Roster.Vacant = vacant; p.eclipses(vesta) != want {
			t.Errorf("with the outposts %b yet to join, the relays %b cut Vesta off, want %b", vacant, p.eclipses(vesta), want)
		}
	}
}

func TestKnownIssueTwoDarkRelaysEachCountAsAWayRoundTheOther(t *testing.T) {
	p, mars, juno, vesta := behindTwoRelays()
	p.statuses[juno].Plans, p.Roster.Vacant = p.statuses[mars].Plans, 1<<vesta
	knowntest.ExpectFailure(t, p.eclipses(vesta) != 0, "the relays %b hold the join back", p.eclipses(vesta))
}
