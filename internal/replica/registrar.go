package replica

import (
	"encoding/json"
	"fmt"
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
	"meridian.example/meridian/internal/replica/outlook"
	"meridian.example/meridian/internal/replica/status"
)

const (
	// sitesAtOnce keeps a status to a few kilobytes.
	sitesAtOnce = 4
	// leaverSilence is how long the others leave it to an outpost that has left to close its own links.
	leaverSilence = time.Hour
)

// registrar reads the other outposts' reports for the roster (R22). It spreads sites, and at the leader
// commits each step of a join or a leave that rests on what was heard.
type registrar struct {
	place
	state    *state
	recalled []roster.Site
	links    linkReports
	reporter interface{ Newest() []status.Outpost }
	control  committer

	committing atomic.Bool
	leavers    lastCopies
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
	for _, heard := range g.links.Status().Outposts {
		reported |= 1 << heard.Peer.From
		news := status.ReadRosterNews(&wire.Reader{Rest: heard.Peer.Data}, g.net.Founders())
		// Each neighbour has its own share, or a dark one would hold up the rest.
		for i, room := 0, sitesAtOnce; neighbours.Has(heard.Peer.From) && i < len(r.Sites) && room > 0; i++ {
			if news.Lacks(&r.Sites[i]) {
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
	news, l := status.ReadRosterNews(&r, g.net.Founders()), g.state.ledger.Load()
	if len(news.Sites) == 0 || l == nil || l.Format() < ledger.Format5 {
		return
	}
	var sites []roster.Site
	own := l.Summary()
	peer, err := status.DecodePeer(r.Rest, len(news.Editions))
	if err != nil || mayBeLost(own, heard.From, &peer) || json.Unmarshal(news.Sites, &sites) != nil {
		return
	}
	sites = slices.DeleteFunc(sites, func(s roster.Site) bool { // a restore asks only the outposts that still have links
		return s.Slot == heard.From && s.Edition == network.Retired && (own.Answer.Frozen() || g.mayHaveLastCopy(heard.From, &peer, own))
	})
	if slices.ContainsFunc(sites, func(s roster.Site) bool { return own.Roster.Lacks(&s) }) {
		g.propose(&roster.Command{Adopt: sites})
	}
}

// mayHaveLastCopy reports whether a leaver's links must stay open, since it holds entries that this outpost lacks.
func (g *registrar) mayHaveLastCopy(leaver entry.Outpost, peer *status.Peer, own *ledger.Summary) bool {
	return g.leavers.awaited(g.home, leaver, peer, own, g.quiet())
}

// quiet gives, by slot, how long ago each outpost's last report came.
func (g *registrar) quiet() []time.Duration {
	quiet := slices.Repeat([]time.Duration{network.Unreachable}, entry.MaxOutposts)
	for _, heard := range g.links.Status().Outposts {
		quiet[heard.Peer.From] = heard.Quiet
	}
	return quiet
}

// mayBeLost reports whether a status may come from a life that has ended. A sponsor's next life would know nothing of a slot that it gave out.
func mayBeLost(own *ledger.Summary, from entry.Outpost, peer *status.Peer) bool {
	lives := own.Answer.Promised.Lives
	since, behind := own.Closings.Since(peer.Answer.LastClosing)
	return int(from) < len(lives) && lives[from] != 0 && lives[from] != peer.Answer.Life && !peer.Answer.Recovering ||
		behind && !peer.Answer.Recovering && since.Kept(from) != closing.Uncut
}

// propose drops a command that fails, since the next report brings it up again.
func (g *registrar) propose(c *roster.Command) {
	if c != nil && !g.committing.Swap(true) {
		g.control.commit(ledger.Control{Roster: c}, func(error) { g.committing.Store(false) })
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
	p := g.progress(s)
	if p == nil {
		return nil
	}
	switch {
	case r.Stage == roster.Knocking && !r.Vacant.Has(g.home) && p.Unaware(g.home) == 0:
		return &roster.Command{Welcome: &roster.Reports{LastClosing: s.Closings.ID(), Clock: p.LatestClock()}}
	case !s.Fit && (!r.Joining() || !r.Left.Has(g.home)): // a newcomer that is restored after its last entry is never admitted again
		return nil
	case r.First(entry.Leave, g.home).Within(s.Final.Counts) && r.First(entry.WindUp, g.home) == nil && p.Payers(g.home)|p.CutOff(g.home)|p.Ahead(g.home) == 0:
		return &roster.Command{WindUp: true}
	}
	return g.nextForOthers(p)
}

// progress is nil for a moment as the roster grows.
func (g *registrar) progress(s *ledger.Summary) *outlook.RosterProgress {
	slots := len(s.Roster.Members)
	p := &outlook.RosterProgress{Net: g.Network().UpTo(slots), Home: g.home, Summary: s, Statuses: g.reporter.Newest()}
	if len(p.Net.Outposts) != slots || len(p.Statuses) != slots {
		return nil
	}
	return p
}

// sealed reports whether this outpost has left, and must take in no more entries.
func (g *registrar) sealed(s *ledger.Summary) bool {
	if !s.Roster.Left.Has(g.home) || s.Answer.Frozen() {
		return false
	}
	p := g.progress(s)
	return p != nil && p.Sealed()
}

// nextForOthers lets a newcomer in, or closes the links of an outpost that has left.
func (g *registrar) nextForOthers(p *outlook.RosterProgress) *roster.Command {
	r, quiet := &p.Roster, g.quiet()
	var stuck entry.Outposts
	for _, heard := range g.links.Status().Outposts {
		o := heard.Peer.From
		if peer, err := g.readStatus(heard.Peer.Data, len(p.Statuses)); err == nil && r.Left.Has(o) && staysFrozen(p.Closings, o, &peer.Answer) && !g.mayHaveLastCopy(o, &peer, p.Summary) {
			stuck |= 1 << o
		}
	}
	// A leaver's silence counts only up to the frontier, and to each member's last report, which is earlier if that member has made a promise.
	// Any member may have been destroyed since, and the leaver may have the last copy of its entries.
	lag := max(p.Reading.Sub(entry.Time(p.Frontier)), 0)
	for o := range entry.Outpost(len(p.Statuses)) {
		if o != g.home && !(r.Vacant | r.Left).Has(o) {
			lag = max(lag, quiet[o])
		}
	}
	for o := range (r.Left &^ r.Retired()).All() {
		// This replica can't tell how long a leaver was silent before it began to listen.
		due := min(quiet[o], g.links.Status().Listened)-lag > leaverSilence || stuck.Has(o)
		if o == g.home {
			due = p.Sealed() && p.Lacking() == 0
		}
		if due && p.Unfinished(o) == 0 {
			site := r.Site(o)
			site.Edition = network.Retired
			return &roster.Command{Adopt: []roster.Site{site}}
		}
	}
	if sponsor, duty := r.Sponsor(); sponsor != g.home || duty != nil && !duty.Within(p.Final.Counts) {
		return nil
	}
	for o := range (r.Vacant &^ r.Retired()).All() {
		if heard := &p.Statuses[o]; quiet[o] < outlook.HeardWithin && heard.Heard && !heard.Frozen && heard.LastClosing == p.Closings.ID() && p.KeepsTime(o) && p.Eclipses(o) == 0 {
			return &roster.Command{Join: &entry.Motion{Of: o, Start: entry.Stamp(p.Reading.Add(p.LongestRoundTrip(o)))}}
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

// keepsPaths fails if the other outposts would not stay connected after a leave, or without a newcomer that is turned away.
// It also fails if that newcomer's join may only be missing from the copy that this outpost is restored from.
func (r *Replica) keepsPaths(c *roster.Command) error {
	if c == nil || c.Leave.None() && c.Withdraw == nil {
		return nil
	}
	p := r.reporter.RosterProgress(r.reporter.Newest())
	if p == nil {
		return ErrUnavailable
	}
	refuse := func(without, a, b entry.Outpost) error {
		return fmt.Errorf("%w: without %s, no path of links would join %s and %s", ledger.ErrControl, p.Net.Name(without), p.Net.Name(a), p.Net.Name(b))
	}
	if c.Withdraw != nil {
		if holders := slices.Collect(r.closer.mayHoldJoin(p.Summary, *c.Withdraw).All()); p.Recovering && r.leading.Load() && len(holders) > 0 {
			return fmt.Errorf("%w: %s may have joined, since %s has not reported lacking its join", ledger.ErrControl, p.Net.Name(*c.Withdraw), p.Net.Name(holders[0]))
		}
		if gap, found := p.Net.Gap(p.Net.Active() &^ (1 << *c.Withdraw)); found && p.Roster.Vacant.Has(*c.Withdraw) {
			return refuse(*c.Withdraw, gap.From, gap.To)
		}
	} else if apart := slices.Collect(p.CutOff(r.home).All()); len(apart) > 0 && !p.Roster.Leaving.Has(r.home) {
		return refuse(r.home, apart[0], apart[1])
	}
	return nil
}
