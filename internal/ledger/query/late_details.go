package query

import (
	"cmp"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/spans"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/storage/block"
)

// A feed never waits for details. It gives the credit as pending, and its cursor remembers the credit's number until a later page
// can give the details, or say that they are lost (R26).

// owed is by stream: numbers that take in every credit which a feed has given with its details pending, and has yet to give again.
type owed []spans.Set

const (
	// owedCursor begins a cursor that has any.
	owedCursor = 'o'
	// mostOwed bounds a cursor's ranges of one stream. Beyond it two ranges are joined, and the details between them come twice.
	mostOwed = 64
)

func (o owed) any() bool { return slices.ContainsFunc(o, func(s spans.Set) bool { return len(s) > 0 }) }

func (o owed) before(cursor []byte) []byte {
	if !o.any() {
		return cursor
	}
	buf := []byte{owedCursor, byte(len(o))}
	for _, numbers := range o {
		buf = numbers.Append(buf)
	}
	return append(buf, cursor...)
}

// cutOwed undoes before. What is left of a damaged cursor is empty, which no feed takes.
func cutOwed(cursor []byte) (o owed, rest []byte) {
	if len(cursor) == 0 || cursor[0] != owedCursor {
		return nil, cursor
	}
	r := wire.Reader{Rest: cursor[1:]}
	o = make(owed, r.Below(entry.MaxOutposts+1))
	for s := range o {
		if o[s] = spans.Read(&r); len(o[s]) > mostOwed {
			r.Fail()
		}
	}
	return o, r.Rest
}

// add takes in a pending credit. It lengthens the range before it if all between them is pending too, so a backlog needs only one.
func (o owed) add(s entry.Outpost, n entry.Number, settled spans.Set) {
	numbers, r := o[s], entry.Range{First: n, Last: n}
	if numbers.Covers(r) {
		return
	}
	after, _ := slices.BinarySearchFunc(numbers, n, func(r entry.Range, n entry.Number) int { return cmp.Compare(r.First, n) })
	if after > 0 && settled.CountIn(entry.Range{First: numbers[after-1].Last + 1, Last: n}) == 0 {
		r.First = numbers[after-1].Last
	}
	o[s] = numbers.With(r)
}

// bound joins the ranges that lie closest, until few enough are left.
func (o owed) bound() {
	for s := range o {
		for numbers := o[s]; len(numbers) > mostOwed; numbers = o[s] {
			closest := 1
			for i := range numbers[1:] {
				if numbers[i+1].First-numbers[i].Last < numbers[closest].First-numbers[closest-1].Last {
					closest = i + 1
				}
			}
			o[s] = numbers.With(entry.Range{First: numbers[closest-1].Last, Last: numbers[closest].First})
		}
	}
}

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
// then or a later entry of its stream was seen first. A cursor is good on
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
	return qs.follow(qs.ofAccount(id, limit, unreleased, true), cursor)
}

// FeedOfAll is Feed for some accounts of this outpost. Each entry comes exactly once as final,
// in final order, and once before that as pending, unless it is final by then.
func (qs *Queries) FeedOfAll(accounts entry.AccountRanges, cursor []byte, limit int) (Page, error) {
	return qs.follow(qs.ofAccounts(accounts, limit, false), cursor)
}

// FeedOfAllWithDetails is FeedOfAll for a reader that may see the accounts' details.
func (qs *Queries) FeedOfAllWithDetails(accounts entry.AccountRanges, cursor []byte, limit int) (Page, error) {
	return qs.follow(qs.ofAccounts(accounts, limit, true), cursor)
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
	settled, swept := make([]spans.Set, len(debts)), 0
	for i := range debts {
		s := entry.Outpost(i)
		if s == at.home {
			continue
		}
		settled[s] = at.details.Settled(s)
		held := spans.Of(append(at.view.Ahead(s), entry.Range{First: 1, Last: at.view.Count(s)})...)
		for _, due := range debts[s].Within(settled[s]).Within(held) {
			done, err := qs.findLate(f, at, s, due, &swept, page)
			if err != nil {
				return err
			}
			if debts[s] = debts[s].Minus(spans.Of(entry.Range{First: due.First, Last: done})); done < due.Last {
				page.More = true
				break
			}
		}
	}
	if err := cmp.Or(at.addDetails(page.Rows, nil), at.addDetails(page.LateDetails, nil), qs.markCleared(*at, page.LateDetails)); err != nil {
		return err
	}
	for i := range page.Rows {
		// The details of a payment to an account at this outpost are its payee's to wait for.
		if row := &page.Rows[i]; row.DetailsState == entry.DetailsPending && f.has(row.To) {
			debts.add(row.Outpost, row.Number, settled[row.Outpost])
		}
	}
	debts.bound()
	return nil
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
