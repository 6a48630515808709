package link

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/link/group"
	"meridian.example/meridian/internal/storage/block"
)

// The far end can use entries only in order, and must take in all that waited behind a gap once it
// closes. So the order of a backlog's groups is chosen to keep such runs short (journal/catch-up.md).

// order sorts a backlog by pass, and within one by age.
type order struct {
	pass        int
	newestFirst bool
	stamp       entry.Stamp
}

func (a order) compare(b order) int {
	switch {
	case a.pass != b.pass:
		return cmp.Compare(a.pass, b.pass)
	case a.newestFirst && b.newestFirst:
		return cmp.Compare(b.stamp, a.stamp)
	case a.newestFirst:
		return 1
	case b.newestFirst:
		return -1
	}
	return cmp.Compare(a.stamp, b.stamp)
}

// portion is the part of a stream's backlog that a link sends first, while others may be sending the
// same. Each group has a place between 0 and 1, and the links divide that range by their stated rates.
// So they send nothing twice until one has finished its portion, and need no word of each other's progress.
type portion struct {
	from, to float64
	// joint means that another link is known to be lit.
	joint bool
	// bestRate is that of the link that outranks the others.
	bestRate int64
}

// inHead reports whether a group that the best link would reach after some light times is in the backlog's head. That link
// counts a little more than the others do, since a group that each left to the other would wait until the end.
func (p portion) inHead(lightTimes float64) bool {
	return lightTimes < 1.2 || p.from == 0 && lightTimes < 1.3
}

func (p portion) has(place float64, head bool) bool {
	if head {
		return p.from == 0
	}
	return p.from <= place && place < p.to
}

// place spreads the largest cells evenly: those of one half alternate with those of the other.
func (r *repairLane) place(c group.Cell) float64 {
	return float64(bits.Reverse32(uint32(block.Of(c.Entries().First))/uint32(r.backlog.grid.Most))) / (1 << 32)
}

// portionOf counts the links that are known to be lit, and any better one that may be. So the best link
// starts a catch-up in order, as if alone, which it most often is.
func (r *repairLane) portionOf(stream entry.Outpost) (p portion) {
	var before, total int64 = 0, r.link.Rate
	p.bestRate = total
	for i, other := range r.Network.Links {
		b := r.routes.beliefs[i]
		mayBeLit := b.lit || !r.belief.lit || b.asOf < r.belief.since+r.timing.slack
		if i == r.index || !mayBeLit || b.gap || !r.sendsTheSame(i, stream) {
			continue
		}
		if p.joint = p.joint || b.lit; r.routes.outranks(i, r.index) {
			before, total, p.bestRate = before+other.Rate, total+other.Rate, max(p.bestRate, other.Rate)
		} else if b.lit {
			total += other.Rate
		}
	}
	p.from, p.to = float64(before)/float64(total), float64(before+r.link.Rate)/float64(total)
	return p
}

// sendsTheSame reports whether another link would bring a stream's backlog to this one's far end.
func (r *repairLane) sendsTheSame(link int, stream entry.Outpost) bool {
	other, middle := r.Network.Links[link], r.farHolds(stream).Prefix()/2+r.aged[stream].Prefix()/2
	// A rival is another outpost that has the backlog and sends to the same far end.
	rival := other.To == r.link.To && (other.From == stream || r.announcer.reports[other.From].holds(stream).Prefix() > middle)
	// A sibling is another outpost that we send the backlog to, and that can pass it on to the far end.
	sibling := other.From == r.Home && other.To != stream && r.long() && isLong(other) &&
		r.announcer.reports[other.To].holds(stream).Prefix() < middle && r.routes.detour(other.To, r.link.To, r.Home)
	return rival || sibling
}

// sortGroups puts this link's portion first. The rest follow from the new end if another link is at work on
// them, since that may be slower than stated. The head of a blackout's backlog is left to the best link, which sends
// for a light time and a weave before it can hear of any other. A link finishes whatever it has begun.
//
// A link that goes round its backlog in a long silence may come back at any point of the lap. So it makes
// passes of a light time or more, each over all ages, and what it sent unknowingly is then spread evenly.
func (r *repairLane) sortGroups() {
	groups, byOrder := r.backlog.groups, func(a, b *sentGroup) int { return a.order.compare(b.order) }
	portions := map[entry.Outpost]portion{}
	for _, g := range groups {
		if g.order.stamp == 0 || !g.Fresh {
			g.order = order{stamp: stampOf(r.streams, g.cell.Stream, g.cell.Entries().First)}
		}
		if _, ok := portions[g.cell.Stream]; !ok && !g.Fresh {
			portions[g.cell.Stream] = r.portionOf(g.cell.Stream)
		}
	}
	slices.SortStableFunc(groups, byOrder)
	repeating := r.outlook.Silent && r.policy.Repeating()
	passes, older := 1<<bits.Len(uint(r.airtime(r.backlog.bulk)/max(r.delay(), longDelay)/2)), 0
	for _, g := range groups {
		if g.Fresh {
			continue
		}
		p, place := portions[g.cell.Stream], r.place(g.cell)
		g.taken = !repeating && (g.taken || g.Counted(r.outlook.Dark) > 0)
		if older += g.Lacks; r.outlook.Silent {
			g.head = p.inHead(r.airtime(older).Seconds() * float64(r.link.Rate) / float64(p.bestRate) / r.delay().Seconds())
		}
		if repeating {
			g.order.pass = int(math.Mod(1+place-p.from, 1) * float64(passes))
			g.order.newestFirst = 2*g.order.pass >= passes // another link may start on this half from the old end
		} else if !g.taken && !p.has(place, g.head) {
			g.order.pass, g.order.newestFirst = 1, p.joint
		}
	}
	slices.SortStableFunc(groups, byOrder)
}

// stampOf is about the stamp of an entry, or of the last before the gap that it lies behind.
func stampOf(streams Streams, stream entry.Outpost, n entry.Number) entry.Stamp {
	if n = min(n, streams.Count(stream)); n == 0 {
		return 0
	}
	return streams.StampNear(stream, n)
}
