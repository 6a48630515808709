package query

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/spans"
	"meridian.example/meridian/internal/base/wire"
)

// feedOfAll is FeedOfAll without details.
func (qs *Queries) feedOfAll(accounts entry.AccountRanges, cursor []byte, limit int) (Page, error) {
	w := sweep{moment: qs.current(), accounts: accounts}
	page := Page{FinalPosition: w.tip.Position, closings: w.closings.ID()}
	given, cursor := cutEarlyRuns(cursor, len(w.tip.Counts))
	place, err := w.resumeFeed(cursor, &page)
	if err != nil {
		return page, err
	}
	for _, void := range page.TakenBack {
		given[void.Stream].keep(entry.Range{Last: void.Number - 1})
	}
	inPeriod := func(s entry.Outpost, e *sweptEntry) bool {
		return place.includes(&e.Entry, qs.Genesis) && !qs.sweptByLostNumber(&w, s, e)
	}
	finished := true
	// Entries from beyond a gap go first, since a reader that is busy with the backlog would never come to them.
	for s := 0; s < len(given) && finished; s++ {
		given[s].keep(entry.Range{First: max(place.seen[s], place.final[s]) + 1, Last: unbounded})
		finished, err = w.fillEarly(&page, limit, entry.Outpost(s), &given[s], max(place.seen[s], place.final[s]), inPeriod)
	}
	if finished {
		finished, err = w.fill(&page, limit, place.final, w.tip.Counts, inPeriod)
	}
	if finished {
		for s := range place.seen {
			place.seen[s] = max(place.seen[s], place.final[s])
		}
		finished, err = w.fill(&page, limit, place.seen, w.held(), func(s entry.Outpost, e *sweptEntry) bool { return inPeriod(s, e) && !given[s].has(e.number) })
	}
	if err != nil {
		return page, err
	}
	if err := qs.markCleared(w.moment, page.Rows); err != nil {
		return page, err
	}
	page.Next, page.More = append(appendEarlyRuns(nil, given), w.encodeFeed(place)...), !finished
	for s, runs := range given {
		page.swept = append(page.swept, spans.Set(runs).With(entry.Range{First: 1, Last: max(place.seen[s], place.final[s])}))
	}
	return page, w.addKeys(page.Rows)
}

// earlyRuns are the entries of a stream that a feed has dealt with while they lay beyond a gap, in order. After a blackout
// new payments arrive hours before the backlog is done. The feed must give them at once, and not again when it comes to them.
type earlyRuns []entry.Range

// mostEarlyRuns bounds a cursor. Entries that would begin a further run wait until a gap has filled.
const mostEarlyRuns = 32

// earlyCursor begins a cursor that has any.
const earlyCursor = 'e'

func (rs *earlyRuns) has(n entry.Number) bool {
	return slices.ContainsFunc(*rs, func(r entry.Range) bool { return r.First <= n && n <= r.Last })
}

// keep forgets what lies outside a range.
func (rs *earlyRuns) keep(within entry.Range) {
	for i, r := range *rs {
		(*rs)[i] = entry.Range{First: max(r.First, within.First), Last: min(r.Last, within.Last)}
	}
	*rs = slices.DeleteFunc(*rs, func(r entry.Range) bool { return r.First > r.Last })
}

// add takes in an entry that is in no run, and reports whether there was room for it.
func (rs *earlyRuns) add(n entry.Number) bool {
	runs := *rs
	i := len(runs)
	for i > 0 && runs[i-1].First > n {
		i--
	}
	switch follows, precedes := i > 0 && runs[i-1].Last+1 == n, i < len(runs) && runs[i].First == n+1; {
	case follows && precedes:
		*rs = slices.Replace(runs, i-1, i+1, entry.Range{First: runs[i-1].First, Last: runs[i].Last})
	case follows:
		runs[i-1].Last = n
	case precedes:
		runs[i].First = n
	case len(runs) < mostEarlyRuns:
		*rs = slices.Insert(runs, i, entry.Range{First: n, Last: n})
	default:
		return false
	}
	return true
}

// fillEarly is fill for the entries of one stream that lie beyond a gap and after a number, and have not been given.
func (w *sweep) fillEarly(page *Page, limit int, s entry.Outpost, given *earlyRuns, after entry.Number, wanted func(entry.Outpost, *sweptEntry) bool) (finished bool, err error) {
	finished = true
	visit := func(first entry.Number, entries []entry.Entry) bool {
		for i := range entries {
			n := first + entry.Number(i)
			if finished = len(page.Rows) < limit && w.swept < sweptPerPage; !finished || !given.add(n) {
				return false
			}
			if e := &entries[i]; w.has(e.To) && wanted(s, &sweptEntry{n, *e}) {
				page.Rows = append(page.Rows, w.row(s, n, *e))
			}
			w.swept++
		}
		return true
	}
	for _, run := range append(slices.Clone(*given), entry.Range{First: unbounded}) {
		if err = w.view.ScanEarly(s, entry.Range{First: after + 1, Last: run.First - 1}, visit); err != nil || !finished {
			return false, err
		}
		after = run.Last
	}
	return true, nil
}

func appendEarlyRuns(buf []byte, streams []earlyRuns) []byte {
	if !slices.ContainsFunc(streams, func(rs earlyRuns) bool { return len(rs) > 0 }) {
		return buf
	}
	buf = append(buf, earlyCursor, byte(len(streams)))
	for _, runs := range streams {
		buf = wire.Uint(buf, len(runs))
		var last entry.Number
		for _, r := range runs {
			buf, last = wire.Uint(wire.Uint(buf, r.First-last-1), r.Last-r.First), r.Last
		}
	}
	return buf
}

// cutEarlyRuns undoes appendEarlyRuns. What is left of a damaged cursor is empty, which no feed takes.
func cutEarlyRuns(cursor []byte, outposts int) (streams []earlyRuns, rest []byte) {
	streams = make([]earlyRuns, outposts)
	if len(cursor) == 0 || cursor[0] != earlyCursor {
		return streams, cursor
	}
	r := wire.Reader{Rest: cursor[1:]}
	for s := range r.Below(uint64(outposts) + 1) {
		var last entry.Number
		for range r.Below(mostEarlyRuns + 1) {
			first := last + 1 + entry.Number(r.Below(1<<56))
			last = first + entry.Number(r.Below(1<<56))
			streams[s] = append(streams[s], entry.Range{First: first, Last: last})
		}
	}
	return streams, r.Rest
}
