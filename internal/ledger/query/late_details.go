package query

import (
	"cmp"
	"errors"
	"slices"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/spans"
	"meridian.example/meridian/internal/storage/block"
)

// A feed never waits for details. It gives the credit as pending, and its cursor remembers the credit's number until a later page
// can give the details, or say that they are lost (R26).

// lateFeed adds details to the pages of a feed.
type lateFeed struct {
	read func(cursor []byte) (Page, error)
	// asked says that the reader wants details. Any other's cursor only keeps what it was owed.
	asked bool
	// account is the feed's, unless it has many. has says which it has.
	account entry.Account
	has     func(entry.Account) bool
	// unreleased says that the feed gives dated credits while they wait.
	unreleased bool
	limit      int
}

// Feed gives an account's next events. Each entry comes exactly once as final,
// in final order. Before that it comes once as pending, unless it is final by
// then. A cursor is good on
// every replica of the outpost, and after any restore. The page then says what that took back.
// A dated credit comes only once it is released, and so may come out of order.
func (qs *Queries) Feed(id entry.Account, cursor []byte, limit int) (Page, error) {
	return qs.follow(qs.ofAccount(id, limit, false, false), cursor)
}

// FeedWithUnreleased is Feed for a reader that also wants to see dated credits while they wait.
func (qs *Queries) FeedWithUnreleased(id entry.Account, cursor []byte, limit int) (Page, error) {
	return qs.follow(qs.ofAccount(id, limit, true, false), cursor)
}

// FeedWithDetails is Feed, or FeedWithUnreleased, for a reader that may see the account's details. Its rows have them, and it gives LateDetails.
func (qs *Queries) FeedWithDetails(id entry.Account, cursor []byte, limit int, unreleased bool) (Page, error) {
	return shortenIfArchived(limit, func(limit int) (Page, error) { return qs.follow(qs.ofAccount(id, limit, unreleased, true), cursor) })
}

// FeedOfAll is Feed for some accounts of this outpost. Each entry comes exactly once as final,
// in final order, and once before that as pending, unless it is final by then.
func (qs *Queries) FeedOfAll(accounts entry.AccountRanges, cursor []byte, limit int) (Page, error) {
	return qs.follow(qs.ofAccounts(accounts, limit, false), cursor)
}

// FeedOfAllWithDetails is FeedOfAll for a reader that may see the accounts' details.
func (qs *Queries) FeedOfAllWithDetails(accounts entry.AccountRanges, cursor []byte, limit int) (Page, error) {
	return shortenIfArchived(limit, func(limit int) (Page, error) { return qs.follow(qs.ofAccounts(accounts, limit, true), cursor) })
}

// shortenIfArchived gives a shorter page if the whole one needs archived data that is not here. Details can lie all over the history,
// so a whole page may need more of the archive than its cache holds, and would then never be given.
func shortenIfArchived(limit int, read func(limit int) (Page, error)) (Page, error) {
	for ; ; limit /= 2 {
		page, err := read(limit)
		if missed, cold := errors.AsType[*disk.ColdRead](err); limit <= 1 || !cold || !missed.Archived {
			return page, err
		}
	}
}

func (qs *Queries) ofAccount(id entry.Account, limit int, unreleased, asked bool) *lateFeed {
	return &lateFeed{
		asked: asked, account: id, has: func(a entry.Account) bool { return a == id }, unreleased: unreleased, limit: limit,
		read: func(cursor []byte) (Page, error) { return qs.feed(id, cursor, limit, unreleased) },
	}
}

func (qs *Queries) ofAccounts(accounts entry.AccountRanges, limit int, asked bool) *lateFeed {
	return &lateFeed{
		asked: asked, has: func(a entry.Account) bool { return a.Home() == qs.Home && accounts.Has(a.Number()) }, unreleased: true, limit: limit,
		read: func(cursor []byte) (Page, error) { return qs.feedOfAll(accounts, cursor, limit) },
	}
}

func (qs *Queries) follow(f *lateFeed, cursor []byte) (Page, error) {
	debts, inner := cutOwed(cursor)
	page, err := f.read(inner)
	if err != nil || debts == nil && (!f.asked || !slices.ContainsFunc(page.Rows, func(r Row) bool { return r.Extras.Detailed() })) {
		return page, err
	}
	for _, void := range page.TakenBack {
		if int(void.Stream) < len(debts) {
			debts[void.Stream] = debts[void.Stream].UpTo(void.Number - 1)
		}
	}
	if f.asked && !f.account.None() {
		qs.details.Waiters.Add(f.account)
	}
	at := qs.current()
	if at.closings.ID() != page.closings { // the numbers that are owed may name other entries by now
		return qs.follow(f, cursor)
	}
	if debts = entry.Fit(append(owed{}, debts...), at.view.Streams()); f.asked {
		err = qs.giveDetails(f, &at, debts, &page)
	}
	page.Next = debts.before(page.Next)
	return page, err
}

