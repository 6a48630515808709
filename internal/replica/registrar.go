package replica

import (
	"encoding/json"
	"slices"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/ledger/roster"
	"meridian.example/meridian/internal/link"
)

const (
	// sitesAtOnce keeps a status to a few kilobytes.
	sitesAtOnce = 4
	// heardWithin is how lately, in mission time, a sponsor must have heard a newcomer. Reports come every 10 to 40 seconds.
	heardWithin = 5 * time.Minute
	// leaverSilence is how long the others leave it to an outpost that has left to close its own links.
	leaverSilence = time.Hour
)

// registrar reads the other outposts' reports for the roster (R22). It spreads sites, and at the leader
// commits each step of a join or a leave that rests on what was heard.
type registrar struct {
	place
	state    *state
	recalled []roster.Site
	reports  func() []link.OutpostStatus
	statuses func() []OutpostStatus
	commit   func(ledger.Control, func(error))

	committing atomic.Bool
}

// lacked lists the first few sites that a neighbour's last status lacks. A neighbour that has not
// been heard gets this outpost's own site, since its reports may be going to the one before.
func (g *registrar) lacked(r *roster.Roster) (sites []roster.Site) {
	var wanted, neighbours, reported entry.Outposts
	for _, l := range g.Network().Links {
		if l.From == g.home {
			neighbours |= 1 << l.To
		}
	}
	for _, heard := range g.reports() {
		reported |= 1 << heard.Peer.From
		news := readRosterNews(&wire.Reader{Rest: heard.Peer.Data}, g.net.Founders())
		// Each neighbour has its own share, or a dark one would hold up the rest.
		for i, room := 0, sitesAtOnce; neighbours.Has(heard.Peer.From) && i < len(r.Sites) && room > 0; i++ {
			if news.lacks(&r.Sites[i]) {
				wanted, room = wanted|1<<r.Sites[i].Slot, room-1
			}
		}
	}
	if neighbours&^reported != 0 && r.Site(g.home).Edition != 0 {
		wanted |= 1 << g.home
	}
	for slot := range wanted.All() {
		sites = append(sites, r.Site(slot))
	}
	return sites
}

// attend commits the next command that is due, if this replica is the leader.
func (g *registrar) attend() {
	if l := g.state.ledger.Load(); l != nil && g.state.leading.Load() && l.Format() >= ledger.Format5 {
		g.propose(g.next(l.Summary()))
	}
}

// hear adopts the new sites in a status. Until that is done, nothing else in the status can be read.
func (g *registrar) hear(heard link.PeerStatus) {
	r := wire.Reader{Rest: heard.Data}
	news, l := readRosterNews(&r, g.net.Founders()), g.state.ledger.Load()
	if len(news.sites) == 0 || l == nil || l.Format() < ledger.Format5 {
		return
	}
	var sites []roster.Site
	own := l.Summary()
	peer, err := decodePeerStatus(r.Rest, len(news.editions))
	if err != nil || mayBeLost(own, heard.From, &peer) || json.Unmarshal(news.sites, &sites) != nil {
		return
	}
	if own.Recovering { // a leaver that still answers may have the last copy of any stream, so its link stays open
		sites = slices.DeleteFunc(sites, func(s roster.Site) bool { return s.Slot == heard.From && s.Edition == network.Retired })
	}
	if slices.ContainsFunc(sites, func(s roster.Site) bool { return own.Roster.Lacks(&s) }) {
		g.propose(&roster.Command{Adopt: sites})
	}
}

// mayBeLost reports whether a status may come from a life that has ended. A sponsor's next life would know nothing of a slot that it gave out.
func mayBeLost(own *ledger.Summary, from entry.Outpost, peer *peerStatus) bool {
	lives := own.Answer.Promised.Lives
	since, behind := own.Closings.Since(peer.answer.LastClosing)
	return int(from) < len(lives) && lives[from] != 0 && lives[from] != peer.answer.Life && !peer.answer.Recovering ||
		behind && !peer.answer.Recovering && since.Kept(from) != closing.Uncut
}

// propose drops a command that fails, since the next report brings it up again.
func (g *registrar) propose(c *roster.Command) {
	if c != nil && !g.committing.Swap(true) {
		g.commit(ledger.Control{Roster: c}, func(error) { g.committing.Store(false) })
	}
}

func (g *registrar) next(s *ledger.Summary) *roster.Command {
	r := &s.Roster
	if sites := forgotten(g.recalled, r); s.Recovering && len(sites) > 0 {
		return &roster.Command{Adopt: sites}
	}
	if r.Vacant|r.Leaving == r.Retired() && r.Stage != roster.Knocking || s.Answer.Frozen() {
		return nil
	}
	p := rosterProgress{g.Network().UpTo(len(r.Members)), g.home, s, g.statuses()}
	if len(p.net.Outposts) != len(r.Members) || len(p.statuses) != len(r.Members) {
		return nil
	}
	switch {
	case r.Stage == roster.Knocking && !r.Vacant.Has(g.home) && p.unaware(g.home) == 0:
		return &roster.Command{Welcome: &roster.Reports{LastClosing: s.Closings.ID(), Clock: p.latestClock()}}
	case !s.Fit:
		return nil
	case r.First(entry.Leave, g.home).Within(s.Final.Counts) && r.First(entry.WindUp, g.home) == nil && p.payers(g.home) == 0 && p.cutOff(g.home) == 0:
		return &roster.Command{WindUp: true}
	}
	return g.nextForOthers(&p)
}

// nextForOthers lets a newcomer in, or closes the links of an outpost that has left.
func (g *registrar) nextForOthers(p *rosterProgress) *roster.Command {
	r := &p.Roster
	quiet := slices.Repeat([]time.Duration{network.Unreachable}, entry.MaxOutposts)
	var frozen entry.Outposts
	for _, heard := range g.reports() {
		quiet[heard.Peer.From] = heard.Quiet
		if peer, err := g.readStatus(heard.Peer.Data, len(p.statuses)); err == nil && staysFrozen(p.Closings, heard.Peer.From, &peer.answer) {
			frozen |= 1 << heard.Peer.From
		}
	}
	for o := range (r.Left &^ r.Retired()).All() {
		if (o == g.home || quiet[o] > leaverSilence || frozen.Has(o)) && p.unfinished(o) == 0 {
			site := r.Site(o)
			site.Edition = network.Retired
			return &roster.Command{Adopt: []roster.Site{site}}
		}
	}
	if sponsor, duty := r.Sponsor(); sponsor != g.home || duty != nil && !duty.Within(p.Final.Counts) {
		return nil
	}
	for o := range (r.Vacant &^ r.Retired()).All() {
		if heard := &p.statuses[o]; quiet[o] < heardWithin && heard.Heard && !heard.Frozen && heard.LastClosing == p.Closings.ID() && p.keepsTime(o) && p.eclipses(o) == 0 {
			return &roster.Command{Join: &entry.Motion{Of: o, Start: entry.Stamp(p.Reading.Add(p.longestRoundTrip(o)))}}
		}
	}
	return nil
}

// staysFrozen reports whether an outpost waits for a closing that has not come. A leaver then can't close its own links.
// If that closing is known here, the outpost's status is only out of date.
func staysFrozen(known closing.Closings, o entry.Outpost, a *closing.Answer) bool {
	since, related := known.Since(a.LastClosing)
	freed := related && len(since) > 0 && !a.Halted && (!a.Recovering || a.Life == known.Current(o))
	return a.Frozen() && !freed
}
