package link

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"time"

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
}

// place spreads the largest cells evenly: those of one half alternate with those of the other.
func (s *sender) place(c group.Cell) float64 {
	return float64(bits.Reverse32(uint32(block.Of(c.Entries().First))/uint32(s.groupBlocks))) / (1 << 32)
}

// portionOf counts the links that are known to be lit, and any better one that may be. So the best link
// starts a catch-up in order, as if alone, which it most often is.
func (s *sender) portionOf(stream entry.Outpost) (p portion) {
	var before, total int64 = 0, s.link.Rate
	for i, other := range s.Network.Links {
		b := s.routes.beliefs[i]
		mayBeLit := b.lit || !s.belief.lit || b.asOf < s.belief.since+s.timing.slack
		if i == s.index || !mayBeLit || b.gap || !s.sendsTheSame(i, stream) {
			continue
		}
		if p.joint = p.joint || b.lit; s.routes.outranks(i, s.index) {
			before, total = before+other.Rate, total+other.Rate
		} else if b.lit {
			total += other.Rate
		}
	}
	p.from, p.to = float64(before)/float64(total), float64(before+s.link.Rate)/float64(total)
	return p
}

// sendsTheSame reports whether another link would bring a stream's backlog to this one's far end.
func (s *sender) sendsTheSame(link int, stream entry.Outpost) bool {
	other, middle := s.Network.Links[link], s.farHolds(stream).Prefix()/2+s.aged[stream].Prefix()/2
	// A rival is another outpost that has the backlog and sends to the same far end.
	rival := other.To == s.link.To && (other.From == stream || s.announcer.reports[other.From].holds(stream).Prefix() > middle)
	// A sibling is another outpost that we send the backlog to, and that can pass it on to the far end.
	sibling := other.From == s.Home && other.To != stream && s.long() && isLong(other) &&
		s.announcer.reports[other.To].holds(stream).Prefix() < middle && s.routes.detour(other.To, s.link.To, s.Home)
	return rival || sibling
}

// sortGroups puts this link's portion first. The rest follow from the new end if another link is at work on
// them, since that may be slower than stated. The oldest groups are all left to the best link, which sends
// for nearly a light time before it can hear of any other. A link finishes whatever it has begun.
//
// A link that goes round its backlog in a long silence may come back at any point of the lap. So it makes
// passes of a light time or more, each over all ages, and what it sent unknowingly is then spread evenly.
func (s *sender) sortGroups(portions []portion) {
	byOrder := func(a, b *sentGroup) int { return a.order.compare(b.order) }
	for _, g := range s.groups {
		g.order = order{stamp: stampOf(s.streams, g.cell.Stream, g.cell.Entries().First)}
	}
	slices.SortStableFunc(s.groups, byOrder)
	doubts := s.doubts()
	s.repeating = s.repeating && s.state == silent
	passes, older := 1<<bits.Len(uint(s.airtime(s.lacking())/max(s.delay(), longDelay)/2)), 0
	for _, g := range s.groups {
		p, place := portions[g.cell.Stream], s.place(g.cell)
		g.taken = !s.repeating && (g.taken || g.Counted(doubts) > 0)
		if older += g.Lacks; s.repeating {
			g.order.pass = int(math.Mod(1+place-p.from, 1) * float64(passes))
		} else if !g.taken && (place < p.from || place >= p.to || p.from > 0 && s.airtime(older) < s.delay()*3/4) {
			g.order.pass, g.order.newestFirst = 1, p.joint
		}
	}
	slices.SortStableFunc(s.groups, byOrder)
}

// narrowWeave is the most groups to weave as a backlog ends. Woven groups reach the far end together, and
// it takes in one weave while the next, a little smaller, arrives. At real speed it takes in any weave at once.
func (s *sender) narrowWeave() int {
	// The last weave ends almost at once, so the catch-up is longer by as long as that takes to take in.
	const lastIntake = 15 * time.Second
	const least = 4 // each narrower weave delays the extra shards of the others (journal/catch-up.md)
	if s.state == silent || s.lastOutage() > 0 {
		return maxWeave
	}
	unsent, doubts := 0, s.doubts()
	for _, g := range s.groups {
		if g.order.pass == 0 && g.Counted(doubts) < float64(g.Lacks) {
			unsent++
		}
	}
	return max(unsent/3, least, s.takenIn(lastIntake)/s.largestGroup())
}
