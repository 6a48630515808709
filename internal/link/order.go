package link

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/block"
)

// The far end can use entries only in order, and must take in all that waited behind a gap once it
// closes. So the order of a backlog's groups is chosen to keep such runs short (journal/catch-up.md).

// A lesser link sends the other portions once in lapsForAll laps, in case it alone is lit and no report can say so.
// Two laps add under 1% to a catch-up over both links, and one lap would add 3% (journal/two-links.md).
const lapsForAll = 2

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
	// rivalled means that a better link may be sending the same groups to the same far end.
	rivalled bool
	// outranked means that a better link to the same far end may be lit, whatever it has to send.
	outranked bool
	// shared means that a link to another outpost may be sending the same groups, for that to pass on.
	shared bool
	// bestRate is that of the link that outranks the others.
	bestRate int64
}

func (p portion) best() bool { return p.from == 0 }

// inHead reports whether a group that the best link would reach after some light times is in the backlog's head. That link
// counts a little more than the others do, since a group that each left to the other would wait until the end.
func (p portion) inHead(lightTimes float64) bool {
	return lightTimes < 1.2 || p.best() && lightTimes < 1.3
}

// has takes the number of one of a stream's largest cells. Those of one half of the places alternate with those of the other.
func (p portion) has(cell int, head bool) bool {
	if head {
		return p.best()
	}
	place := float64(bits.Reverse32(uint32(cell))) / (1 << 32)
	return p.from <= place && place < p.to
}

// passOf deals cells to the passes of a lap. With irrational strides, a pass overlaps each portion, and each pass of
// the best link, by the average and no more. So a catch-up doesn't depend on where the laps stood.
func (p portion) passOf(cell, passes int) int {
	stride := math.Sqrt2 / 2
	if p.best() {
		stride = math.Phi
	}
	return int(math.Mod(float64(cell)*stride, 1) * float64(passes))
}

// portionOf counts the links that are known to be lit, and any better one that may be. So the best link
// starts a catch-up in order, as if alone, which it most often is.
func (r *repairLane) portionOf(stream entry.Outpost) (p portion) {
	var before, total int64 = 0, r.link.Rate
	p.bestRate = total
	for i, other := range r.net().Links {
		b := r.routes.beliefs[i]
		mayBeLit := b.lit || !r.belief.lit || b.asOf < r.belief.since+r.timing.slack
		if i == r.index || !mayBeLit || b.gap {
			continue
		}
		// A report may be too old to show that the other sender has a stream that both only relay.
		same := r.sendsTheSame(i, stream)
		p.rivalled = p.rivalled || (same || stream != r.Home) && other.To == r.link.To && r.routes.outranks(i, r.index)
		if p.outranked = p.outranked || other.To == r.link.To && r.routes.outranks(i, r.index); !same {
			continue
		}
		p.shared = p.shared || other.To != r.link.To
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
	other, middle := r.net().Links[link], r.farHolds(stream).Prefix()/2+r.aged[stream].Prefix()/2
	// A rival is another outpost that has the backlog and sends to the same far end.
	rival := other.To == r.link.To && (other.From == stream || r.announcer.reports[other.From].holds(stream).Prefix() > middle)
	// A sibling is another outpost that we send the backlog to, and that can pass it on to the far end.
	sibling := other.From == r.Home && other.To != stream && r.long() && isLong(other) &&
		r.announcer.reports[other.To].holds(stream).Prefix() < middle && r.routes.detour(other.To, r.link.To, r.Home)
	return rival || sibling
}

// sortGroups puts this link's portion first. The rest follow from the new end if another link may be at work on
// them, since that may be slower than stated. The head of a blackout's backlog is left to the best link, which sends
// for a light time and a weave before it can hear of any other. A link finishes whatever it has knowingly begun.
//
// A link that goes round its backlog in a long silence may come back at any point of the lap. So it makes
// passes of a light time or more, each over all ages, and what it sent unknowingly is then spread evenly.
// Only the best link goes round everything. Any other keeps to what it would send first if both came back.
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
	// The links may not agree on the head, so it ends once reports must have shown it.
	headShown := len(r.silences.Since(r.now()-2*r.roundTrip()-r.delay())) == 0
	lapping, leastLap := r.outlook.Silent && r.backlog.policy.Idled, r.wholeWeave()
	passes, older := 1<<bits.Len(uint(r.airtime(r.backlog.bulk)/max(r.delay(), longDelay)/2)), 0
	for _, g := range groups {
		if g.Fresh {
			continue
		}
		p, cell := portions[g.cell.Stream], int(block.Of(g.cell.Entries().First))/r.backlog.grid.Most
		if older += g.Lacks; r.outlook.Silent && !r.belief.lit {
			g.head = p.inHead(r.airtime(older).Seconds() * float64(r.link.Rate) / float64(p.bestRate) / r.delay().Seconds())
		}
		g.head = g.head && !headShown
		g.taken, g.outranked, g.parityOnly, g.Passed = g.taken && !lapping, p.outranked, p.rivalled && r.long(), false
		if lapping {
			g.order.pass = p.passOf(cell, passes)
			ours := p.best() || p.has(cell, g.head) || r.backlog.bulk-older <= leastLap
			g.Passed = !ours && !r.sheavesRead && r.long() && (cell/2+r.backlog.policy.Restarts)%lapsForAll != 0
		} else if !g.taken && !p.has(cell, g.head) && (p.shared || !r.sheavesRead || !r.long()) {
			g.order.pass, g.order.newestFirst = 1, p.joint || !p.best()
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
