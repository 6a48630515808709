package holding_test

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
	"meridian.example/meridian/internal/ledger/query"
)

func TestKnownIssueAClosedSendersRequestStaysOpenAtItsHome(t *testing.T) {
	all := NewFoundedOutposts(t)
	earth, mars := all[Earth], all[Mars]
	id := earth.Request(ask(landlord, tenant, Day)).ID(Earth)
	Want(t, "the closure", earth.Request(ledger.Request{Kind: entry.Close, From: landlord, To: shop}).Outcome, ledger.Accepted)
	for range 3 {
		for _, o := range all {
			o.Tick(time.Second)
		}
		Converge(all)
	}
	wantState(mars, id, query.RequestVoid)
	outcome, err := earth.OutcomeOf(new(earth.Row(id.Stream, id.Number)))
	Must(t, err)
	knowntest.ExpectFailure(t, outcome.State == query.RequestVoid, "the sender's home says %v, long after the payer's has called the request void", outcome.State)
}
