package ledger_test

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
)

// BenchmarkPayments times the apply loop's work for ordinary payments, by the size of a batch.
func BenchmarkPayments(b *testing.B) {
	for _, size := range []int{1, 1000} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			o, batch, paid := newOutpost(b, earth), ledger.Batch{Requests: make([]ledger.Request, size)}, 0
			var applying time.Duration
			for index := uint64(1); b.Loop(); index++ {
				for i := range batch.Requests {
					from, to := account(earth, uint32(paid%2+1)), account(earth, uint32(2-paid%2))
					batch.Requests[i] = ledger.Request{Kind: entry.Payment, From: from, To: to, Amount: 1, Key: strconv.Itoa(paid)}
					paid++
				}
				p, err := ledger.Prepare(&batch, earth, 3)
				must(b, err)
				command := ledger.Proposals{p}.Command(ledger.NewestFormat, o.clock)
				start := time.Now()
				must(b, o.Apply(index, command, nil))
				applying += time.Since(start)
			}
			want(b, "the entries", o.Count(earth), entry.Number(accountsEach+paid))
			b.ReportMetric(float64(applying)/float64(paid), "ns/payment")
		})
	}
}
