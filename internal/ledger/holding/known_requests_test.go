package holding_test

import (
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/holding"
	. "meridian.example/meridian/internal/ledger/ledgertest"
	"meridian.example/meridian/internal/ledger/query"
)

func TestKnownIssueNoFeedShowsThatARequestHasExpired(t *testing.T) {
	all := NewFoundedOutposts(t)
	earth := all[Earth]
	cursor, err := earth.FeedCursor(ledger.Bound{})
	Must(t, err)
	follow := func() int {
		Converge(all)
		page, err := earth.Feed(landlord, cursor, 100)
		Must(t, err)
		cursor = page.Next
		return len(page.Rows)
	}
	id := earth.Request(ask(landlord, tenant, Day)).ID(Earth)
	Want(t, "the feed has the request", follow() > 0, true)
	for _, o := range all {
		o.Tick(2 * Day)
	}
	rows := follow()
	wantState(earth, id, query.RequestExpired)
	knowntest.ExpectFailure(t, rows > 0, "the request has expired, and its sender's feed has nothing new")
}

func TestKnownIssueASenderWithManyAccountsCanFloodAHolder(t *testing.T) {
	all := NewFoundedOutposts(t)
	for range 20 {
		sender := all[Earth].Request(ledger.Request{Kind: entry.Open, To: Account(Earth, 0), Memo: "One sender"}).Account
		for range holding.MostUnpaid {
			all[Earth].Request(ask(sender, tenant, Day))
		}
	}
	Converge(all)
	open := listed(all[Mars], tenant, false)
	knowntest.ExpectFailure(t, open <= holding.MostRequests, "one holder has %d open requests", open)
}
