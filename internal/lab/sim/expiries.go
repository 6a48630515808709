package sim

import (
	"errors"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/lab/check"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/query"
)

// expiryFeed follows one of an outpost's accounts, or all, as a reader that asks for the expiries of requests to pay.
type expiryFeed struct {
	*check.Expiries
	cursor []byte
	// drained says that its last page was empty.
	drained bool
}

// followExpiries has two such feeds at each outpost, which take turns. Finish then checks them.
func (w *World) followExpiries() {
	for home := range entry.Outpost(len(w.Outposts)) {
		for _, account := range []entry.Account{0, entry.NewAccount(home, 1)} {
			w.expiries = append(w.expiries, &expiryFeed{Expiries: w.Checker.NewExpiries(home, account)})
		}
	}
	var follow func(turn int)
	follow = func(turn int) {
		w.readExpiries(w.expiries[turn%len(w.expiries)], turn/len(w.expiries))
		w.Sim.After(50*ms, func() { follow(turn + 1) })
	}
	follow(0)
}

// readExpiries asks the replica whose turn it is for a feed's next page.
func (w *World) readExpiries(f *expiryFeed, turn int) {
	replicas := w.Outposts[f.Home]
	readAt(replicas[turn%len(replicas)], func(l *ledger.Ledger) error {
		page, err := f.next(l)
		if errors.Is(err, ledger.ErrBadCursor) { // an operator has given up the branch that it followed
			f.cursor, f.Expiries = nil, w.Checker.NewExpiries(f.Home, f.Account)
			return nil
		} else if f.drained = errors.Is(err, ledger.ErrNotFound); err != nil {
			return err
		}
		f.Fed(page.TakenBack, feedEntries(page.Rows), feedEntries(page.Expired))
		f.cursor, f.drained = page.Next, len(page.Rows)+len(page.Expired) == 0 && !page.More
		return nil
	})
}

func (f *expiryFeed) next(l *ledger.Ledger) (_ ledger.Page, err error) {
	if f.cursor == nil {
		if f.cursor, err = l.FeedCursor(ledger.Bound{Position: 1}); err != nil {
			return ledger.Page{}, err
		}
	}
	feed := query.ExpiryFeed{Account: f.Account, Accounts: entry.RangesOf(entry.AccountRange{First: 1, Last: entry.MaxAccountNumber}), Asked: true, Limit: 2000}
	feed.Read = func(cursor []byte) (ledger.Page, error) {
		if f.Account.None() {
			return l.FeedOfAll(feed.Accounts, cursor, feed.Limit)
		}
		return l.Feed(f.Account, cursor, feed.Limit)
	}
	return l.FollowExpiries(feed, f.cursor)
}

func feedEntries(rows []ledger.Row) []check.FeedEntry {
	entries := make([]check.FeedEntry, len(rows))
	for i, row := range rows {
		entries[i] = check.FeedEntry{Entry: row.Entry, ID: row.ID(), Final: row.State == ledger.StateFinal, Key: row.Key}
	}
	return entries
}

// settleExpiries has the feeds catch up with the whole history, and judges them.
func (w *World) settleExpiries(history entry.Packed) {
	for _, f := range w.expiries {
		if f.drained = false; !(w.left | w.stopped).Has(f.Home) {
			turn := 0
			w.Await(time.Minute, "a feed with expiries to catch up", func() bool { turn++; w.readExpiries(f, turn); return f.drained })
			w.t.Logf("a feed at %s gave %d expiries", w.Net.Name(f.Home), f.Settle(history))
		}
	}
}
