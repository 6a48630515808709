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
	// outranked means that the better link's sender is known to have them, or soon will.
	outranked bool
	// shared means that a link to another outpost may be sending the same groups, for that to pass on.
	shared bool
}

func (p portion) best() bool { return p.from == 0 }

// has takes the number of one of a stream's largest cells. Those of one half of the places alternate with those of the other.
func (p portion) has(cell int) bool {
	place := float64(bits.Reverse32(uint32(cell))) / (1 << 32)
	return p.from <= place && place < p.to
}

// portionOf counts the links that are known to be lit, and any better one that may be. So the best link
// starts a catch-up in order, as if alone, which it most often is.
func (r *repairLane) portionOf(stream entry.Outpost) (p portion) {
	var before, total int64 = 0, r.link.Rate
	for i, other := range r.net().Links {
		b := r.routes.beliefs[i]
		mayBeLit := b.lit || !r.belief.lit || b.asOf < r.belief.since+r.timing.slack
		if i == r.index || !mayBeLit || b.gap {
			continue
		}
		// A report may be too old to show that the other sender has a stream that both only relay.
		same := r.sendsTheSame(i, stream)
		better := other.To == r.link.To && r.routes.outranks(i, r.index)
		p.outranked = p.outranked || better && (same || r.outlook.Silent && r.routes.cost[r.Home][other.From] < darkCost)
		if p.rivalled = p.rivalled || better && (same || stream != r.Home); !same {
			continue
		}
		p.shared = p.shared || other.To != r.link.To
		if p.joint = p.joint || b.lit; r.routes.outranks(i, r.index) {
			before, total = before+other.Rate, total+other.Rate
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
// them, since that may be slower than stated. A link finishes whatever it has knowingly begun.
//
// The best of the long links to one far end takes all, since the others send a sheaf.
//
// A link that goes round its backlog in a long silence may come back at any point of the lap. So it makes
// passes of a light time or more, each over all ages, and what it sent unknowingly is then spread evenly.
func (r *repairLane) sortGroups() {
	portions, lapping := map[entry.Outpost]portion{}, r.outlook.Silent && r.backlog.policy.Idled
	passes := 1 << bits.Len(uint(r.airtime(r.backlog.bulk)/max(r.delay(), longDelay)/2))
	for _, g := range r.backlog.groups {
		if g.order.stamp == 0 || !g.Fresh {
			g.order = order{stamp: stampOf(r.streams, g.cell.Stream, g.cell.Entries().First)}
		}
		if g.Fresh {
			continue
		}
		p, ok := portions[g.cell.Stream]
		if !ok {
			p = r.portionOf(g.cell.Stream)
			portions[g.cell.Stream] = p
		}
		g.taken, g.outranked, g.parityOnly = g.taken && !lapping, p.outranked, p.rivalled && r.long()
		cell, divided := int(block.Of(g.cell.Entries().First))/r.backlog.grid.Most, p.shared || !p.best() || !r.sheavesRead || !r.long()
		if lapping { // with an irrational stride, a pass overlaps each portion by the average and no more
			g.woven = r.backlog.bulk < r.wholeWeave() && r.backlog.policy.Repeating()
			g.order.pass = int(math.Mod(float64(cell)*math.Phi, 1) * float64(passes))
		} else if divided && !g.taken && !p.has(cell) {
			g.order.pass, g.order.newestFirst = 1, p.joint || !p.best()
		}
	}
	slices.SortStableFunc(r.backlog.groups, func(a, b *sentGroup) int { return a.order.compare(b.order) })
}

// stampOf is about the stamp of an entry, or of the last before the gap that it lies behind.
func stampOf(streams Streams, stream entry.Outpost, n entry.Number) entry.Stamp {
	if n = min(n, streams.Count(stream)); n == 0 {
		return 0
	}
	return streams.StampNear(stream, n)
}
