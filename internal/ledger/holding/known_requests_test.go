package holding_test

import (
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/holding"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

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
