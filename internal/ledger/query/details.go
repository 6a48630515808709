package query

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"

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

// FindDetails gives the held entries whose details pass match, with those details, the last in the log first. Unless rest is negative, it looks
// among the details that have no full page yet, and in all pages from rest on. It then looks in the listed pages, which lie before those and fall,
// until it has examinedRows matches. left is the listed pages that it has not come to.
func (qs *Queries) FindDetails(pages []int64, rest int64, match func(*entry.Details) bool) (_ []Row, left []int64, err error) {
	at := qs.current()
	var matches []matched
	if rest >= 0 {
		matches, err = at.searchNewest(rest, match)
	}
	if err == nil {
		matches, left, err = at.searchPages(matches, pages, examinedRows, match)
	}
	if err != nil {
		return nil, nil, err
	}
	rows, err := at.rowsOf(matches)
	return rows, left, cmp.Or(err, qs.markCleared(at, rows))
}

// searchNewest looks among the details that have no full page yet, and in all pages from one on.
func (m *moment) searchNewest(from int64, match func(*entry.Details) bool) (matches []matched, _ error) {
	finder := m.details.Finder()
	defer finder.Close()
	tails, end, err := finder.Tails()
	if err != nil {
		return nil, err
	}
	for i := range slices.Backward(tails) {
		matches = m.appendMatches(matches, &tails[i], match)
	}
	var pages []int64
	for n := end - 1; n >= from; n-- {
		pages = append(pages, n)
	}
	matches, _, err = m.searchPages(matches, pages, math.MaxInt, match)
	return matches, err
}

// A search reads pages in parts of partPages, which is what the index names for one candidate, and up to partsAtOnce side by side.
const partPages, partsAtOnce = 4, 16

// searchPages adds the pages' matches until there are enough, and gives the pages that it has not come to.
func (m *moment) searchPages(matches []matched, pages []int64, enough int, match func(*entry.Details) bool) (_ []matched, left []int64, _ error) {
	for len(pages) > 0 && len(matches) < enough {
		parts := slices.Collect(slices.Chunk(pages[:min(len(pages), partsAtOnce*partPages)], partPages))
		found, errs := make([][]matched, len(parts)*partPages), make([]error, len(parts)*partPages)
		counts := make([]atomic.Int64, len(parts))
		// One page can have thousands of matches, so none is read once those before it have enough.
		needed := func(part int) bool {
			sum := len(matches)
			for i := range counts[:part+1] {
				sum += int(counts[i].Load())
			}
			return sum < enough
		}
		m.view.Parallel(len(parts), func(i int) {
			finder := m.details.Finder()
			defer finder.Close()
			for j := 0; j < len(parts[i]) && needed(i); j++ {
				k := i*partPages + j
				page, err := finder.Page(parts[i][j])
				if errs[k] = err; err != nil {
					return
				}
				found[k] = m.appendMatches(nil, page, match)
				counts[i].Add(int64(len(found[k])))
			}
		})
		for k := 0; k < len(found) && len(pages) > 0 && len(matches) < enough; k++ {
			if errs[k] != nil {
				return nil, nil, errs[k]
			}
			matches, pages = append(matches, found[k]...), pages[1:]
		}
	}
	return matches, pages, nil
}

// matched is a record that a search wants, with the number of its entry.
type matched struct {
	source detaillog.Source
	record detaillog.Record
	number entry.Number
}

func (m *moment) appendMatches(matches []matched, page *detaillog.Page, match func(*entry.Details) bool) []matched {
	var last entry.Details
	for i := len(page.Records) - 1; i >= 0; i-- {
		if r := &page.Records[i]; match(&r.Details) {
			if n, named := m.details.Number(page.Source, r); named {
				if r.Details != last { // matches that repeat share one copy
					last = detailing.Detach(r.Details)
				}
				matches = append(matches, matched{page.Source, detaillog.Record{Key: r.Key, Check: r.Check, Details: last}, n})
			}
		}
	}
	return matches
}

// rowsOf reads the entries side by side. They lie all over the history, so each may have a model to load as well as a block to decode.
func (m *moment) rowsOf(matches []matched) (rows []Row, _ error) {
	type result struct {
		entry.Entry
		held bool
		err  error
	}
	results := make([]result, len(matches))
	m.view.Parallel(len(matches), func(i int) {
		r := &results[i]
		r.Entry, r.held, r.err = m.view.Get(matches[i].source.Stream, matches[i].number)
	})
	for i, r := range results {
		if r.err != nil {
			return nil, r.err
		}
		if found := &matches[i]; r.held && detailing.Fits(found.source, &found.record, &r.Entry) {
			row := m.row(found.source.Stream, found.number, r.Entry)
			row.Details, row.DetailsState = found.record.Details, entry.DetailsPresent
			rows = append(rows, row)
		}
	}
	return rows, nil
}
