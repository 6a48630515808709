package holding_test

import (
	"fmt"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
	"meridian.example/meridian/internal/ledger/query"
)

// expiryReader follows a feed, one row to a page.
type expiryReader struct {
	at     *Outpost
	feed   query.ExpiryFeed
	cursor []byte
}

// followExpiries starts the feed of an account, or that of a bank which has only that account.
func followExpiries(o *Outpost, id entry.Account, asBank bool, since ledger.Bound) *expiryReader {
	r := &expiryReader{at: o, feed: query.ExpiryFeed{Account: id, Asked: true, Limit: 1}}
	r.feed.Read = func(cursor []byte) (ledger.Page, error) { return o.Feed(id, cursor, 1) }
	if asBank {
		r.feed.Account, r.feed.Accounts = 0, entry.RangesOf(entry.AccountRange{First: id.Number(), Last: id.Number()})
		r.feed.Read = func(cursor []byte) (ledger.Page, error) { return o.FeedOfAll(r.feed.Accounts, cursor, 1) }
	}
	cursor, err := o.FeedCursor(since)
	Must(o.T, err)
	r.cursor, err = o.ExpiriesSince(since, cursor)
	Must(o.T, err)
	return r
}

func (r *expiryReader) want(what string, ids ...entry.ID) {
	r.at.T.Helper()
	var expired []entry.ID
	for more := true; more; {
		page, err := r.at.FollowExpiries(r.feed, r.cursor)
		Must(r.at.T, err)
		for _, row := range page.Expired {
			expired = append(expired, row.ID())
		}
		r.cursor, more = page.Next, len(page.Rows) > 0 || page.More
	}
	Want(r.at.T, what, fmt.Sprint(expired), fmt.Sprint(ids))
}

func TestBothSidesFeedsShowThatARequestHasExpired(t *testing.T) {
	for _, asBank := range []bool{false, true} {
		all := NewFoundedOutposts(t)
		earth, mars := all[Earth], all[Mars]
		sender, payer := followExpiries(earth, landlord, asBank, ledger.Bound{}), followExpiries(mars, tenant, asBank, ledger.Bound{})
		send := func(to entry.Account, wait time.Duration) entry.ID {
			return earth.Request(ask(landlord, to, wait)).ID(Earth)
		}
		ignored, lastMinute, declined, later := send(tenant, Day), send(tenant, Day), send(tenant, Day), send(tenant, 3*Day)
		local := send(Account(Earth, 2), Day+time.Hour)
		mars.Request(ask(shop, Account(Earth, 2), Day))
		Converge(all)
		sender.want("before their time")

		// Mars is dark as they expire.
		mars.Request(honour(lastMinute, landlord))
		mars.Request(decline(declined, landlord))
		unheard := send(tenant, time.Hour)
		for _, o := range all {
			o.Tick(2 * Day)
		}
		sender.want("while an answer may be on its way", local)
		newcomer := followExpiries(earth, landlord, asBank, ledger.Bound{})
		Converge(all)
		sender.feed.Asked = false
		sender.want("for a reader that doesn't ask")
		sender.feed.Asked = true
		for _, r := range []*expiryReader{sender, payer, newcomer} {
			r.want("after the blackout", unheard, ignored)
			r.want("a second time")
		}

		since := ledger.Bound{Accepted: mars.Clock}
		for _, o := range all {
			o.Tick(2 * Day)
		}
		Converge(all)
		payer.want("two days later", later)
		followExpiries(mars, tenant, asBank, since).want("since a time", later)
		followExpiries(mars, tenant, asBank, ledger.Bound{Position: 1}).want("since the start", unheard, ignored, later)
	}
}

// A lead puts a request after entries that were accepted when it had already expired.
func TestAFeedFromAPlaceInTheOrderGivesTheExpiriesOfItsRequests(t *testing.T) {
	all := NewFoundedOutposts(t)
	earth, mars := all[Earth], all[Mars]
	pass := func(d time.Duration) {
		for _, o := range all {
			o.Tick(d)
		}
		Converge(all)
	}
	mars.Request(ask(shop, landlord, time.Minute)) // it has expired long before the feeds start
	pass(time.Hour)
	Must(t, mars.Control(ledger.Control{Lead: new(30 * time.Minute)}))
	id := mars.Request(ask(shop, landlord, time.Minute)).ID(Mars)
	pass(10 * time.Minute)
	paid := earth.Pay(landlord, Account(Earth, 2), 1)
	pass(time.Minute)
	row := earth.Row(Earth, paid.Number)
	Want(t, "only the payment is final", row.Position != 0 && earth.Row(Mars, id.Number).Position == 0, true)
	fromPosition := followExpiries(earth, landlord, false, ledger.Bound{Position: row.Position + 1})
	fromStamp := followExpiries(earth, landlord, false, ledger.Bound{Stamp: row.Stamp + 1})
	pass(time.Hour)
	fromPosition.want("from a position", id)
	fromStamp.want("from a stamp", id)
}

func TestARequestWhoseAnswerIsLostExpiresInTheFeed(t *testing.T) {
	mars := NewFoundedOutposts(t)[Mars]
	sender := followExpiries(mars, shop, false, ledger.Bound{})
	id := mars.Request(ask(shop, tenant, Day)).ID(Mars)
	mars.Request(honour(id, shop))
	mars.Tick(2 * Day)
	sender.want("while it is paid")
	mars.CutMars(id.Number, 7)
	sender.want("after the restore", id)
}

func TestADamagedCursorOfExpiriesIsRefused(t *testing.T) {
	earth := NewFoundedOutposts(t)[Earth]
	r := followExpiries(earth, landlord, false, ledger.Bound{})
	for n := range r.cursor {
		_, err := earth.FollowExpiries(r.feed, r.cursor[:n])
		Want(t, "the error", err, ledger.ErrBadCursor)
	}
}
