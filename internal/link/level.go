package link

import (
	"cmp"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/link/group"
	"meridian.example/meridian/internal/storage/block"
)

// A group has up to a million entries of one stream, and the history's merge wants all streams side by side. Given
// whole groups, the ledger would drop most blocks before it could merge them, and decode them again. So the inbox
// holds a group of each stream, and gives their pieces in order of stamp (journal/catch-up-floors.md).

// largestGroup is about the most that one group adds to the inbox.
const largestGroup = 6 << 20

// levelling is the entries of a group, with the last stamps of its first and last blocks. Nothing has checked the
// stamps, so they decide only the order of pieces.
type levelling struct {
	stream entry.Outpost
	entry.Range
	from, to entry.Stamp
}

// levellingOf reports false for a small group, which may have live entries. Those must not wait for older ones.
func levellingOf(cell group.Cell, pieces []block.Piece) (_ levelling, ok bool) {
	if cell.Parcels || cell.Blocks() <= freshBlocks || len(pieces) == 0 {
		return levelling{}, false
	}
	from, _ := block.LastStamp(pieces[0].Data)
	to, ok := block.LastStamp(pieces[len(pieces)-1].Data)
	return levelling{cell.Stream, cell.Entries(), from, to}, ok && 0 < from && from <= to
}

// level has a group's pieces wait for older ones of other streams.
func (b *inbox) level(g levelling) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for i := range b.pieces {
		if p := &b.pieces[i]; p.Stream == g.stream && !p.live() && !p.isParcel() && g.First <= p.First && p.Last() <= g.Last {
			p.turn = g.from + entry.Stamp(float64(g.to-g.from)*float64(p.First-g.First)/float64(g.Last-g.First))
		}
	}
}

// inTurn lists the pieces that have yet to be taken: first those that wait for no others, as they were heard.
func (b *inbox) inTurn() (untaken []*heardPiece) {
	for i := range b.pieces {
		if p := &b.pieces[i]; !p.taken {
			untaken = append(untaken, p)
		}
	}
	slices.SortStableFunc(untaken, func(p, q *heardPiece) int { return cmp.Compare(p.turn, q.turn) })
	return untaken
}

// hasRoom reports whether a group should be added. Groups are safe on disk, so only enough of them wait here
// to keep the steps full, and while memory allows, to have the next pieces of each stream.
func (b *inbox) hasRoom(cell group.Cell) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	var all, before int // bytes that have yet to be taken, and those of them that would go before the group
	first, small := cell.Entries().First, cell.Blocks() <= freshBlocks && !cell.Parcels
	for i := range b.pieces {
		if p := &b.pieces[i]; !p.taken {
			if all += len(p.Data); p.turn == 0 || !small && p.track() == cell.Track && p.First < first {
				before += len(p.Data)
			}
		}
	}
	enough := b.limit / 8
	return all < enough || before < enough/4 && (small || b.bytes+largestGroup <= min(b.limit*3/4, int(b.share.Limit())))
}
