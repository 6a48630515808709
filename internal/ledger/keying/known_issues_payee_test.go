package keying_test

import (
	"testing"

	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

// The sheet of `backup compare` pays a lost request under its key, but without its payee's name.
func TestKnownIssueARetryWithAPayeeNameDiffersFromItsRowInTheSheet(t *testing.T) {
	o := NewOutpost(t, Mars)
	row := ledger.Request{Key: "lost", From: Account(Mars, 1), To: Account(Mars, 2), Amount: 5}
	Want(t, "the sheet's row", o.Submit(&ledger.Batch{Requests: []ledger.Request{row}})[0].Outcome, ledger.Accepted)
	row.PayeeName = o.BalanceOf(row.To).Name
	retry := o.Submit(&ledger.Batch{Requests: []ledger.Request{row}})[0]
	knowntest.ExpectFailure(t, retry.Outcome == ledger.Accepted, "the retry gets %+v", retry)
}
