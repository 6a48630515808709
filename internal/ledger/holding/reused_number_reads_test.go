package holding_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
	"meridian.example/meridian/internal/ledger/request"
)

// Earth makes a hold and a closing for an account that Mars keeps, and for one that it loses. A stranger gets the lost number, and a
// hold and a closing too. All the holds are then released.
func TestNoReadTakesTheNewHolderOfALostNumberForTheOld(t *testing.T) {
	kept, reused := Account(Mars, 98), Account(Mars, 99)
	intoKept, intoLost, intoNew := Account(Earth, 2), Account(Earth, 3), Account(Earth, 4)
	for _, lead := range []time.Duration{0, 20 * time.Hour} {
		t.Run(fmt.Sprint("a lead of ", lead), func(t *testing.T) {
			all, mars := NewFoundedOutposts(t), NewFoundedOutposts(t)[Mars]
			earth := all[Earth]
			Must(t, earth.Control(ledger.Control{Lead: &lead}))
			for _, o := range []*Outpost{all[Mars], mars} {
				o.Request(ledger.Request{Kind: entry.Open, To: kept, Memo: "A neighbour", Key: "kept"})
			}
			lost := all[Mars].Request(ledger.Request{Kind: entry.Open, To: reused, Memo: "Its holder"}).Number
			all[Mars].Tick(time.Second)
			earth.Tick(time.Minute)
			earth.Hear(all[Mars])
			var releases []ledger.Request
			// bind gives the numbers of a hold and a closing.
			bind := func(closed, payee entry.Account) []entry.Number {
				held, closing := earth.Request(hold(visitor, payee, 5, 9*Day)), earth.Request(ledger.Request{Kind: entry.Close, From: closed, To: payee})
				Want(t, "why the hold and the closing were refused", [...]request.Reason{held.Reason, closing.Reason}, [2]request.Reason{})
				releases = append(releases, ledger.Request{Kind: entry.Void, From: visitor, To: payee, Of: new(held.ID(Earth))})
				return []entry.Number{held.Number, closing.Number}
			}
			for _, id := range []entry.Account{intoKept, intoLost, intoNew} { // a forwarded balance would have Mars reopen the number
				earth.Pay(id, visitor, OpeningBalance)
			}
			ofKept, ofLost := bind(intoKept, kept), bind(intoLost, reused)
			Want(t, "where a payer is sent at first", earth.Pay(visitor, intoLost, 1).Account, reused)
			earth.Tick(0)
			earth.CutMars(lost-1, 1)
			mars.Hooks().Restored(ledger.Restoration{}, earth.Summary().Closings)
			mars.Tick(time.Hour)
			mars.Request(ledger.Request{Kind: entry.Open, To: reused, Memo: "A stranger"})
			mars.Tick(time.Second)
			earth.Tick(2 * time.Hour)
			earth.Hear(mars)
			ofNew := bind(intoNew, reused)
			for i, of := range []*[]entry.Number{&ofKept, &ofLost, &ofNew} {
				*of = append(*of, earth.Request(releases[i]).Number)
			}
			earth.Tick(time.Second)
			mars.Hear(earth)

			for _, o := range []*Outpost{earth, mars} {
				for closed, heir := range map[entry.Account]entry.Account{intoKept: kept, intoLost: 0, intoNew: reused} {
					refusal, balance := o.Pay(Account(o.Self, 1), closed, 1), o.BalanceOf(closed)
					Want(t, "why a payment is refused", refusal.Reason, request.PayeeClosed)
					Want(t, "where the payer is sent", refusal.Account, heir)
					Want(t, "the account that the balance names", balance.ClosedInto, heir)
					Want(t, "whether it says that this is lost", balance.HeirLost, closed == intoLost)
				}
				for _, n := range ofLost {
					found, err := o.Payment(Earth, n)
					Must(t, err)
					Want(t, "whether a look-up knows that the payee is lost", o.NamesLostPayee(&found.Row), true)
				}
				for id, want := range map[entry.Account][]entry.Number{kept: ofKept, reused: ofNew, intoLost: ofLost[1:2]} {
					for read, rows := range everyRead(t, o, id) {
						Want(t, fmt.Sprintf("the holds and closings in the %s of %v", read, id), fmt.Sprint(holdsAndClosings(rows)), fmt.Sprint(want))
					}
				}
			}
		})
	}
}

// everyRead gives an account's entries, as each kind of read has them.
func everyRead(t *testing.T, o *Outpost, id entry.Account) map[string][]ledger.Row {
	const limit = 100
	rows := func(page ledger.Page, err error) []ledger.Row {
		Must(t, err)
		return page.Rows
	}
	start, err := o.FeedCursor(ledger.Bound{Position: 1})
	Must(t, err)
	reads := map[string][]ledger.Row{"statement": rows(o.Statement(id, ledger.Period{}, nil, limit)), "feed": rows(o.Feed(id, start, limit))}
	if id.Home() != o.Self {
		return reads
	}
	only := entry.RangesOf(entry.AccountRange{First: id.Number(), Last: id.Number()})
	reads["bank's feed"] = rows(o.FeedOfAll(only, start, limit))
	cursor, err := o.BooksCursor(ledger.Period{})
	for len(cursor) > 0 && err == nil {
		var page ledger.BooksPage
		page, err = o.Books(only, cursor, false, limit)
		cursor, reads["books"] = page.Next, append(reads["books"], page.Rows...)
	}
	Must(t, err)
	return reads
}

func holdsAndClosings(rows []ledger.Row) (numbers []entry.Number) {
	for _, row := range rows {
		if row.Kind == entry.Hold || row.Kind == entry.Void || row.Kind == entry.Close {
			numbers = append(numbers, row.Number)
		}
	}
	return slices.Sorted(slices.Values(numbers))
}
