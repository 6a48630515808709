package ledger_test

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

func TestAGatewaysBatchIsHeldUpOnlyByWhatMayBeABatchOfFormat3(t *testing.T) {
	wages := func(rows ...ledger.Request) *ledger.Batch {
		return &ledger.Batch{Atomic: true, Key: "wages", Requests: rows}
	}
	single := RowFrom(1, 10)
	single.Key = "wages"
	for name, c := range map[string]struct {
		format ledger.Format
		first  *ledger.Batch
		want   ledger.Reason
	}{
		"a batch":                      {ledger.Format3, wages(RowFrom(1, 10), RowFrom(2, 10)), ledger.KeyReused},
		"a batch of one":               {ledger.Format3, wages(RowFrom(1, 10)), ledger.KeyReused},
		"one payer's in format 2":      {ledger.Format2, wages(RowFrom(1, 10)), ledger.KeyReused},
		"one with the same payer":      {ledger.Format3, wages(RowFrom(1, 10), RowFrom(3, 10)), 0}, // the log answers it
		"a refused batch":              {ledger.Format3, wages(RowFrom(1, 2*OpeningBalance)), 0},
		"a single payment":             {ledger.Format3, &ledger.Batch{Requests: []ledger.Request{single}}, 0},
		"a holder's batch of format 4": {ledger.Format4, wages(RowFrom(1, 10)), 0},
	} {
		t.Run(name, func(t *testing.T) {
			o := NewOutpost(t, Earth)
			for o.Writes = c.format; o.Writes <= ledger.Format5; o.Writes++ {
				o.Tick(time.Second)
				if o.Tick(time.Second); o.Writes == c.format {
					o.Submit(c.first)
				}
			}
			again := wages(RowFrom(3, 10))
			again.AnyPayer = true
			p, err := ledger.Prepare(again, Earth)
			Must(t, err)
			p, err = o.StopOldBatch(again, p)
			Must(t, err)
			Want(t, "the leader's own answer", p.Receipt.Answers[0].Reason, c.want)
		})
	}
}
