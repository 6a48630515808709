package query

import (
	"fmt"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/booking"
)

// dayStatementCursor has the last entry of each stream that is yet to be given.
const dayStatementCursor = 'd'

// Day is a day that has been closed, and the close whose balances it opens with.
type Day struct {
	booking.Close
	Before booking.Close
}

// dayError is an error of a read about a day, in words of its own.
type dayError struct {
	kind error
	text string
}

func (e *dayError) Error() string { return e.text }
func (e *dayError) Unwrap() error { return e.kind }

// Days gives the days that this outpost has closed (R30).
func (qs *Queries) Days() booking.Days { return qs.current().days }

// day finds a day whose statements can be given, and the cuts between which it books.
func (m moment) day(number uint64) (d Day, after, upTo cut, _ error) {
	fail := func(kind error, format string, args ...any) (Day, cut, cut, error) {
		return Day{}, nil, nil, &dayError{kind, fmt.Sprintf(format, args...)}
	}
	switch d.Close = m.days.UpTo(number); {
	case d.Day != number || number == 0:
		return fail(ErrNotFound, "day %d has not been closed here, where the last close is of day %d", number, d.Day)
	case d.Superseded:
		return fail(ErrRestored, "day %d is superseded, since a restore has lost entries that it booked; the next day that stands books the rest of them again", number)
	}
	for _, b := range d.Books {
		if s := b.UpTo.Stream; int(s) >= len(m.tip.Counts) || m.view.Count(s) < b.UpTo.Number {
			return fail(ErrNotFinal, "this outpost has been restored, and has yet to get back all of %s's entries that day %d books; ask again later", b.Name, number)
		}
	}
	d.Before = m.days.Before(number)
	return d, d.Before.Counts(len(m.tip.Counts)), d.Counts(len(m.tip.Counts)), nil
}

// checkChains fails unless the entries that are held are those that a day has booked.
func (m moment) checkChains(d *Day) error {
	for _, b := range d.Books {
		if chain, err := m.view.Chain(b.UpTo.Stream, b.UpTo.Number); err != nil {
			return err
		} else if chain != b.Chain {
			return &dayError{ErrRestored, fmt.Sprintf("day %d booked other entries of %s than this outpost now holds under the same ids, which is a fork", d.Day, b.Name)}
		}
	}
	return nil
}

// DayCursor starts the books of a day, for Books by acceptance. Their balances are sums of entries, and may be negative.
func (qs *Queries) DayCursor(number uint64) (Day, []byte, error) {
	at := qs.current()
	d, after, upTo, err := at.day(number)
	if err == nil {
		err = at.checkChains(&d)
	}
	if err != nil {
		return d, nil, err
	}
	return d, at.encodeBooks(&booksPlace{after: after, upTo: upTo, next: 1, done: after}), nil
}

// DayStatement gives a page of the entries that a day books for an account of this outpost, newest first by acceptance time.
// Every page has Ends. They and the Balances are sums of entries, and may be negative.
func (qs *Queries) DayStatement(id entry.Account, number uint64, cursor []byte, limit int) (Day, Page, error) {
	_, at, err := qs.about(id)
	page := Page{FinalPosition: at.tip.Position}
	if err != nil {
		return Day{}, page, err
	}
	d, after, upTo, err := at.day(number)
	left := slices.Clone(upTo)
	if err == nil && len(cursor) == 0 {
		err = at.checkChains(&d)
	} else if err == nil {
		left, err = at.resumeDay(cursor, &d, after, upTo)
	}
	if err != nil {
		return d, page, err
	}
	balance, err := at.balanceAfter(id, left)
	if page.Ends = (&Ends{Closing: balance}); err == nil && len(cursor) > 0 {
		page.Ends.Closing, err = at.balanceAfter(id, upTo)
	}
	if err != nil {
		return d, page, err
	}
	ranges := make([]entry.Range, len(left))
	for s := range ranges {
		ranges[s] = entry.Range{First: after[s] + 1, Last: left[s]}
	}
	for row, err := range at.postings(id, ranges, acceptanceOf, true) {
		switch {
		case err != nil:
			return d, page, err
		case row.To == id && qs.namesLostPayee(&at, row.Outpost, row.Number, &row.Entry):
			continue
		case len(page.Rows) == limit:
			page.Next = at.encodeCursor(dayStatementCursor, left, cut{d.ID.Number})
			if page.Ends.Opening, err = at.balanceAfter(id, after); err != nil {
				return d, page, err
			}
			return d, page, qs.markCleared(at, page.Rows)
		}
		page.Rows, page.Balances, left[row.Outpost] = append(page.Rows, row), append(page.Balances, balance), row.Number-1
		balance -= row.Change(id)
	}
	page.Ends.Opening = balance
	return d, page, qs.markCleared(at, page.Rows)
}

// resumeDay reads a cursor of a day's statement. A restore that has lost the close may have given its day to another.
func (m moment) resumeDay(cursor []byte, d *Day, after, upTo cut) (cut, error) {
	numbers, since, err := m.decodeCursor(dayStatementCursor, cursor, 1, 1)
	if err != nil {
		return nil, err
	}
	left, closedBy := numbers[:len(upTo)], numbers[len(upTo)]
	if closedBy != d.ID.Number || closedBy > since.Kept(m.home) {
		return nil, ErrRestored
	}
	for s := range left {
		if left[s] < after[s] || left[s] > upTo[s] {
			return nil, ErrBadCursor
		}
	}
	return left, nil
}
