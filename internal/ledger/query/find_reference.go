package query

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/finding"
)

const (
	referenceCursor = 'r'
	// examinedRows ends a page of a search, since each match costs a block to decode, whether or not the reader may see it.
	examinedRows = 250
)

// FindReference gives a page of the entries that have a reference, with their details, the last in the log of details first.
// It keeps those of a period of times that sees passes. An empty cursor asks for the first page.
func (qs *Queries) FindReference(r finding.Reference, period Period, sees func(*Row) bool, cursor []byte) (Page, error) {
	at := qs.current()
	page := Page{FinalPosition: at.tip.Position}
	below, err := qs.DetailsPages(), error(nil)
	rest := below
	if len(cursor) > 0 {
		rest = -1
		if below, err = resumeReference(at, cursor, below); err != nil {
			return page, err
		}
	}
	candidates, below := qs.References.Candidates(r, below)
	rows, left, err := qs.FindDetails(candidates, rest, r.In)
	if err == nil { // a return has its payment's accounts
		rows, err = qs.current().withBorrowers(slices.DeleteFunc(rows, func(row Row) bool { return !sees(&row) }))
	}
	if err != nil {
		return page, err
	}
	page.Rows = slices.DeleteFunc(rows, func(row Row) bool { return !period.has(&row) || !sees(&row) })
	if len(left) > 0 {
		below = left[0] + 1
	}
	if below > 0 {
		page.Next = at.encodeCursor(referenceCursor, []entry.Number{entry.Number(below)})
	}
	return page, nil
}

// has reports whether a row lies in a period of times.
func (p Period) has(row *Row) bool {
	last, _ := p.last()
	return !p.Since.follows(&row.Entry) && !last.precedes(&row.Entry)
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
