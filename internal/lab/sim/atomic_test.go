package sim

import (
	"fmt"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
)

// TestRandomRestoresOfAtomicBatches is TestRandomRestores with every bulk payment atomic, and some of them long.
func TestRandomRestoresOfAtomicBatches(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	EachSeed(t, func(t *testing.T, v Variant) {
		if v.Seed%4 != 1 {
			t.Skip("a quarter of the seeds is enough for what differs")
		}
		s, stop := beginLosses(t, v)
		s.users.atomicRows = 600
		t.Logf("%+v", s.run(stop, nil))
	})
}

func TestARestoreKeepsAnAtomicBatchWholeOrNotAtAll(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const rows = 6000
	for name, lastDisk := range map[string]bool{"from peers that hold a part": false, "from a last disk with it in its tail": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			net := SmallNetwork(3, 3, func() time.Duration { return lightTime })
			for i := range net.Links {
				net.Links[i].Rate = 100_000
			}
			w := NewWorld(t, loop.NewSim(1), net)
			w.Options.Link.GroupBlocks = 1 // a group arrives whole or not at all
			w.Heal()
			w.payEverywhere()
			w.Converge()
			before, b := w.count[Far], w.Bulk(Far, rows)
			b.Atomic, b.Key = true, w.newKey()
			for i := range b.Requests { // so that they need many datagrams
				b.Requests[i].Memo = fmt.Sprintf("%x", w.rand.Uint64())
			}
			backup := w.backUp(Far)
			w.Blackout(Far, true)
			last, _ := w.lastDiskWithTail(b)
			w.pass(time.Minute)

			// Far hears that near lacks the batch, and sends it again in two groups. None of that arrives yet.
			w.links[network.LinkID{From: Near, To: Far}].Weather.Dark = false
			sent := w.tapFar(Near)
			w.pass(5 * lightTime)
			if lastDisk {
				backup = w.salvageLastDisk(last)
			}
			w.destroy(Far)
			for _, datagram := range sent() {
				if w.heldAt(Near, Far) == before {
					w.inject(Near, 0, datagram)
					w.Sim.Run(30 * ms)
				}
			}
			near := w.ledgerOf(w.Leader(Near)).Summary()
			first, _, err := near.View.Get(Far, before+1)
			w.Must(err)
			held := near.View.Count(Far) - before
			w.Require(held > 0 && held < rows, "near holds %d rows", held)
			w.pass(time.Minute)
			near = w.ledgerOf(w.Leader(Near)).Summary()
			w.Require(near.Usable[Far] < first.Stamp && near.Final.Counts[Far] == before, "near uses part of the batch: %+v", near.Final)

			got := w.rebuildFar(backup)
			w.Require(got.Recovered == before && (got.Remade == rows) == lastDisk && got.Remade%rows == 0, "it reports %+v after %d", got, before)
			receipt, err := w.offer(Far, b)
			w.Must(err)
			for i, a := range receipt.Answers {
				w.Require(a.Outcome == ledger.Accepted && a.Replayed == lastDisk && a.Number == before+entry.Number(i+1), "row %d gets %+v", i, a)
			}
			w.count[Far] = before + rows
			w.requireCovered(0)
			whole, _, err := w.ledgerOf(w.Leader(Near)).Summary().View.Whole(Far, before+rows-1)
			w.Require(err == nil && whole == before, "the batch now has an end after %d rows: %v", whole-before, err)
		})
	}
}
