package query

import (
	"cmp"
	"errors"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/history"
	"meridian.example/meridian/internal/ledger/money"
)

// ErrRestored means that a restore has changed entries that the earlier pages of a reading rested on.
var ErrRestored = errors.New("a restore has changed the entries since the first page; start again")

// Ends is an account's balances at the start and the end of a period.
type Ends struct{ Opening, Closing entry.Amount }

// BookedAccount is one account of the books.
type BookedAccount struct {
	ID   entry.Account
	Name string
	Ends
}

// BooksPage has accounts, or once those have all been given, entries. Its Next is empty after the last page.
type BooksPage struct {
	Page
	Accounts []BookedAccount
	// Total sums the closing balances of this page and those before it.
	Total entry.Amount
	// Position counts the entries up to the period's end.
	Position entry.Position
	Progress float64
}

// booksPlace is a cursor of the books. The first page fixes both cuts.
type booksPlace struct {
	after, upTo cut
	// next is the account number to go on from. Once it is 0, done is how far the entries have come.
	next  uint32
	done  cut
	total entry.Amount
	// waits counts the pages in a row that ended before their balances were ready.
	waits entry.Number
}

const booksCursor = 'b'

// talliedPerPage is about a fifth of a second's work. It doubles with every four pages that it isn't enough for, so a reader whose tally is never kept still ends.
const talliedPerPage = 1 << 23

func (m moment) encodeBooks(p *booksPlace) []byte {
	return m.encodeCursor(booksCursor, p.after, p.upTo, p.done, cut{entry.Number(p.next), entry.Number(uint64(p.total) >> 32), entry.Number(uint32(p.total)), p.waits})
}

func (m moment) resumeBooks(cursor []byte) (*booksPlace, error) {
	n := len(m.tip.Counts)
	numbers, cuts, err := m.decodeCursor(booksCursor, cursor, 3, 4)
	if err != nil {
		return nil, err
	}
	rest := numbers[3*n:]
	p := &booksPlace{numbers[:n], numbers[n : 2*n], uint32(rest[0]), numbers[2*n : 3*n], entry.Amount(rest[1]<<32 | rest[2]), min(rest[3], 32)}
	for s := range entry.Outpost(n) {
		if p.upTo[s] > cuts.Kept(s) {
			return nil, ErrRestored
		} else if p.after[s] > p.done[s] || p.done[s] > p.upTo[s] || p.upTo[s] > m.view.Count(s) {
			return nil, ErrBadCursor
		}
	}
	return p, nil
}

// BooksCursor starts the books of a period, as far as its entries are held without a gap.
func (qs *Queries) BooksCursor(period Period) ([]byte, error) {
	p := qs.past(qs.current())
	after, err := p.countsAt(period.before(), 0)
	upTo := p.held()
	if last, ends := period.last(); ends && err == nil {
		upTo, err = p.countsAt(last, 0)
	}
	if err != nil {
		return nil, err
	}
	for s := range upTo { // bounds of two kinds may cross in a stream that has a lead
		upTo[s] = max(upTo[s], after[s])
	}
	return p.encodeBooks(&booksPlace{after: after, upTo: upTo, next: 1, done: after}), nil
}

// BalancesCursor starts books that have no entries, and the balances that BalanceAt would give. An open bound stands for the final balances now.
func (qs *Queries) BalancesCursor(b Bound) (_ []byte, err error) {
	p := qs.past(qs.current())
	counts := p.tip.Counts
	if b.Accepted != 0 {
		counts, err = p.countsAt(b, 0)
	} else if b != (Bound{}) {
		counts, err = p.finalCut(b)
	}
	if err != nil {
		return nil, err
	}
	return p.encodeBooks(&booksPlace{after: counts, upTo: counts, next: 1, done: counts}), nil
}

// Books gives the next page of the books of some accounts of this outpost.
func (qs *Queries) Books(accounts entry.AccountRanges, cursor []byte, byAcceptance bool, limit int) (BooksPage, error) {
	for { // any restore spoils the page that is being worked out, but only the cursor says whether it has changed the books
		closings := qs.current().closings.ID()
		if page, err := qs.booksPage(accounts, cursor, byAcceptance, limit); err == nil || qs.current().closings.ID() == closings {
			return page, err
		}
	}
}

