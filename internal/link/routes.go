package link

import (
	"cmp"
	"math"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

// belief is whether a link is thought to be lit, since when, and as of when. Both times are when
// datagrams were sent, not received, so asOf is always at least a light time ago.
type belief struct {
	lit         bool
	since, asOf time.Duration
	gap         bool // it is not lit, and the contact plan says so too
}

// outage reports whether the link is dark for no planned reason.
func (b belief) outage() bool { return !b.lit && !b.gap }

// lastObserved is a link's state as its receiver last saw it.
func (l *Links) lastObserved(id network.LinkID, now time.Duration) (b belief, ok bool) {
	h, at, ok := l.lastState(id, now)
	return belief{lit: h.lit, since: at - h.lasted, asOf: at}, ok
}

// lastState is the newest word of a link's receiver, and when what was then arriving had been sent.
func (l *Links) lastState(id network.LinkID, now time.Duration) (h inboundState, at time.Duration, ok bool) {
	link, ok := l.net().Link(id)
	if !ok {
		return h, 0, false
	}
	at = now
	if in := l.in[id.From]; id.To == l.Home && in != nil {
		h = in.inboundState(now)
	} else if h, ok = l.announcer.reports[id.To].inboundState(id.From); ok {
		at = l.announcer.reports[id.To].made
	}
	return h, at - l.conditions(link, now).delay, ok
}

// believe decides whether a link is lit. It is dark in a planned gap.
func (l *Links) believe(id network.LinkID, now time.Duration) belief {
	if l.schedule.gap(id, now) {
		return belief{gap: true, since: now, asOf: now}
	}
	return l.weighEvidence(id, now)
}

// weighEvidence chooses between what is known of a link and of its opposite. A sender learns the
// state of the opposite link a whole light time sooner than that of its own, and the two nearly
// always change together. So the opposite link decides, until the far end's report shows that this
// link differs.
func (l *Links) weighEvidence(id network.LinkID, now time.Duration) belief {
	own, haveOwn := l.evidence(id, now)
	opposite, haveOpposite := l.evidence(network.LinkID{From: id.To, To: id.From}, now)
	link, _ := l.net().Link(id)
	switch {
	case !haveOpposite && !haveOwn:
		return belief{lit: true}
	case !haveOwn:
		return opposite
	case !haveOpposite || own.asOf >= opposite.asOf:
		return own
	case own.lit == opposite.lit || opposite.since > own.asOf-min(l.timing.slack, l.timing.silenceOn(link)+l.timing.slackOn(link)):
		return opposite
	default:
		return own
	}
}

// darkCost makes a path over a dark link worse than any lit path. It is finite, so that the paths
// to an outpost with no lit link can still be ranked.
const darkCost = 1000 * time.Hour

const unreachable time.Duration = math.MaxInt64 / (4 * entry.MaxOutposts)

// routes is the quickest paths, given which links are believed lit.
type routes struct {
	links   []network.Link
	beliefs []belief        // by index in links
	delays  []time.Duration // likewise, as well as they are known
	cost    distances
	light   distances    // if all links were lit
	timed   []timedRoute // by index in links, or nil with no contact plan
	roles   [][]role     // by index in links and then by origin, for this outpost's own links
	hops    []*sender    // by destination, once nextHop has been asked
}

type distances [][]time.Duration

func (l *Links) newRoutes(now time.Duration) *routes {
	r := &routes{links: l.net().Links}
	for _, link := range r.links {
		r.beliefs = append(r.beliefs, l.believe(link.ID(), now))
		r.delays = append(r.delays, l.conditions(link, now).delay)
	}
	r.cost, r.timed = r.shortest(len(l.in), r.linkCost), l.timedRoutes(r, now)
	if l.routes != nil {
		r.light = l.routes.light
	} else {
		r.light = r.shortest(len(l.in), func(i int) time.Duration { return r.links[i].Delay + 1 })
	}
	r.roles = make([][]role, len(r.links))
	for _, s := range l.out {
		for origin := range entry.Outpost(len(l.in)) {
			r.roles[s.index] = append(r.roles[s.index], r.findRole(s.index, origin))
		}
	}
	return r
}

func (r *routes) linkCost(i int) time.Duration {
	if r.beliefs[i].lit {
		return r.delays[i] + 1 // a link of zero cost would let a path loop
	}
	return r.delays[i] + darkCost
}

func (r *routes) shortest(n int, cost func(link int) time.Duration) distances {
	d := make(distances, n)
	for a := range d {
		d[a] = make([]time.Duration, n)
		for b := range d {
			d[a][b] = unreachable
		}
		d[a][a] = 0
	}
	for i, link := range r.links {
		d[link.From][link.To] = cost(i)
	}
	for via := range d {
		for a := range d {
			for b := range d {
				d[a][b] = min(d[a][b], d[a][via]+d[via][b])
			}
		}
	}
	return d
}

// role is how much a link matters in carrying one outpost's entries and announcements to the
// link's far end.
type role int

const (
	unneeded role = iota
	standby       // the second quickest way in
	quickest
)

func (r *routes) role(link int, origin entry.Outpost) role { return r.roles[link][origin] }

func (r *routes) findRole(link int, origin entry.Outpost) role {
	switch {
	case r.timed == nil:
		return r.steadyRole(link, origin)
	case r.timed[link].freshest[origin]:
		return quickest
	default:
		return min(r.steadyRole(link, origin), standby)
	}
}

// steadyRole is a link's role if every link stays as it is now.
func (r *routes) steadyRole(link int, origin entry.Outpost) role {
	to, cost := r.links[link].To, r.cost[origin]
	// A neighbour whose own quickest path goes through the far end has nothing new to bring it.
	useful := func(from entry.Outpost) bool { return cost[to]+r.cost[to][from] > cost[from] }
	if !useful(r.links[link].From) {
		return unneeded
	}
	mine, better, alike := cost[r.links[link].From]+r.linkCost(link), 0, 0
	for i, other := range r.links {
		if other.To != to || !useful(other.From) {
			continue
		}
		if cmp.Or(cmp.Compare(cost[other.From]+r.linkCost(i), mine), cmp.Compare(r.turn(i, origin), r.turn(link, origin))) < 0 {
			better++
			// Short links mostly fan out what one long link brought, and fail when it does. So a
			// long link competes for standby only with other long links (journal/lanes.md).
			if isLong(other) || !isLong(r.links[link]) {
				alike++
			}
		}
	}
	switch {
	case better == 0:
		return quickest
	case alike < 2:
		return standby
	default:
		return unneeded
	}
}

// turn orders the equally quick links into an outpost. Every sender must come to the same order.
func (r *routes) turn(link int, origin entry.Outpost) int {
	return int(r.links[link].From ^ origin)
}

// outranks reports whether link a, and not link b, sends a shared backlog oldest first. The faster
// link does, or else the more central. This uses only the network file, so every outpost gets the
// same answer.
func (r *routes) outranks(a, b int) bool {
	remoteness := func(link network.Link) (sum time.Duration) {
		for o := range r.light {
			sum += r.light[o][link.From] + r.light[link.To][o]
		}
		return sum
	}
	x, y := r.links[a], r.links[b]
	return cmp.Or(cmp.Compare(y.Rate, x.Rate), cmp.Compare(remoteness(x), remoteness(y)), cmp.Compare(a, b)) < 0
}

// detour reports whether a reaches b at least as quickly without going through via.
func (r *routes) detour(a, b, via entry.Outpost) bool {
	return r.light[a][b] < r.light[a][via]+r.light[via][b]
}
