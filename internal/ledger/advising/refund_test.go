package advising_test

import (
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
	"meridian.example/meridian/internal/ledger/request"
	"meridian.example/meridian/internal/storage/block"
)

// An advice makes the sale spendable. If Earth and Ceres were lost, their restore would keep only what Mars holds in whole batches and with no gap.
func TestNoPaymentIsRefundedThatARestoreElsewhereCouldDrop(t *testing.T) {
	const other, sale, endOfBatch = AccountsEach + 1, AccountsEach + 2, AccountsEach + 3
	for name, c := range map[string]struct {
		held entry.Range
		want ledger.Reason
	}{
		"behind a gap":       {entry.Range{First: sale, Last: endOfBatch}, request.NotSpendable},
		"in part of a batch": {entry.Range{First: other, Last: sale}, request.NotSpendable},
		"held for good":      {entry.Range{First: other, Last: endOfBatch}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			all := NewFoundedOutposts(t)
			x := &conjunction{t, all[Earth], all[Mars], all[Ceres]}
			x.e.Pay(Account(Earth, 1), Account(Earth, 2), 1)
			x.e.Receipt(&ledger.Batch{Atomic: true, Key: "sales", Requests: []ledger.Request{RowFrom(1, 10), RowFrom(1, 100)}})
			x.pass()
			piece, err := x.e.Summary().View.Piece(Earth, c.held.First, c.held.Last, true)
			Must(t, err)
			x.m.Step(ledger.Step{Pieces: []block.Piece{piece}})
			x.m.Step(advise(x.e, endOfBatch))
			Want(t, "the sale", x.m.Row(Earth, sale).State, ledger.StateSpendable)
			refund := ledger.Request{Kind: request.Refund, From: miner, To: Account(Earth, 1), Of: &entry.ID{Stream: Earth, Number: sale}}
			Want(t, "the refund's refusal", x.m.Request(refund).Reason, c.want)
		})
	}
}
