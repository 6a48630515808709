package query

import (
	"errors"

	"meridian.example/meridian/internal/base/entry"
)

// AddDetails sets the DetailsState and the Details of those rows that mayRead passes. A nil mayRead passes all.
func (qs *Queries) AddDetails([]Row, func(*Row) bool) error { return errors.ErrUnsupported }

// FeedWithDetails is Feed, or FeedWithUnreleased, for a reader that may see the account's details. Its rows have them, and it gives LateDetails.
func (qs *Queries) FeedWithDetails(id entry.Account, cursor []byte, limit int, unreleased bool) (Page, error) {
	return qs.feed(id, cursor, limit, unreleased)
}

// FeedOfAllWithDetails is likewise for FeedOfAll.
func (qs *Queries) FeedOfAllWithDetails(accounts entry.AccountRanges, cursor []byte, limit int) (Page, error) {
	return qs.FeedOfAll(accounts, cursor, limit)
}

// DetailsPages counts the full pages of the log of details. A page never changes, and has the same number on every replica.
func (qs *Queries) DetailsPages() int64 { return 0 }

// ScanDetails visits the details in the full pages from first to before end. visit may keep nothing.
// sum stands for all pages before end, so an index can tell by the last page that it covers whether it is of this log.
func (qs *Queries) ScanDetails(first, end int64, visit func(page int64, d *entry.Details)) (sum uint64, _ error) {
	return 0, errors.ErrUnsupported
}

// FindDetails gives the held entries whose details pass match, with those details. It looks in the listed
// pages, in all pages from rest on, and among the details that have no full page yet.
func (qs *Queries) FindDetails(pages []int64, rest int64, match func(*entry.Details) bool) ([]Row, error) {
	return nil, errors.ErrUnsupported
}
