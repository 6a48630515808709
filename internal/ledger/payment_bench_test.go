package ledger_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab/workload"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
	"meridian.example/meridian/internal/ledger/oversight"
)

var benchActs = flag.Bool("acts", false, "BenchmarkPayments pays as an operator, whose batches go into the audit trail")

// BenchmarkPayments times the apply loop's work for ordinary payments, by the batches in a command and the rows in each.
func BenchmarkPayments(b *testing.B) {
	people := workload.NewPopulation(workload.Config{Seed: 1, Accounts: *benchAccounts, Outposts: 5})
	own := slices.DeleteFunc(slices.Clone(people.Openings()), func(o network.Opening) bool { return o.Account.Home() != benchHome })
	for _, shape := range []struct{ batches, rows int }{{1, 1}, {128, 1}, {1, 1000}} {
		b.Run(fmt.Sprint(shape.batches, "x", shape.rows), func(b *testing.B) {
			l, batch, paid := startCatchingUp(b, people), ledger.Batch{Requests: make([]ledger.Request, shape.rows)}, 0
			if *benchActs && shape.rows == 1 {
				batch.Token, batch.Act = 1, &oversight.Act{Call: "Pay", Role: "operator", Request: make([]byte, 72)}
			} else if *benchActs {
				batch.Token, batch.Act = 1, &oversight.Act{Call: "PayBatch", Role: "operator", Omitted: "payments"}
			}
			l.common = ledger.NewestFormat
			l.run(nil, GenesisTime)
			random := rand.New(rand.NewPCG(1, 2))
			anyone := func() entry.Account { return own[random.IntN(len(own))].Account }
			var applying time.Duration
			for index := l.index + 1; b.Loop(); index++ {
				proposals := make(ledger.Proposals, shape.batches)
				for n := range proposals {
					for i := range batch.Requests {
						batch.Requests[i] = ledger.Request{Kind: entry.Payment, From: anyone(), To: anyone(), Amount: 1, Key: strconv.Itoa(paid)}
						if paid++; *benchDetailed {
							batch.Requests[i].Details = new(workload.References(batch.Requests[i].Key))
						}
					}
					p, err := ledger.Prepare(&batch, benchHome)
					Must(b, err)
					proposals[n] = p
				}
				command := proposals.Command(ledger.NewestFormat, GenesisTime.Add(time.Hour))
				start := time.Now()
				err := l.Apply(index, command, nil)
				applying += time.Since(start)
				Must(b, err)
			}
			Want(b, "the entries", l.Count(benchHome), entry.Number(len(own)+paid))
			b.ReportMetric(float64(applying)/float64(paid), "ns/payment")
		})
	}
}
