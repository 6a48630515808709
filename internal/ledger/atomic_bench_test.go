package ledger_test

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"meridian.example/meridian/internal/lab/workload"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

// BenchmarkAtomicBatches times the apply loop's work for batches of 1,000 rows, by how many payers each has.
func BenchmarkAtomicBatches(b *testing.B) {
	people := workload.NewPopulation(workload.Config{Seed: 1, Accounts: *benchAccounts, Outposts: 5})
	for _, payers := range []int{1, 1000} {
		b.Run(fmt.Sprint("payers=", payers), func(b *testing.B) {
			l, batch := startCatchingUp(b, people), ledger.Batch{Atomic: true, Requests: make([]ledger.Request, 1000)}
			for i := range batch.Requests {
				payer := Account(benchHome, uint32(1+i%payers))
				batch.Requests[i] = ledger.Request{From: payer, To: payer, Amount: 1}
			}
			var applying time.Duration
			for b.Loop() {
				l.index++
				batch.Key = strconv.FormatUint(l.index, 10)
				p, err := ledger.Prepare(&batch, benchHome)
				Must(b, err)
				command := ledger.Proposals{p}.Command(ledger.NewestFormat, GenesisTime.Add(time.Hour))
				start := time.Now()
				Must(b, l.Apply(l.index, command, nil))
				applying += time.Since(start)
			}
			b.ReportMetric(float64(applying)/float64(b.N*len(batch.Requests)), "ns/payment")
		})
	}
}
