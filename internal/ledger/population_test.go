package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/lab/workload"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

// The network has too many accounts for a step to sum them in rows. Earth pays, Mars hears, and both restart from checkpoints.
func TestALargePopulationKeepsEveryBalance(t *testing.T) {
	longtest.Slow(t)
	for _, scattered := range []bool{false, true} {
		t.Run(fmt.Sprint("scattered is ", scattered), func(t *testing.T) {
			t.Parallel()
			openings := workload.NewPopulation(workload.Config{Accounts: 270_000, Outposts: 2, Scattered: scattered}).Openings()
			openings[0].Balance = 1 << 40
			earth, mars := NewThreadedWith(t, Earth, openings), NewThreadedWith(t, Mars, openings)
			random, change := rand.New(rand.NewPCG(1, 2)), map[entry.Account]entry.Amount{}
			var requests []ledger.Request
			pay := func(from, to entry.Account) {
				amount := 1 + entry.Amount(random.IntN(9))
				requests = append(requests, ledger.Request{From: from, To: to, Amount: amount, Key: earth.NewKey()})
				change[from] -= amount
				change[to] += amount
			}
			settle := func() {
				for some := range slices.Chunk(requests, ledger.MaxBatch) {
					earth.Submit(&ledger.Batch{Requests: some})
				}
				requests = nil
				earth.Tick(2 * time.Minute)
				mars.Tick(2 * time.Minute)
				step := func(o *Threaded, s ledger.Step) {
					s.Limit = 1 << 19
					o.Commit(s.Command(o.Writes, o.Clock), nil)
				}
				step(mars, earth.Entries(mars.Count(Earth)+1))
				step(mars, earth.Watermark())
				for _, o := range []*Threaded{earth, mars} {
					o.Stop()
					o.Start()
					heard := []ledger.StreamWatermark{
						{Stream: Mars, Watermark: mars.Summary().Watermark},
						{Stream: Ceres, Watermark: entry.Watermark{Time: entry.Stamp(o.Clock)}},
					}
					for range 4 {
						step(o, ledger.Step{Watermarks: heard})
					}
					o.Stop()
					o.Start()
					for _, opened := range openings {
						b, err := o.Balance(opened.Account)
						want := opened.Balance + change[opened.Account]
						if err != nil || b.Name != opened.Name || b.Final != want || b.AtHome && b.Available != want || b.PendingIn.Plus(b.PendingOut) != (entry.Total{}) {
							t.Fatalf("outpost %d has %+v, %v; want %d for %+v", o.Self, b, err, want, opened)
						}
					}
				}
			}
			for range 100_000 { // every other account is dormant, and the first half are all on Earth
				pay(openings[2*random.IntN(len(openings)/4)].Account, openings[2*random.IntN(len(openings)/2)].Account)
			}
			settle()
			for _, o := range openings[1:] { // one payer sweeps them all
				pay(openings[0].Account, o.Account)
			}
			settle()
		})
	}
}
