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
