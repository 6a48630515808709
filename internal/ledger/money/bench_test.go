package money_test

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/history"
	"meridian.example/meridian/internal/ledger/money"
)

// BenchmarkStep times what one step of a catch-up holds the lock for, by the number of accounts.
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
			var steps [8][]history.Flow
			for i := range steps {
				paid := make([]entry.Entry, entries)
				for j := range paid {
					paid[j] = payment(account(random.Uint32N(count)), account(random.Uint32N(count)), 1)
				}
				steps[i] = flows(paid...)
			}
			for i := 0; b.Loop(); i++ {
				as.PendAll(steps[(i+1)%len(steps)])
				as.Settle(steps[i%len(steps)])
				as.Hash()
			}
		})
	}
}