func (qs *Queries) booksPage(accounts entry.AccountRanges, cursor []byte, byAcceptance bool, limit int) (BooksPage, error) {
	qs.mu.RLock()
	w, highest := sweep{moment: qs.moment(), accounts: accounts, byAcceptance: byAcceptance}, qs.accounts.HighestAccount
	qs.mu.RUnlock()
	page := BooksPage{Page: Page{FinalPosition: w.tip.Position}}
	p, err := w.resumeBooks(cursor)
	if err != nil {
		return page, err
	}
	used := accounts.Without(entry.RangesOf(entry.AccountRange{First: highest + 1, Last: entry.MaxAccountNumber + 1}))
	if p.next != 0 {
		err = qs.bookAccounts(w.moment, used, p, &page, limit)
	} else if _, err = w.fill(&page.Page, limit, p.done, p.upTo, func(s entry.Outpost, e *sweptEntry) bool { return !qs.sweptByLostNumber(&w, s, e) }); err == nil {
		err = cmp.Or(qs.markCleared(w.moment, page.Rows), w.addKeys(page.Rows))
	}
	all, left := float64(used.Count())+float64(distance(p.after, p.upTo)), float64(distance(p.done, p.upTo))
	if p.next != 0 {
		left += float64(used.Without(entry.RangesOf(entry.AccountRange{Last: p.next - 1})).Count())
	}
	if page.Total, page.Position, page.Progress = p.total, history.PositionOf(p.upTo), 1; left > 0 {
		page.Next, page.Progress = w.encodeBooks(p), 1-left/all
	}
	return page, err
}

// bookAccounts adds the next accounts to a page, unless their balances take longer than one page may.
func (qs *Queries) bookAccounts(at moment, numbers entry.AccountRanges, p *booksPlace, page *BooksPage, limit int) error {
	var first entry.Account
	qs.eachAccount(qs.Home, numbers, p.next, func(id entry.Account, _ *money.Account) bool { first = id; return false })
	if p.next = first.Number(); p.next == 0 {
		return nil
	}
	var tallies []*tally
	ready := true
	for _, goal := range slices.CompactFunc([]cut{p.after, p.upTo}, slices.Equal) {
		t, err := qs.tallyFor(at, goal, first, numbers.At(numbers.Count()-1)-first.Number()+1)
		if err == nil {
			err = qs.advance(t, talliedPerPage<<(p.waits/4))
		}
		if err != nil {
			return err
		} else if t.closings != at.closings.ID() {
			return ErrRestored
		}
		tallies, ready = append(tallies, t), ready && slices.Equal(t.at, goal)
	}
	var err error
	if p.waits++; ready {
		p.waits, err = 0, qs.listTallied(at, numbers, tallies[0], tallies[len(tallies)-1], p, page, limit)
	}
	for _, t := range tallies {
		if p.next != 0 && t.of(entry.NewAccount(qs.Home, p.next)) != nil {
			qs.Tallies.keep(t)
		}
	}
	return err
}

// listTallied lists the accounts that were open at the period's end, as far as both tallies have them.
func (qs *Queries) listTallied(at moment, numbers entry.AccountRanges, opening, closing *tally, p *booksPlace, page *BooksPage, limit int) error {
	last, _, err := at.view.Get(qs.Home, p.upTo[qs.Home])
	from := p.next
	p.next = 0
	var rows []money.Account
	qs.eachAccount(qs.Home, numbers, from, func(id entry.Account, a *money.Account) bool {
		if err != nil || len(page.Accounts) == limit || opening.of(id) == nil || closing.of(id) == nil {
			p.next = id.Number()
			return false
		}
		// A payer's slow clock can date a credit before its account's opening.
		if booked := (BookedAccount{ID: id, Ends: Ends{*opening.of(id), *closing.of(id)}}); a.Opened <= last.Stamp || booked.Ends != (Ends{}) {
			page.Accounts, rows, p.total = append(page.Accounts, booked), append(rows, *a), p.total+booked.Closing
		}
		return true
	})
	qs.mu.RLock()
	nameOf := qs.accounts.Names()
	qs.mu.RUnlock()
	for i := 0; i < len(rows) && err == nil; i++ {
		page.Accounts[i].Name, err = nameOf(&rows[i])
	}
	return err
}
