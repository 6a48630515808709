package query

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/spans"
	"meridian.example/meridian/internal/storage/streamstore"
)

// After a blackout new entries arrive hours before the backlog is done, and an account's feed gives them at once. Its cursor
// remembers the numbers that it has passed unread, so that the entries there still come while they are pending.

// overtaken is by stream: numbers below a feed's place, among which it has given no entry.
type overtaken []spans.Set

const (
	// overtakenCursor begins a cursor that has any.
	overtakenCursor = 'p'
	// mostOvertaken bounds a cursor's ranges, so that it fits a request beside mostOwed. Entries that need a further range wait until a gap has filled.
	mostOvertaken = 512
)

func (o overtaken) full() bool { return countRanges(o) >= mostOvertaken }

// pass notes the numbers between a feed's place and the account's next row, if a gap lies among them. It reports whether the feed may go on to the row.
func (o overtaken) pass(view *streamstore.View, place entry.Number, row *Row) bool {
	s, between := row.Outpost, entry.Range{First: place + 1, Last: row.Number - 1}
	if row.Number <= view.Count(s) || between.First > between.Last || view.Readable(s).Covers(between) {
		return true
	} else if o.full() {
		return false
	}
	o[s] = append(o[s], between)
	return true
}

// keep forgets the numbers that a feed has read as final, and those that a restore has moved its place back from.
func (o overtaken) keep(place *feedPlace) {
	for s := range o {
		if len(o[s]) > 0 {
			o[s] = o[s].After(place.final[s]).UpTo(place.seen[s])
		}
	}
}

// giveOvertaken adds to a page the account's overtaken entries that no gap precedes any more. It leaves dated credits to giveReleases.
func (qs *Queries) giveOvertaken(at *moment, id entry.Account, o overtaken, belongs func(*Row) (bool, error), page *Page, limit int) error {
	for s := range entry.Outpost(len(o)) {
		if len(o[s]) == 0 {
			continue
		}
		for _, due := range o[s].UpTo(at.view.Count(s)) {
			for found, err := range at.view.Postings(s, id, due, false) {
				if err != nil || len(page.Rows) == limit {
					return err
				}
				row := at.row(s, found.Number, found.Entry)
				if o[s] = o[s].After(row.Number); row.To == id && (row.Dated() || qs.namesLostPayee(at, s, row.Number, &row.Entry)) {
					continue
				}
				if inPeriod, err := belongs(&row); err != nil {
					return err
				} else if inPeriod {
					page.Rows = append(page.Rows, row)
				}
			}
			o[s] = o[s].After(due.Last)
		}
	}
	return nil
}

func (o overtaken) before(cursor []byte) []byte {
	return prependNumbers(overtakenCursor, o, cursor)
}

// cutOvertaken undoes before.
func cutOvertaken(cursor []byte, streams int) (overtaken, []byte) {
	o, rest := cutNumbers(overtakenCursor, mostOvertaken, cursor)
	return entry.Fit(append(overtaken{}, o...), streams), rest // the rest of the cursor is refused if it has more streams
}
