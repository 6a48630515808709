package query_test

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

var everyAccount = entry.RangesOf(entry.AccountRange{First: 1, Last: entry.MaxAccountNumber})

// wholeStatement gives an account's rows oldest first, and checks that their balances lead from the opening one to the closing one.
func wholeStatement(t *testing.T, o *Outpost, id entry.Account, period ledger.Period) (rows []ledger.Row, opening entry.Amount) {
	var balance entry.Amount
	for page := (ledger.Page{Next: []byte{}}); page.Next != nil; rows = append(rows, page.Rows...) {
		var err error
		page, err = o.Statement(id, period, page.Next, 97)
		if Must(t, err); page.Ends != nil {
			opening, balance = page.Ends.Opening, page.Ends.Closing
		}
		for i, shown := range page.Balances {
			Want(t, "a running balance", shown, balance)
			balance -= page.Rows[i].Change(id)
		}
	}
	Want(t, "the balance before the first row", balance, opening)
	slices.Reverse(rows)
	return rows, opening
}

// The books are read while leads change and entries wait behind gaps. A statement with no period has no balances, so it stands for the truth.
func TestBooksAndStatementsAddUp(t *testing.T) {
	rng, compared := rand.New(rand.NewPCG(5, 1)), 0
	busyNetwork(t, rng, func(all []*Outpost) {
		o, other := all[rng.IntN(3)], all[rng.IntN(3)]
		if rng.IntN(20) == 0 {
			Must(t, o.Control(ledger.Control{Lead: new(time.Duration(rng.IntN(8)) * time.Millisecond)}))
		}
		bound := func() ledger.Bound {
			at := GenesisTime + entry.Time(time.Second) + entry.Time(rng.Int64N(int64(o.Clock.Sub(GenesisTime)-time.Second)+1))
			return []ledger.Bound{anyBound(rng, o, other), {Accepted: at}, {Stamp: entry.Stamp(at)}, {Accepted: other.Clock}}[rng.IntN(4)]
		}
		period := ledger.Period{Since: bound(), Until: bound()}
		cursor, err := o.BooksCursor(period)
		if errors.Is(err, ledger.ErrNotFinal) || o.CheckPeriod(period) != nil {
			return
		}
		var books ledger.BooksPage
		for Must(t, err); cursor != nil; {
			page, err := o.Books(everyAccount, cursor, period.ByAcceptance(), []int{3, 200}[rng.IntN(2)])
			Must(t, err)
			cursor, books.Accounts, books.Rows = page.Next, append(books.Accounts, page.Accounts...), append(books.Rows, page.Rows...)
		}
		if len(books.Accounts) == 0 { // the period ends before any opening
			Want(t, "entries with no account", len(books.Rows), 0)
			return
		}
		a := books.Accounts[rng.IntN(len(books.Accounts))]
		own, balance := postingsOf(books.Rows, a.ID), a.Opening
		for _, row := range own {
			balance += row.Change(a.ID)
		}
		Want(t, "the books' closing balance", a.Closing, balance)

		rows, opening := wholeStatement(t, o, a.ID, period)
		if view := o.Summary().View; len(view.Ahead(0))+len(view.Ahead(1))+len(view.Ahead(2)) == 0 {
			Want(t, "the books agree with the statement", slices.Equal(own, rows) && a.Opening == opening, true)
			compared += len(rows)
		}
		ever, _ := wholeStatement(t, o, a.ID, ledger.Period{})
		for _, row := range ever {
			if row.Stamp < period.Since.Stamp || row.AcceptedAt < period.Since.Accepted {
				opening -= row.Change(a.ID)
			}
		}
		Want(t, "the opening balance is the sum of what came before", opening == 0 || period.Since.Position != 0, true)
	})
	Want(t, "many rows were compared", compared > 1000, true)
}

func TestPastBalancesOutlastRewindsAndPowerCuts(t *testing.T) {
	o, peers, chance := NewRewindable(t, Earth), NewOutposts(t)[1:], rand.New(rand.NewPCG(1, 3))
	for range 25 {
		o.Trade(chance, 1+chance.IntN(300))
		Converge(peers)
		o.Tick(peers[0].Clock.Sub(o.Clock))
		o.Hear(peers...)
		if chance.IntN(3) == 0 {
			o.Cut(Earth, o.Count(Earth)-entry.Number(chance.Uint64N(min(uint64(o.Count(Earth)), 400))))
		}
		if chance.IntN(3) == 0 {
			o.LosePower(chance)
		}
		balances := map[entry.Account]entry.Amount{}
		for _, row := range o.Rows(ledger.Period{}) {
			balances[row.From] -= row.Amount
			if balances[row.To] += row.Amount; !row.To.None() && chance.IntN(20) == 0 {
				past, err := o.BalanceAt(row.To, ledger.Bound{Position: row.Position})
				Must(t, err)
				Want(t, "a past balance", past.Final, balances[row.To])
			}
		}
	}
	samples, err := o.FS.List("/ledger/history")
	Must(t, err)
	Want(t, "the history has moved back", slices.Contains(samples, "samples"), false)
}

