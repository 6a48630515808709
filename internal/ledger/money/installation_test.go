package money

import (
	"sync"
	"testing"

	"meridian.example/meridian/internal/base/advice"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/history"
)

// Readers share the ledger's lock, so several may bring neighbours up to date at once, beside the thread that installs their shard.
// A checkpoint may be cut when only some of a page's accounts have had the step.
func TestNeighboursGoAheadOfTheirShardOnce(t *testing.T) {
	const accounts, readers = 1000, 4
	b := newBankIn(t, formats.V7)
	wage := func(n uint32) uint64 { return uint64(n) << (n % 40) } // some need upper digits
	require := func(as *Accounts, n uint32, steps, spent uint64) {
		id := entry.NewAccount(0, n)
		ahead := as.Ahead(id).Total()
		if in, _ := as.Pending(id); in.Lo != steps*wage(n) || ahead != in || uint64(as.table.Find(id).Available) != in.Lo-spent {
			t.Errorf("after %d steps, account %d has %v pending, %v ahead and %d available", steps, n, in, ahead, as.table.Find(id).Available)
		}
	}
	for steps := uint64(1); steps <= 20; steps++ {
		var flows []history.Flow
		var arrived, advised []advice.Credit
		for n := uint32(1); n <= accounts; n++ {
			id, amount := entry.NewAccount(0, n), entry.Total{Lo: wage(n)}
			flows, arrived = append(flows, history.Flow{Account: id, In: amount, RemoteIn: amount}), append(arrived, advice.Credit{Account: id, Total: amount})
			advised = append(advised, advice.Credit{Account: id, Total: entry.Total{Lo: steps * wage(n)}})
		}
		h := &advice.Header{Through: entry.Stamp(steps), Counts: make([]entry.Number, 2)}
		b.Install(b.PrepareArrived(arrived), b.PrepareAdvised(h, advised), b.PreparePending(history.MovesOf(flows...)))
		require(b.Accounts, 1, steps, 0)
		checkpoint := b.folder.Checkpoint()
		b.Spend(entry.NewAccount(0, 2), 0, 1)
		var running sync.WaitGroup
		for reader := range uint32(readers) {
			running.Go(func() {
				for n := 3 + reader; n <= accounts; n += 7 {
					require(b.Accounts, n, steps, 0)
				}
			})
		}
		if steps%2 == 0 {
			b.Finish()
		}
		running.Wait()
		require(b.Accounts, 2, steps, 1)
		manifest, _, err := saveWhole(checkpoint)
		b.must(err)
		b.Accounts, b.folder = b.load(b.fs, manifest)
		for n := uint32(1); n <= accounts; n++ {
			require(b.Accounts, n, steps, 0)
		}
	}
}
