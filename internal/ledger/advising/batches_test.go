package advising_test

import (
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

func TestNoAdviceCountsABatchThatOnlyItsHomeHoldsWhole(t *testing.T) {
	for held, want := range map[entry.Number]entry.Amount{AccountsEach + 2: 1, AccountsEach + 3: 111} {
		all := NewFoundedOutposts(t)
		x := &conjunction{t, all[Earth], all[Mars], all[Ceres]}
		x.e.Pay(Account(Earth, 1), miner, 1)
		x.e.Receipt(&ledger.Batch{Atomic: true, Key: "wages", Requests: []ledger.Request{RowFrom(1, 10), RowFrom(1, 100)}})
		x.pass()
		x.m.Step(advise(x.e, held))
		x.wantMoney(OpeningBalance+want, want, 0)
	}
}
