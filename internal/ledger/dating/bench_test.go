package dating

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/history"
	"meridian.example/meridian/internal/ledger/money"
)

// BenchmarkAMillionFallDue times the part of each step for which acknowledgements wait, with a wage for each of a million accounts.
func BenchmarkAMillionFallDue(b *testing.B) {
	const wages, due = 1_000_000, 1 << 40
	var steps []time.Duration
	for b.Loop() {
		r := &Releaser{State: new(State), Accounts: money.New(0)}
		err := r.Open(vfs.Default, b.TempDir(), Options{}, new(sync.Mutex))
		final := make([]history.Dated, wages)
		for i, n := range rand.New(rand.NewPCG(1, 2)).Perm(wages) {
			final[i] = history.Dated{Stamp: entry.Stamp(i + 1), Release: due, Amount: 5, To: entry.NewAccount(0, uint32(n+1)), Stream: 1}
			r.Accounts.Spend(0, entry.NewAccount(0, uint32(i+1)), 1)
		}
		r.Accounts.Hash()
		for some := range slices.Chunk(final, 1<<16) {
			filed, failure := r.Begin()(some)
			err = errors.Join(err, failure, r.Install(filed, wages))
		}
		for more := true; more && err == nil; {
			began := time.Now()
			r.booked, more, err = r.Due(due)
			err = errors.Join(err, r.CatchUp())
			r.Accounts.Hash()
			steps = append(steps, time.Since(began))
		}
		if err = errors.Join(err, r.Close()); err != nil || r.waitingSum != 0 {
			b.Fatalf("some wages still wait: %v", err)
		}
	}
	slices.Sort(steps)
	b.ReportMetric(steps[len(steps)/2].Seconds()*1000, "median-ms/step")
	b.ReportMetric(steps[len(steps)-1].Seconds()*1000, "longest-ms/step")
}
