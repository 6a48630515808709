package query

import (
	"cmp"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/detailing"
	"meridian.example/meridian/internal/storage/detaillog"
)

// AddDetails sets the DetailsState and the Details of those rows that mayRead passes. A nil mayRead passes all.
func (qs *Queries) AddDetails(rows []Row, mayRead func(*Row) bool) error {
	if !slices.ContainsFunc(rows, func(r Row) bool { return r.Extras.Detailed() }) {
		return nil
	}
	at := qs.current()
	return at.addDetails(rows, mayRead)
}

func (m *moment) addDetails(rows []Row, mayRead func(*Row) bool) (err error) {
	finder := m.details.Finder()
	defer finder.Close()
	for i := 0; i < len(rows) && err == nil; i++ {
		if row := &rows[i]; row.Extras.Detailed() && (mayRead == nil || mayRead(row)) {
			row.Details, row.DetailsState, err = finder.Of(row.ID(), &row.Entry)
		}
	}
	return err
}

// DetailsPages counts the full pages of the log of details. A page never changes, and has the same number on every replica.
func (qs *Queries) DetailsPages() int64 { return qs.details.Log.Pages() }

// ScanDetails visits the details in the full pages from first to before end. visit may keep nothing.
// sum stands for all pages before end, so an index can tell by the last page that it covers whether it is of this log.
func (qs *Queries) ScanDetails(first, end int64, visit func(page int64, d *entry.Details)) (sum uint64, _ error) {
	reader := qs.details.Log.Reader()
	defer reader.Close()
	for n := max(min(first, end-1), 0); n < end; n++ {
		page, err := reader.Page(n)
		if err != nil {
			return 0, err
		}
		for i := 0; n >= first && i < len(page.Records); i++ {
			visit(n, &page.Records[i].Details)
		}
		sum = page.Sum
	}
	return sum, nil
}

// FindDetails gives the held entries whose details pass match, with those details, in the order of the pages. It looks in the
// listed pages. Unless rest is negative, it also looks in all pages from rest on, and among the details that have no full page yet.
func (qs *Queries) FindDetails(pages []int64, rest int64, match func(*entry.Details) bool) (rows []Row, err error) {
	at := qs.current()
	finder := at.details.Finder()
	defer finder.Close()
	var tails []detaillog.Page
	var end int64
	if pages = slices.Compact(slices.Sorted(slices.Values(pages))); rest >= 0 {
		pages = slices.DeleteFunc(pages, func(n int64) bool { return n >= rest })
		tails, end, err = finder.Tails()
	}
	search := func(n int64) {
		var page *detaillog.Page
		if page, err = finder.Page(n); err == nil {
			rows, err = at.appendMatches(rows, page, match)
		}
	}
	for i := 0; i < len(pages) && err == nil; i++ {
		search(pages[i])
	}
	for n := max(rest, 0); n < end && err == nil; n++ {
		search(n)
	}
	for i := 0; i < len(tails) && err == nil; i++ {
		rows, err = at.appendMatches(rows, &tails[i], match)
	}
	return rows, cmp.Or(err, qs.markCleared(at, rows))
}

func (m *moment) appendMatches(rows []Row, page *detaillog.Page, match func(*entry.Details) bool) ([]Row, error) {
	for i := range page.Records {
		r := &page.Records[i]
		if !match(&r.Details) {
			continue
		}
		n, named := m.details.Number(page.Source, r)
		if !named {
			continue
		}
		e, held, err := m.view.Get(page.Stream, n)
		if err != nil {
			return rows, err
		} else if held && detailing.Fits(page.Source, r, &e) {
			row := m.row(page.Stream, n, e)
			row.Details, row.DetailsState = detailing.Detach(r.Details), entry.DetailsPresent
			rows = append(rows, row)
		}
	}
	return rows, nil
}