// giveDetails adds to a page the details that are owed and no longer pending, and its own rows' details.
func (qs *Queries) giveDetails(f *lateFeed, at *moment, debts owed, page *Page) error {
	swept := 0
	for i := range debts {
		s := entry.Outpost(i)
		if s == at.home || len(debts[s]) == 0 {
			continue
		}
		var given []entry.Range
		for _, due := range debts[s].Within(at.details.Settled(s)).Within(at.view.Readable(s)) {
			done, err := qs.findLate(f, at, s, due, &swept, page)
			if err != nil {
				return err
			}
			if given = append(given, entry.Range{First: due.First, Last: done}); done < due.Last {
				page.More = true
				break
			}
		}
		debts[s] = debts[s].Minus(spans.Of(given...))
	}
	if err := cmp.Or(at.addDetails(page.Rows, nil), at.addDetails(page.LateDetails, nil), qs.markCleared(*at, page.LateDetails)); err != nil {
		return err
	}
	return f.owe(at, debts, page)
}

// owe adds a page's credits whose details are pending to the debts.
func (f *lateFeed) owe(at *moment, debts owed, page *Page) (err error) {
	pending, swept := make([][]entry.Range, len(debts)), 0
	for i := range page.Rows {
		// The details of a payment to an account at this outpost are its payee's to wait for.
		if row := &page.Rows[i]; row.DetailsState == entry.DetailsPending && f.has(row.To) {
			pending[row.Outpost] = append(pending[row.Outpost], entry.Range{First: row.Number, Last: row.Number})
		}
	}
	for i, numbers := range pending {
		if numbers == nil {
			continue
		}
		s := entry.Outpost(i)
		credits, settled, readable := spans.Of(numbers...), at.details.Settled(s), at.view.Readable(s)
		var whole entry.Number
		debts.add(s, credits, func(between entry.Range) bool {
			switch {
			case settled.CountIn(between) > 0:
				return false
			case f.account.None(): // it has given every credit there, and the details were pending then too
				return page.swept[s].Covers(between)
			case !readable.Covers(between):
				return false
			}
			if between.Last > whole && err == nil {
				whole, err = f.wholeFrom(at, s, between.First, credits, &swept)
			}
			return between.Last <= whole
		})
	}
	debts.bound()
	return err
}

// wholeFrom gives the number up to which, from first on, the account has no entries with details but a page's credits.
// Its feed may have passed over one that was dated, or that lay in a gap. One search serves many credits, since each takes 50 µs to begin.
func (f *lateFeed) wholeFrom(at *moment, s entry.Outpost, first entry.Number, credits spans.Set, swept *int) (entry.Number, error) {
	last := credits[len(credits)-1].Last
	for posting, err := range at.view.Postings(s, f.account, entry.Range{First: first, Last: last}, false) {
		if err != nil {
			return 0, err
		}
		n := posting.Number
		if *swept++; *swept > sweptPerPage || posting.Entry.Extras.Detailed() && !credits.Covers(entry.Range{First: n, Last: n}) {
			return n - 1, nil
		}
	}
	return last, nil
}

// findLate adds the feed's credits with details in a range of held or early entries to LateDetails, and says up to which number it has come.
func (qs *Queries) findLate(f *lateFeed, at *moment, s entry.Outpost, due entry.Range, swept *int, page *Page) (done entry.Number, err error) {
	done = due.Last
	visit := func(n entry.Number, e *entry.Entry) (more bool) {
		if *swept++; len(page.LateDetails) == f.limit || *swept > sweptPerPage {
			done = n - 1
			return false
		}
		if e.Extras.Detailed() && f.has(e.To) && !qs.namesLostPayee(at, s, n, e) {
			if row := at.row(s, n, *e); f.unreleased || !row.Unreleased {
				page.LateDetails = append(page.LateDetails, row)
			}
		}
		return true
	}
	if !f.account.None() {
		for posting, err := range at.view.Postings(s, f.account, due, false) {
			if err != nil || !visit(posting.Number, &posting.Entry) {
				return done, err
			}
		}
		return done, nil
	}
	visitAll := func(first entry.Number, entries []entry.Entry) (more bool) {
		for i := range entries {
			if !visit(first+entry.Number(i), &entries[i]) {
				return false
			}
		}
		return true
	}
	n, count := due.First, at.view.Count(s)
	for n <= min(due.Last, count) && done == due.Last && err == nil {
		last := min(due.Last, count, entry.Number(block.Of(n)+1)*block.Size)
		err = at.view.Scan(s, entry.Range{First: n, Last: last}, func(entries []entry.Entry) { visitAll(n, entries) })
		n = last + 1
	}
	if n <= due.Last && done == due.Last && err == nil {
		err = at.view.ScanEarly(s, entry.Range{First: n, Last: due.Last}, visitAll)
	}
	return done, err
}
