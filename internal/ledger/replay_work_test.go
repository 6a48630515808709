package ledger_test

import (
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
	"meridian.example/meridian/internal/ledger/request"
	"meridian.example/meridian/internal/storage/block"
)

func TestARefundCountsTheBlockThatItDecodesTowardsASnapshot(t *testing.T) {
	o, payer, shop := NewFoundedOutposts(t)[Earth], Account(Earth, 1), Account(Earth, 2)
	o.Request(ledger.Request{Kind: entry.Deposit, To: payer, Amount: block.Size})
	var sales ledger.Batch
	for range block.Size {
		sales.Requests = append(sales.Requests, ledger.Request{Kind: entry.Payment, Key: o.NewKey(), From: payer, To: shop, Amount: 1, Memo: strings.Repeat("火", entry.MaxMemoRunes)})
	}
	paid := o.Submit(&sales)
	for _, row := range []int{0, block.Size - 1} { // the openings leave the last row outside the first block
		o.UntilSnapshot()
		before := o.LastSnapshot
		refund := o.Request(ledger.Request{Kind: request.Refund, From: shop, To: payer, Amount: 1, Of: new(paid[row].ID(Earth))})
		o.Tick(time.Second)
		Want(t, "the refund", refund.Outcome, ledger.Accepted)
		Want(t, "whether it brings a snapshot", o.LastSnapshot != before, row == 0)
	}
}

func TestARefusedRequestToPayCountsItsLookUpsTowardsASnapshot(t *testing.T) {
	o := NewFoundedOutposts(t)[Earth]
	ask := func(payer uint32) ledger.Request {
		return ledger.Request{Kind: entry.Ask, From: Account(Earth, 1), To: Account(Earth, payer), Amount: 1, Release: ledger.ReleaseAfter(Day), Key: o.NewKey()}
	}
	var others []ledger.Request
	for i := range 1000 { // their refunds fill the page that each look-up reads
		paid := o.Pay(Account(Earth, 3), Account(Earth, 4), 1)
		others = append(others, ledger.Request{Kind: request.Refund, From: Account(Earth, 4), To: Account(Earth, 3), Amount: 1, Of: new(paid.ID(Earth)), Key: o.NewKey()})
		if i%50 == 25 {
			Want(t, "a request", o.Request(ask(2)).Outcome, ledger.Accepted)
		}
	}
	o.Submit(&ledger.Batch{Requests: others})
	o.UntilSnapshot()
	before := o.LastSnapshot
	for _, answer := range o.Submit(&ledger.Batch{Requests: []ledger.Request{ask(2), ask(2), ask(2)}}) {
		Want(t, "why one more is refused", answer.Reason, request.TooManyRequests)
	}
	o.Tick(time.Second)
	Want(t, "whether it brings a snapshot", o.LastSnapshot != before, true)
}
