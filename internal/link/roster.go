package link

import (
	"errors"
	"slices"

	"meridian.example/meridian/internal/base/advice"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/parcel"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/storage/block"
)

// Outposts learn of a change to the roster at different times (R22). So a payload with announcements says how many
// slots its sender knows, and its receiver fits it to its own. A link that the change doesn't touch loses nothing by it.

// ends is the network and this outpost's links, for the goroutines outside the control loop. It never changes once it is stored.
type ends struct {
	net *network.Network
	in  []*receiver
	out []*sender
}

// net is the network as the roster now has it.
func (l *Links) net() *network.Network { return l.ends.Load().net }

// receiverFrom is nil if no link leads here from that outpost. Any goroutine may call it.
func (l *Links) receiverFrom(far entry.Outpost) *receiver {
	if in := l.ends.Load().in; int(far) < len(in) {
		return in[far]
	}
	return nil
}

// FollowNetwork has the links take up Holdings.Network, even if they have had no link to attend to so far.
func (l *Links) FollowNetwork() { l.control.Post(func() { l.followNetwork(l.Ledger.Holdings()) }) }

// followNetwork opens the links that are new in h, closes those that are gone, and makes room for new streams.
func (l *Links) followNetwork(h *Holdings) {
	if h == nil || h.Network == nil || h.Network == l.net() {
		return
	}
	n := len(h.Network.Outposts)
	l.inbox.widen(n)
	l.announcer.widen(n)
	l.held, l.aged, l.aging = entry.Fit(l.held, n), entry.Fit(l.aged, n), entry.Fit(l.aging, n)
	l.openings, l.withheld, l.source.flooded = entry.Fit(l.openings, n), entry.Fit(l.withheld, n), entry.Fit(l.source.flooded, n)
	for _, s := range l.out {
		s.repair.timeline.widen(n)
		for _, f := range s.live.flights {
			f.entries = entry.Fit(f.entries, n)
		}
	}
	for _, was := range l.net().Links {
		if !slices.Contains(h.Network.Links, was) {
			delete(l.learned, was.ID())
		}
	}
	l.openLinks(h.Network)
	if l.routes != nil { // or else the first tick is yet to come
		l.routes, l.nextReport, l.nextRound = nil, 0, 0
		l.routes = l.newRoutes(l.now())
	}
}

// openLinks makes this outpost's links those of n. It keeps each that is unchanged.
func (l *Links) openLinks(n *network.Network) {
	was := ends{n, l.in, l.out}
	l.ends.Store(&was)
	l.in, l.out = make([]*receiver, len(n.Outposts)), nil
	for _, link := range n.Links {
		switch kept := slices.IndexFunc(was.out, func(s *sender) bool { return s.link == link }); {
		case kept >= 0:
			was.out[kept].findPlace()
			l.out = append(l.out, was.out[kept])
		case link.From == l.Home:
			l.out = append(l.out, l.newSender(link, l.keyOf(link)))
		case link.To == l.Home:
			if l.in[link.From] = l.receiverFrom(link.From); l.in[link.From] == nil || l.in[link.From].link != link {
				l.in[link.From] = l.newReceiver(link, l.keyOf(link))
			}
		}
	}
	for _, s := range was.out {
		if !slices.Contains(l.out, s) {
			s.reset()
		}
	}
	l.absences.outposts.Store(int32(len(n.Outposts)))
	l.ends.Store(&ends{n, l.in, l.out})
	if len(n.Links) > 0 && !l.ticking {
		l.ticking = true
		l.control.Post(l.tick)
	}
}

func (b *inbox) widen(n int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.watermarks, b.relayed, b.sampled = entry.Fit(b.watermarks, 2*n), entry.Fit(b.relayed, n), entry.Fit(b.sampled, n)
	b.statuses, b.outranked = entry.Fit(b.statuses, n), entry.Fit(b.outranked, n)
}

func (a *announcer) widen(n int) {
	a.reports, a.watermarks, a.growth = entry.Fit(a.reports, n), entry.Fit(a.watermarks, 2*n), entry.Fit(a.growth, n)
	a.arrived, a.renewed, a.renewedBy = entry.Fit(a.arrived, n), entry.Fit(a.renewed, n), entry.Fit(a.renewedBy, n)
	for from, r := range a.reports {
		a.reports[from] = r.fit(n)
	}
}

func (t *timeline) widen(n int) {
	t.ripe = entry.Fit(t.ripe, n)
	for i := range t.moments {
		t.moments[i].newest = entry.Fit(t.moments[i].newest, n)
	}
}

// fit gives the report for a roster of n slots.
func (r *report) fit(n int) *report {
	if r == nil || len(r.held) == n {
		return r
	}
	fitted := *r
	fitted.held = entry.Fit(r.held, n)
	fitted.inbound = slices.DeleteFunc(slices.Clone(r.inbound), func(h inboundState) bool { return int(h.from) >= n })
	return &fitted
}

// fit drops what a payload says of slots beyond the first n.
func (p *payload) fit(n int) {
	p.pieces = slices.DeleteFunc(p.pieces, func(piece block.Piece) bool { return int(piece.Stream) >= n })
	p.parcels = slices.DeleteFunc(p.parcels, func(c parcel.Parcel) bool { return int(max(c.Stream, c.To)) >= n })
	p.watermarks = slices.DeleteFunc(p.watermarks, func(m StreamWatermark) bool { return int(m.Stream) >= n })
	p.advices = slices.DeleteFunc(p.advices, func(c advice.Chunk) bool { return len(c.Counts) > n })
	p.reports = slices.DeleteFunc(p.reports, func(r *report) bool { return int(r.from) >= n })
	for i, r := range p.reports {
		p.reports[i] = r.fit(n)
	}
}

// rosterMark stands for the first so many slots of a roster. Sum adds up their incarnations, which are random.
type rosterMark struct {
	slots int
	sum   entry.Incarnation
}

func markOf(outposts []network.Outpost) rosterMark {
	m := rosterMark{slots: len(outposts)}
	for i := range outposts {
		m.sum += outposts[i].Incarnation
	}
	return m
}

// appendRoster begins a payload's announcements. It appends nothing until an outpost has been added.
func (l *Links) appendRoster(payload []byte) []byte {
	if len(l.in) == l.founders {
		return payload
	}
	m := markOf(l.net().Outposts)
	return wire.Uint(wire.Uint(append(payload, tagRoster), m.slots), m.sum)
}

func readRosterMark(r *wire.Reader) rosterMark {
	return rosterMark{int(r.Below(entry.MaxOutposts + 1)), entry.Incarnation(r.Uint())}
}

var errOtherRoster = errors.New("the sender has another outpost in one of this roster's slots")

// agreesWith reports whether a sender's roster may be this outpost's, at another size.
func (l *Links) agreesWith(m rosterMark) bool {
	if m.slots > len(l.in) || markOf(l.net().Outposts[:m.slots]) == m {
		return true
	}
	l.refuse(errOtherRoster)
	l.warn("refusing datagrams, since two outposts were given one slot; restore the side whose newcomer has not joined", "err", errOtherRoster)
	return false
}
