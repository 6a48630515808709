package query

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/finding"
)

const (
	referenceCursor = 'r'
	// pagesAtOnce is how many pages of details a search reads before it counts its rows. A page has at most about a thousand.
	pagesAtOnce = 4
	// examinedRows ends a page of a search, since each match costs a block to decode, whether or not the reader may see it.
	examinedRows = 250
)

// FindReference gives a page of the entries that have a reference, with their details, the last in the log of details first.
// It keeps those of a period of times that sees passes. An empty cursor asks for the first page.
func (qs *Queries) FindReference(r finding.Reference, period Period, sees func(*Row) bool, cursor []byte) (Page, error) {
	at := qs.current()
	page, examined := Page{FinalPosition: at.tip.Position}, 0
	last, _ := period.last()
	take := func(pages []int64, rest int64) error {
		rows, err := qs.FindDetails(pages, rest, r.In)
		for _, row := range slices.Backward(rows) {
			if !period.Since.follows(&row.Entry) && !last.precedes(&row.Entry) && sees(&row) {
				page.Rows = append(page.Rows, row)
			}
		}
		examined += len(rows)
		return err
	}
	below, err := qs.DetailsPages(), error(nil)
	if len(cursor) == 0 {
		err = take(nil, below)
	} else {
		below, err = resumeReference(at, cursor, below)
	}
	if err != nil {
		return page, err
	}
	candidates, below := qs.References.Candidates(r, below)
	for some := range slices.Chunk(candidates, pagesAtOnce) {
		if examined >= examinedRows {
			below = some[0] + 1
			break
		}
		slices.Reverse(some)
		if err := take(some, -1); err != nil {
			return page, err
		}
	}
	if below > 0 {
		page.Next = at.encodeCursor(referenceCursor, []entry.Number{entry.Number(below)})
	}
	return page, nil
}

// resumeReference reads a cursor. A restore may have taken back what earlier pages gave, or replaced the log of details.
func resumeReference(at moment, cursor []byte, pages int64) (below int64, _ error) {
	numbers, closings, err := at.decodeCursor(referenceCursor, cursor, 0, 1)
	switch {
	case err != nil:
		return 0, err
	case len(closings) > 0:
		return 0, ErrRestored
	case uint64(numbers[0]) > uint64(pages):
		return 0, ErrBadCursor
	}
	return int64(numbers[0]), nil
}
