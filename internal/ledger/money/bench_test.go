package money_test

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/advice"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/ledger/history"
	"meridian.example/meridian/internal/ledger/money"
)

// BenchmarkStep times installing one step of a catch-up on one thread, by the number of accounts.
func BenchmarkStep(b *testing.B) {
	const outposts, entries = 5, 1 << 18
	for _, count := range []uint32{60_000, 6_000_000} {
		b.Run(strconv.Itoa(int(count)), func(b *testing.B) {
			as, random := money.New(0), rand.New(rand.NewPCG(1, 2))
			account := func(n uint32) entry.Account {
				return entry.NewAccount(entry.Outpost(n/(count/outposts)), 1+n%(count/outposts))
			}
			for n := range count {
				as.Open(&entry.Entry{Stamp: 1, To: account(n)})
			}
			as.Hash()
			var steps [8]*history.Moves
			for i := range steps {
				paid := make([]entry.Entry, entries)
				for j := range paid {
					paid[j] = payment(account(random.Uint32N(count)), account(random.Uint32N(count)), 1)
				}
				steps[i] = moves(paid...)
			}
			as.PendAll(steps[0])
			for i := 0; b.Loop(); i++ {
				as.PendAll(steps[(i+1)%len(steps)])
				as.Settle(steps[i%len(steps)])
				as.Hash()
			}
		})
	}
}

// BenchmarkAdvices times, in ms, what holds the lock at an outpost of 3 million accounts when a third of them are advised.
func BenchmarkAdvices(b *testing.B) {
	as, rt := money.New(0), loop.NewReal()
	defer rt.Stop()
	as.Parallel = rt.Parallel
	var credits []advice.Credit
	var paid []history.Flow
	for n := range uint32(3_000_000) {
		id := entry.NewAccount(0, n+1)
		if as.Open(&entry.Entry{Stamp: 1, To: id}); rand.IntN(3) == 0 {
			credits, paid = append(credits, advice.Credit{Account: id}), append(paid, history.Flow{Account: id, In: entry.Total{Lo: 1}, RemoteIn: entry.Total{Lo: 1}})
		}
	}
	timed := func(unit string, do func()) {
		start := time.Now()
		do()
		as.Hash()
		b.ReportMetric(time.Since(start).Seconds()*1e3, unit)
	}
	for through := entry.Stamp(1); b.Loop(); through++ {
		for i := range credits {
			credits[i].Total.Lo++
		}
		as.PendAll(history.MovesOf(paid...))
		timed("clear-ms", func() { as.Clear(&advice.Header{Through: through}, credits) })
		as.Settle(history.MovesOf(paid...))
		timed("confirm-ms", func() { as.Reached = through; as.End(new(as.Judge()())) })
	}
}