func TestABanksFeedHasTheKeysOfItsOwnEntries(t *testing.T) {
	o, chance := NewRewindable(t, Earth), rand.New(rand.NewPCG(1, 4))
	o.Pay(Account(Earth, 1), Account(Earth, 2), 1)
	o.Charter("2")
	bank, want := o.Charter("1"), map[entry.Number]string{}
	for round := range 12 {
		b := &ledger.Batch{Atomic: round%4 == 3, Key: o.NewKey()}
		for range 900 {
			payer := Account(Earth, 2+chance.Uint32N(2))
			if chance.IntN([]int{2, 800, 800}[round%3]) == 0 {
				payer = Account(Earth, 1)
			}
			r := ledger.Request{From: payer, To: payer, Amount: 1}
			if !b.Atomic {
				r.Key = fmt.Sprintf([]string{"%x", "%064x", "0190abcd-0000-7000-8000-%012x", "0190ABCD-0000-4000-8000-%012X"}[chance.IntN(4)], chance.Uint64()>>16)
			}
			b.Requests = append(b.Requests, r)
		}
		b.Requests[0].To = Account(Earth, 1) // its key is the payer's business
		for i, a := range o.Submit(b) {
			if want[a.Number] = ""; b.Requests[i].From.Number() == 1 {
				want[a.Number] = cmp.Or(b.Requests[i].Key, b.Key)
			}
		}
		if o.Tick(time.Second); round%5 == 1 {
			o.Cut(Earth, o.Count(Earth)-500)
		}
		o.LosePower(chance)
	}
	cursor, err := o.FeedCursor(ledger.Bound{Position: 1})
	rows := 0
	for page := (ledger.Page{Next: cursor, More: true}); page.More; rows += len(page.Rows) {
		Must(t, err)
		page, err = o.FeedOfAll(bank.Accounts, page.Next, 1+chance.IntN(700))
		for _, row := range page.Rows {
			Want(t, "the key", row.Key, want[row.Number])
		}
	}
	Must(t, err)
	Want(t, "many entries came while nothing was final", rows > 1000, true)
}

func TestABanksFeedGivesEachPaymentOnceAsItArrivesBeyondAGap(t *testing.T) {
	all, chance := NewOutposts(t), rand.New(rand.NewPCG(1, 5))
	earth, mars := all[Earth], all[Mars]
	var steps []ledger.Step
	for range 60 {
		first := mars.Count(Mars) + 1
		for range 3 {
			mars.Pay(Account(Mars, 1), Account(Earth, 1), 1)
		}
		mars.Tick(time.Second)
		steps = append(steps, mars.Entries(first))
	}
	cursor, err := earth.FeedCursor(ledger.Bound{})
	Must(t, err)
	seen := map[entry.Number]bool{}
	for i, step := range chance.Perm(len(steps)) {
		earth.Step(steps[step])
		for page := (ledger.Page{More: true}); page.More; cursor = page.Next {
			page, err = earth.FeedOfAll(everyAccount, cursor, 2)
			Must(t, err)
			for _, row := range page.Rows {
				Want(t, "it came before", seen[row.Number], false)
				seen[row.Number] = true
			}
		}
		Want(t, "the payments so far", len(seen), 3*(i+1))
	}
}

// marsPaysEarth gives both outposts, and a function that makes a payment of 5 which Earth hears of.
func marsPaysEarth(t *testing.T) (earth, mars *Outpost, pay func()) {
	all := NewOutposts(t)
	return all[Earth], all[Mars], func() {
		mars.Pay(Account(Mars, 1), Account(Earth, 1), 5)
		mars.Tick(time.Second)
		earth.Hear(mars)
	}
}

func TestTheBooksGoOnAfterARestoreOnlyIfItKeptAllTheirEntries(t *testing.T) {
	for lost, want := range []error{nil, nil, ledger.ErrRestored} {
		for pages := range 8 { // among the accounts, and then among the entries
			earth, mars, pay := marsPaysEarth(t)
			pay()
			cursor, err := earth.BooksCursor(ledger.Period{})
			page := ledger.BooksPage{Page: ledger.Page{Next: cursor}}
			for i := 0; err == nil && page.Next != nil; i++ {
				if i == pages {
					pay()
					earth.CutMars(mars.Count(Mars)-entry.Number(lost), 7)
				}
				page, err = earth.Books(everyAccount, page.Next, false, 1)
			}
			if Want(t, "the error", err, want); err == nil {
				Want(t, "the total", page.Total, AccountsEach*1000+5)
			}
		}
	}
}

// interrupter does something once, in the middle of a read.
type interrupter struct{ do func() }

func (c *interrupter) Err() error {
	if do := c.do; do != nil {
		c.do = nil
		do()
	}
	return nil
}

func (*interrupter) Parallel(run func(int, func(int)), n int, f func(int)) { run(n, f) }

func TestARestoreInTheMiddleOfAPageEndsTheBooksOnlyIfItLostTheirEntries(t *testing.T) {
	for lost, want := range []error{nil, ledger.ErrRestored} {
		earth, mars, pay := marsPaysEarth(t)
		pay()
		since := ledger.Bound{Accepted: mars.Clock}
		pay()
		cursor, err := earth.BooksCursor(ledger.Period{Since: since})
		Must(t, err)
		restore := &interrupter{func() { earth.CutMars(mars.Count(Mars)-entry.Number(lost), 7) }}
		page, err := earth.For(restore).Books(everyAccount, cursor, true, AccountsEach)
		Want(t, "the restore has come", restore.do == nil, true)
		if Want(t, "the error", err, want); err == nil {
			Want(t, "the total", page.Total, AccountsEach*1000+10)
		}
	}
}
