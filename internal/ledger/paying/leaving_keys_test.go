package paying_test

import (
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
	"meridian.example/meridian/internal/ledger/request"
	"meridian.example/meridian/internal/ledger/roster"
)

func TestAnOpeningThatALeaverRefusedLeavesItsKeyToABatch(t *testing.T) {
	mars := NewFoundedOutposts(t)[Mars]
	Must(t, mars.Control(ledger.Control{Roster: &roster.Command{Leave: Account(Earth, 1)}}))
	Want(t, "the opening", mars.Request(ledger.Request{Kind: entry.Open, To: Account(Mars, 0), Key: "7"}).Reason, request.OutpostLeaving)
	batch := &ledger.Batch{Atomic: true, AnyPayer: true, Key: "7", Requests: []ledger.Request{{From: Account(Mars, 1), To: Account(Earth, 1), Amount: 1}}}
	Want(t, "the batch", mars.Submit(batch)[0].Reason, 0)
}
