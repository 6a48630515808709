package query

import (
	"cmp"
	"iter"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/streamstore"
)

// The times by which rows can be sorted. Neither falls within a stream.
func stampOf(r *Row) int64      { return int64(r.Stamp) }
func acceptanceOf(r *Row) int64 { return int64(r.AcceptedAt) }

// postings merges an account's entries in one range of each stream, in order of
// time and outpost, or its reverse. By stamp, that is the final order.
func (m moment) postings(id entry.Account, ranges []entry.Range, timeOf func(*Row) int64, newestFirst bool) iter.Seq2[Row, error] {
	type source struct {
		next func() (streamstore.Posting, error, bool)
		head Row
	}
	return func(yield func(Row, error) bool) {
		var sources []*source
		// pull moves a source on, and drops it at its end.
		pull := func(src *source) error {
			posting, err, ok := src.next()
			if !ok {
				sources = slices.DeleteFunc(sources, func(other *source) bool { return other == src })
			} else if err == nil {
				src.head = m.row(src.head.Outpost, posting.Number, posting.Entry)
			}
			return err
		}
		var err error
		for s, postings := range m.view.PostingsOfAll(id, ranges, newestFirst) {
			if ranges[s].First <= ranges[s].Last && err == nil {
				next, stop := iter.Pull2(postings)
				defer stop()
				sources = append(sources, &source{next, Row{Outpost: entry.Outpost(s)}})
				err = pull(sources[len(sources)-1])
			}
		}
		for err == nil && len(sources) > 0 {
			best := sources[0]
			for _, src := range sources[1:] { // in outpost order, which breaks ties
				if (timeOf(&src.head) >= timeOf(&best.head)) == newestFirst {
					best = src
				}
			}
			if !yield(best.head, nil) {
				return
			}
			err = pull(best)
		}
		if err != nil {
			yield(Row{}, err)
		}
	}
}

// countsAt gives how many entries of each stream lie at or before b. Where
// that isn't known yet, as more may arrive, it gives ifUnknown or what is held.
func (p past) countsAt(b Bound, ifUnknown entry.Number) ([]entry.Number, error) {
	if b.Stamp == 0 && b.Accepted == 0 {
		return p.finalCut(b)
	}
	counts := make(cut, len(p.tip.Counts))
	return counts, p.eachStream(func(s entry.Outpost) (err error) {
		if b.Accepted != 0 {
			counts[s], err = countAccepted(p.view, s, b.Accepted)
		} else {
			counts[s], err = p.view.CountAt(s, b.Stamp)
		}
		if counts[s] == p.view.Count(s) {
			counts[s] = max(counts[s], ifUnknown)
		}
		return err
	})
}

// Statement gives a page of an account's entries, pending and final, newest
// first: by acceptance time if either bound is one, and else by stamp. An empty
// cursor asks for the first page. After a restore of any outpost, a later page is ErrRestored.
func (qs *Queries) Statement(id entry.Account, period Period, cursor []byte, limit int) (Page, error) {
	_, at, err := qs.about(id)
	page := Page{FinalPosition: at.tip.Position, Ahead: at.cleared.advised()}
	if err != nil {
		return page, err
	}
	p := qs.past(at)
	after, err := p.countsAt(period.before(), 0)
	if err != nil {
		return page, err
	}
	upTo := slices.Repeat([]entry.Number{unbounded}, at.view.Streams())
	last, ends := period.last()
	tag, timeOf := byte(statementCursor), stampOf
	if period.ByAcceptance() {
		tag, timeOf = acceptedStatementCursor, acceptanceOf
	}
	// shown is the time and outpost of the last row so far. A gap below the pinned
	// top can fill between pages, with entries that belonged on an earlier one.
	shown := []entry.Number{unbounded, 0}
	if len(cursor) > 0 {
		upTo, shown, err = at.resumeStatement(tag, cursor)
	} else if ends {
		upTo, err = p.countsAt(last, unbounded)
	}
	if err != nil {
		return page, err
	}
	ranges := make([]entry.Range, at.view.Streams())
	for s := range entry.Outpost(at.view.Streams()) {
		// Pin the top, so that later pages don't take in what arrives meanwhile.
		top := at.view.Count(s)
		if ahead := at.view.Ahead(s); len(ahead) > 0 {
			top = ahead[len(ahead)-1].Last
		}
		upTo[s] = min(upTo[s], top)
		ranges[s] = entry.Range{First: after[s] + 1, Last: upTo[s]}
	}
	for row, err := range at.postings(id, ranges, timeOf, true) {
		if err != nil {
			return page, err
		}
		// Entries ahead of a gap can be placed by their times only.
		if period.Since.follows(&row.Entry) || last.precedes(&row.Entry) {
			continue
		}
		if row.To == id && qs.namesLostPayee(&at, row.Outpost, row.Number, &row.Entry) {
			continue
		}
		place := []entry.Number{entry.Number(timeOf(&row)), entry.Number(row.Outpost)}
		if slices.Compare(place, shown) > 0 {
			continue
		}
		if len(page.Rows) == limit {
			page.Next = at.encodeCursor(tag, upTo, shown)
			break
		}
		page.Rows, upTo[row.Outpost] = append(page.Rows, row), row.Number-1
		copy(shown, place)
	}
	if err = cmp.Or(err, qs.markCleared(at, page.Rows)); err == nil && period != (Period{}) {
		err = p.addBalances(id, period, ranges, &page, len(cursor) == 0)
	}
	return page, err
}

// resumeStatement reads a cursor. That doesn't say where the earlier pages began, so any restore may have taken back one of their entries.
func (m moment) resumeStatement(tag byte, cursor []byte) (upTo cut, shown []entry.Number, _ error) {
	numbers, closings, err := m.decodeCursor(tag, cursor, 1, 2)
	if err != nil || len(closings) > 0 {
		return nil, nil, cmp.Or(err, ErrRestored)
	}
	return numbers[:m.view.Streams()], numbers[m.view.Streams():], nil
}
