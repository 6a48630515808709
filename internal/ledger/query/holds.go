package query

import (
	"meridian.example/meridian/internal/base/entry"
)

// holdsPerPage is how many holds a page looks at, open or not. It keeps a page to about 0.1 s.
const holdsPerPage = 2048

// OpenHolds gives a page of this outpost's open holds from or for one of its accounts, soonest to expire first.
func (qs *Queries) OpenHolds(id entry.Account, cursor []byte, limit int) (Page, error) {
	_, at, err := qs.about(id)
	page, records := Page{FinalPosition: at.tip.Position}, at.records()
	if err != nil {
		return page, err
	}
	done, err := readPlace(cursor)
	if err != nil {
		return page, err
	}
	seen := 0
	for hold, err := range records.Unexpired(id, at.reading, done) {
		if err != nil {
			return page, err
		}
		if seen++; seen > holdsPerPage || len(page.Rows) == limit {
			page.Next = appendPlace(done)
			break
		}
		n := entry.Number(hold.Amount)
		ending, err := records.SequelsOf(at.closings.Name(at.home, n))
		if done = hold.Place; err == nil && ending.Count == 0 && hold.Time > at.reading {
			var e entry.Entry
			e, _, err = at.view.Get(at.home, n)
			page.Rows = append(page.Rows, at.row(at.home, n, e))
		}
		if err != nil {
			return page, err
		}
	}
	return page, nil
}
