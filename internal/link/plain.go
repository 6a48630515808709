package link

import (
	"slices"
	"sort"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/spans"
	"meridian.example/meridian/internal/storage/block"
)

// A stored block needs a model, which the far end makes from the blocks before it. So a new block that overtakes a
// backlog must go plain, or it would lie unread until the catch-up ends. That takes a fifth more bytes (journal/plain-blocks.md).

// plainGrowth is about how many times larger a block is without its model.
const plainGrowth = 1.2

// markPlain chooses the groups that overtake a backlog of their stream: the fresh ones, and those that fill a short gap, as
// when an earlier leader's stripe was lost. A group keeps its form once it has been read, since other bytes would make another group.
func (r *repairLane) markPlain(wanted []spans.Set) {
	longest := entry.Number(max(r.backlog.grid.Most/urgentSizes, 1) * block.Size)
	overtakes := func(g *sentGroup) bool {
		gaps, first := wanted[g.cell.Stream], g.cell.Entries().First
		i := sort.Search(len(gaps), func(i int) bool { return gaps[i].Last >= first })
		return g.Fresh || i < len(gaps) && gaps[i].Last-gaps[i].First < longest
	}
	var oldest [entry.MaxOutposts]entry.Number
	if r.airtime(r.backlog.bulk) > r.timing.flood {
		for _, g := range r.backlog.groups {
			if first, known := g.cell.Entries().First, &oldest[g.cell.Stream]; (*known == 0 || first < *known) && !overtakes(g) {
				*known = first
			}
		}
	}
	for _, g := range r.backlog.groups {
		if first := oldest[g.cell.Stream]; g.layout == nil {
			g.plain = first != 0 && first < g.cell.Entries().First && overtakes(g)
		}
	}
	r.live.backlogFrom = oldest
}

// wouldLieUnread reports whether a piece must be made plain.
func (s *liveLane) wouldLieUnread(p block.Piece) bool {
	return block.NeedsModel(p.Data) && s.backlogFrom[p.Stream] != 0
}

// makePlain queues the unread blocks that have been committed here, since only the store has their models.
func (s *liveLane) makePlain() {
	s.unread = slices.DeleteFunc(s.unread, func(p block.Piece) bool {
		if !s.held[p.Stream].Covers(p.Range()) {
			return false
		}
		s.unreadBytes -= len(p.Data)
		if plain, err := s.streams.Piece(p.Stream, p.First, p.Last(), true); err != nil {
			s.damaged(err)
		} else {
			s.enqueue(plain)
		}
		return true
	})
}

// recordsOf gives a group.Source its pieces.
func recordsOf(streams Streams, plain bool) func([]byte, entry.Outpost, entry.Number, entry.Number) ([]byte, entry.Number, error) {
	return func(dst []byte, stream entry.Outpost, first, last entry.Number) ([]byte, entry.Number, error) {
		if !plain {
			return streams.AppendPiece(append(dst, tagPiece), stream, first, last)
		}
		p, err := streams.Piece(stream, first, last, true)
		return appendPiece(dst, p), p.Last(), err
	}
}
