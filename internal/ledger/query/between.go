package query

import (
	"cmp"
	"iter"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/spans"
	"meridian.example/meridian/internal/ledger/finding"
	"meridian.example/meridian/internal/storage/block"
	"meridian.example/meridian/internal/storage/streamstore"
)

// A walk through two accounts' entries gives up once it has decoded so many blocks, which keeps a core for a second or two, or has found a page of entries.
const walkedBlocks, walkedRows = 16 * searchBlocks, 10_000

// FindBetween is FindReference for one account's entries to another, which is at this outpost. The first page also has those whose
// details are pending or lost, since they may have the reference. whole is false if it can't list all of those.
func (qs *Queries) FindBetween(r finding.Reference, from, to entry.Account, period Period, sees func(*Row) bool, cursor []byte) (page Page, whole bool, err error) {
	theirs := func(row *Row) bool { return row.From == from && row.To == to && sees(row) }
	if len(cursor) > 0 {
		page, err = qs.FindReference(r, period, theirs, cursor)
		return page, true, err
	}
	details, at, s := qs.Summary().Details, qs.current(), from.Home()
	var held, missing spans.Set
	if int(s) < at.view.Streams() && at.view.Count(s) > 0 {
		held = spans.Set{{First: 1, Last: at.view.Count(s)}}
	}
	if details.Lossy().Has(s) {
		missing = held
	} else if awaited := details.Awaited(); int(s) < len(awaited) && awaited[s] > 0 {
		missing = held.Minus(at.details.Settled(s))
	}
	walk := func(numbers spans.Set) (Page, bool, error) {
		rows, whole, err := at.between(from, to, numbers)
		err = cmp.Or(err, at.addDetails(rows, nil))
		rows = slices.DeleteFunc(rows, func(row Row) bool {
			return row.DetailsState == entry.DetailsPresent && !r.In(&row.Details) || !period.has(&row) || !sees(&row)
		})
		return Page{Rows: rows, FinalPosition: at.tip.Position}, whole, cmp.Or(err, qs.markCleared(at, rows))
	}
	// The walk comes first, so that details which arrive meanwhile are in one list or the other.
	walked, whole, err := walk(missing)
	walkedAll := slices.Equal(missing, held)
	if err != nil || whole && walkedAll {
		return walked, whole, err
	}
	if page, err = qs.FindReference(r, period, theirs, nil); err != nil {
		return page, false, err
	}
	if page.Next != nil && !walkedAll { // many share the reference, as a payroll's rows may, and one of the accounts may have far fewer entries
		if all, whole, err := walk(held); whole || err != nil {
			return all, whole, err
		}
	}
	unseen := slices.DeleteFunc(walked.Rows, func(row Row) bool {
		return slices.ContainsFunc(page.Rows, func(found Row) bool { return found.ID() == row.ID() })
	})
	page.Rows = append(unseen, page.Rows...)
	return page, whole, nil
}

// between gives one account's entries to another that have details, among some numbers of its stream, the newest first. Both accounts have
// each of them, so it reads their entries in turn, and stops with the account that has fewer. It gives none unless it has them all.
func (m moment) between(from, to entry.Account, numbers spans.Set) (rows []Row, whole bool, _ error) {
	type reader struct {
		next  func() (streamstore.Posting, error, bool)
		block uint64
		rows  []Row
	}
	var readers [2]reader
	for i, account := range [...]entry.Account{from, to} {
		next, stop := iter.Pull2(m.postingsIn(from.Home(), account, numbers))
		defer stop()
		readers[i].next = next
	}
	for turn, blocks := 0, 0; blocks < walkedBlocks; turn++ {
		r := &readers[turn%2]
		posting, err, more := r.next()
		if err != nil || len(r.rows) > walkedRows {
			return nil, false, err
		} else if !more {
			return r.rows, true, nil
		}
		if k := block.Of(posting.Number); k != r.block {
			r.block, blocks = k, blocks+1
		}
		if e := &posting.Entry; e.From == from && e.To == to && e.Extras.Detailed() {
			r.rows = append(r.rows, m.row(from.Home(), posting.Number, *e))
		}
	}
	return nil, false, nil
}

func (m moment) postingsIn(s entry.Outpost, account entry.Account, numbers spans.Set) iter.Seq2[streamstore.Posting, error] {
	return func(yield func(streamstore.Posting, error) bool) {
		for _, within := range slices.Backward(numbers) {
			for posting, err := range m.view.Postings(s, account, within, true) {
				if !yield(posting, err) {
					return
				}
			}
		}
	}
}
