package query

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger/history"
	"meridian.example/meridian/internal/storage/block"
)

// maxPackedBytes ends a page of long memos early. A full page of ordinary entries takes half of it.
const maxPackedBytes = 6 << 20

// usualPackedBytes is a little more than the reference workload's mean.
const usualPackedBytes = entry.CanonicalHeader + 4

// HistoryReader reads a period of the final history, and follows it as it grows.
type HistoryReader struct {
	queries *Queries
	period  Period
	// merge is nil until the period's start is final. It stands after position.
	merge    *history.Merge
	position entry.Position
	page     HistoryPage
	// at is the moment that merge last followed.
	at moment
}

// History starts reading a period.
func (qs *Queries) History(period Period) (*HistoryReader, error) {
	r := &HistoryReader{queries: qs, period: period}
	return r, r.follow(qs.past(qs.current()))
}

func (r *HistoryReader) follow(p past) error {
	from := r.period.before()
	if r.merge != nil {
		if p.tip.Rewinds != r.at.tip.Rewinds {
			return ErrClosed // what it has read may be history no longer
		}
		if p.view.Rewinds() == r.at.view.Rewinds() && p.view.Streams() == r.at.view.Streams() {
			r.at = p.moment
			return nil
		}
		from = Bound{Position: r.position} // the merge lacks a newcomer's stream, or may have read ahead into entries that are gone
	}
	if final, err := p.final(from); err != nil || !final {
		return err
	}
	start, err := p.pointAt(from)
	if err != nil {
		return err
	}
	r.position, r.at, r.merge = start.Position, p.moment, history.MergeAfter(start.Counts, r.queries.streams.Spare)
	return nil
}

// Rows gives up to limit further entries as rows.
func (r *HistoryReader) Rows(limit int) (HistoryPage, error) {
	return r.next(limit, 0, func(frontier entry.Stamp, limit int) (int, error) {
		items, err := r.merge.Items(frontier, limit)
		for i, it := range items {
			row := r.at.row(it.Outpost, it.Number, *it.Entry)
			row.Position = r.position + entry.Position(i+1)
			r.page.Rows = append(r.page.Rows, row)
		}
		return len(items), err
	})
}

// Packed gives up to limit further entries in their canonical encoding, or fewer if their memos are long.
func (r *HistoryReader) Packed(limit int) (HistoryPage, error) {
	return r.next(limit, usualPackedBytes, func(frontier entry.Stamp, limit int) (n int, err error) {
		r.page.Packed, n, err = r.merge.Append(r.page.Packed, frontier, limit)
		return n, err
	})
}

// next fills a page by calls of add, which takes entries from the merge and counts them. It makes
// room for so many packed bytes of each.
func (r *HistoryReader) next(limit, bytesEach int, add func(frontier entry.Stamp, limit int) (int, error)) (HistoryPage, error) {
	if r.queries.Closed() {
		return HistoryPage{}, ErrClosed
	}
	p := r.queries.past(r.queries.current())
	r.page = HistoryPage{First: r.period.Since.Position, Rows: r.page.Rows[:0], Packed: r.page.Packed[:0], FinalPosition: p.tip.Position, Closings: p.closings}
	if err := r.follow(p); err != nil || r.merge == nil {
		return r.page, err
	}
	r.page.First, r.page.Before = r.position+1, r.mark()
	last, ends := r.period.last()
	frontier, end := history.Endless, p.tip.Position
	if ends && last.Stamp != 0 {
		frontier = last.Stamp
	} else if ends {
		end = max(min(end, last.Position), r.position)
	}
	expected := entry.Position(min(uint64(end-r.position), uint64(limit)))
	if err := cmp.Or(r.merge.Expect(p.archive, p.tip.Point, r.position+expected), r.merge.Follow(p.view)); err != nil {
		return r.page, err
	}
	r.page.Packed = slices.Grow(r.page.Packed, min(int(expected)*bytesEach, maxPackedBytes))
	for r.page.Count < limit && len(r.page.Packed) < maxPackedBytes {
		n, err := add(frontier, int(min(uint64(end-r.position), uint64(limit-r.page.Count), block.Size)))
		if err != nil {
			return r.page, err
		}
		if n == 0 {
			if ends {
				r.page.Done, err = p.final(last)
			}
			r.page.After = r.mark()
			return r.page, err
		}
		r.position += entry.Position(n)
		r.page.Count += n
	}
	r.page.After = r.mark()
	return r.page, nil
}

// mark stands for the history that has been merged. It hashes the last id of each stream, which names all
// the entries before it (R14). The history's own hash would do, but takes a replay to find in the past.
// A newcomer counts only from its first entry on, so that its join changes no earlier mark.
func (r *HistoryReader) mark() uint64 {
	counts := r.merge.Counts()
	for len(counts) > r.at.founders && counts[len(counts)-1] == 0 {
		counts = counts[:len(counts)-1]
	}
	var ids []byte
	for s, count := range counts {
		ids = wire.Words(ids, uint64(count), uint64(r.page.Closings.Incarnation(entry.Outpost(s), count)))
	}
	return xxh3.Hash(ids)
}
