package link

import (
	"cmp"
	"math"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

// belief is what is known of a link, in terms of when datagrams are sent on it.
// Knowledge is always at least a light time old.
type belief struct {
	lit         bool
	since, asOf time.Duration
}

// witness is a link's state as its receiver last saw it.
func (l *Links) witness(id network.LinkID, now time.Duration) (b belief, ok bool) {
	link, ok := l.Network.Link(id)
	if !ok {
		return b, false
	}
	h, at := hearing{}, now
	if in := l.in[id.From]; id.To == l.Home && in != nil {
		h = in.hearing(now)
	} else if h, ok = l.news.reports[id.To].hearing(id.From); ok {
		at = l.news.reports[id.To].made
	}
	return belief{lit: h.lit, since: at - h.lasted - link.Delay, asOf: at - link.Delay}, ok
}

// believe judges a link. A sender hears of the opposite link a whole light time
// sooner than of its own, and the two nearly always change together. So the
// opposite link decides, until the far end shows that this one did not follow.
func (l *Links) believe(id network.LinkID, now time.Duration) belief {
	own, haveOwn := l.witness(id, now)
	opposite, haveOpposite := l.witness(network.LinkID{From: id.To, To: id.From}, now)
	switch {
	case !haveOpposite && !haveOwn:
		return belief{lit: true}
	case !haveOwn:
		return opposite
	case !haveOpposite || own.asOf >= opposite.asOf:
		return own
	case own.lit == opposite.lit || opposite.since > own.asOf-l.timing.slack:
		return opposite
	default:
		return own
	}
}

// darkCost makes a path over a dark link worse than any lit one, yet still
// ranks the paths to an outpost that has no lit link.
const darkCost = 1000 * time.Hour

// routes is the quickest paths, given which links are believed lit.
type routes struct {
	links   []network.Link
	beliefs []belief // by index in links
	cost    distances
	light   distances // if all links were lit
}

type distances [][]time.Duration

func (l *Links) newRoutes(now time.Duration) *routes {
	r := &routes{links: l.Network.Links}
	for _, link := range r.links {
		r.beliefs = append(r.beliefs, l.believe(link.ID(), now))
	}
	r.cost = r.shortest(len(l.in), r.linkCost)
	if l.routes != nil {
		r.light = l.routes.light
	} else {
		r.light = r.shortest(len(l.in), func(i int) time.Duration { return r.links[i].Delay + 1 })
	}
	return r
}

func (r *routes) linkCost(i int) time.Duration {
	if r.beliefs[i].lit {
		return r.links[i].Delay + 1 // never free, or a path could loop
	}
	return r.links[i].Delay + darkCost
}

func (r *routes) shortest(n int, cost func(link int) time.Duration) distances {
	const unreachable = math.MaxInt64 / (4 * entry.MaxOutposts)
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

// role is how much a link matters in getting an outpost's news to its far end.
type role int

const (
	unneeded role = iota
	standby       // the second quickest way in
	quickest
)

func (r *routes) role(link int, origin entry.Outpost) role {
	to, cost := r.links[link].To, r.cost[origin]
	// A neighbour that itself hears through the far end is no way in.
	useful := func(from entry.Outpost) bool { return cost[to]+r.cost[to][from] > cost[from] }
	if !useful(r.links[link].From) {
		return unneeded
	}
	mine, better, alike := cost[r.links[link].From]+r.linkCost(link), 0, 0
	for i, other := range r.links {
		if other.To != to || !useful(other.From) {
			continue
		}
		if cmp.Or(cmp.Compare(cost[other.From]+r.linkCost(i), mine), cmp.Compare(i, link)) < 0 {
			better++
			// Short links mostly fan out what one long link brought, so they
			// don't stand by for it as another long link does.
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

// outranks says which of two links takes a shared backlog from its old end:
// the faster, or else the more central. It uses only the network file, so every
// outpost gives the same answer.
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
