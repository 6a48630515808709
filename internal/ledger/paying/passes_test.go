package paying_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

// A batch of one row is never answered in passes. Keys and references repeat, within a batch and across batches, and many rows lack funds.
func TestABatchIsAnsweredAsItsRowsAreOneByOne(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	together, apart := NewOutpost(t, Earth), NewOutpost(t, Earth)
	together.Writes, apart.Writes = ledger.Format5, ledger.Format5
	account := func() uint32 { return 1 + random.Uint32N(3) }
	reasons := map[ledger.Reason]bool{}
	for round := range 40 {
		rows := make([]ledger.Request, 2+random.IntN(300))
		for i := range rows {
			rows[i] = runRow(200*round+random.IntN(400), random.IntN(2), account(), 0)
			rows[i].To, rows[i].Amount = Account(Earth, account()), entry.Amount(1)<<(10*random.IntN(3))
		}
		batch := ledger.Batch{Token: 1, RunKeys: round%2 == 0, Requests: rows}
		for i, got := range together.Submit(&batch) {
			batch.Requests, reasons[got.Reason] = rows[i:i+1], true
			Want(t, fmt.Sprint("row ", i, " of round ", round), got, apart.Submit(&batch)[0])
		}
	}
	for _, reason := range []ledger.Reason{0, ledger.InsufficientFunds, ledger.KeyReused, ledger.PayerChanged} {
		Want(t, "some row got "+reason.String(), reasons[reason], true)
	}
}
