package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/lab/workload"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
	"meridian.example/meridian/internal/storage/streamstore"
)

// takeBack gives the ledger so many entries of its own stream, without their keys.
func (c *catchingUp) takeBack(people *workload.Population, count int) {
	lost, err := streamstore.Open(vfs.NewMem(), "/streams", streamstore.Options{Streams: people.Outposts()}, nil)
	Must(c.b, err)
	own := c.Summary().View
	Must(c.b, own.Scan(benchHome, entry.Range{First: 1, Last: own.Count(benchHome)}, func(entries []entry.Entry) { lost.Append(benchHome, entries) }))
	lost.Append(benchHome, people.Stream(benchHome, count, GenesisTime.Add(time.Second), workload.PeakRate))
	for view, n := lost.View(), own.Count(benchHome)+1; n <= view.Count(benchHome); {
		piece, err := view.Piece(benchHome, n, view.Count(benchHome), false)
		Must(c.b, err)
		var step ledger.Step
		step.Pieces, n = append(step.Pieces, piece), piece.Last()+1
		Must(c.b, c.Hooks().ComeBack(step))
	}
}

// BenchmarkGuards times the building of guards, and new payments in batches with and without them.
func BenchmarkGuards(b *testing.B) {
	people := workload.NewPopulation(workload.Config{Seed: 1, Accounts: *benchAccounts, Outposts: 5})
	for _, keyless := range []int{0, *benchEntries / 3} {
		b.Run(fmt.Sprint("keyless=", keyless), func(b *testing.B) {
			c, now := startCatchingUp(b, people), GenesisTime.Add(30*Day)
			c.run(nil, GenesisTime)
			c.takeBack(people, keyless)
			start := time.Now()
			c.run(nil, now)
			built := time.Since(start)
			_, bytes := c.Bytes()

			rows, paid := make([]ledger.Request, 1000), 0
			for b.Loop() {
				b.StopTimer()
				for i := range rows {
					paid++
					payer := Account(benchHome, uint32(1+paid%1000))
					rows[i] = ledger.Request{From: payer, To: payer, Amount: 1, Key: fmt.Sprintf("%012d", paid), Memo: fmt.Sprint(paid)}
				}
				p, err := ledger.Prepare(&ledger.Batch{Requests: rows}, benchHome)
				Must(b, err)
				command := ledger.Proposals{p}.Command(ledger.NewestFormat, now)
				b.StartTimer()
				c.index++
				Must(b, c.Apply(c.index, command, nil))
			}
			b.ReportMetric(float64(b.Elapsed())/float64(paid), "ns/payment")
			if keyless > 0 {
				b.ReportMetric(float64(keyless)/built.Seconds()/1e6, "Mguards/s")
				b.ReportMetric(float64(bytes)/float64(keyless), "bytes/guard")
			}
		})
	}
}
