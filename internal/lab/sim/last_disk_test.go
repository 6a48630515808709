package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/raftgroup"
)

// salvageLastDisk cuts the power of m's outpost, and gives a disk with a backup of m's.
func (w *world) salvageLastDisk(m *machine) *vfs.MemFS {
	for _, other := range w.outposts[m.home] {
		other.cutPower()
		other.isolate(false)
	}
	copied := m.copyDisk()
	_, err := raftgroup.Salvage(copied, dataDir, backupDir)
	w.must(errors.Join(err, copied.RemoveAll(dataDir), disk.SyncDir(copied, "/")))
	return copied
}

func TestTheLastDiskOfADarkOutpostKeepsItsLastPayment(t *testing.T) {
	w := calmWorld(t)
	w.opened = nil
	w.blackout(far, true)
	_, last, other := w.roles(far)
	other.isolate(true)
	b := w.fromFar(31)
	first := w.payUnchecked(far, b)
	w.rebuildFar(w.salvageLastDisk(last))
	again := w.payUnchecked(far, b)
	w.require(again.Replayed && again.Number == first.Number, "it was answered with %+v, and then with %+v", first, again)
	w.requireOneLedger()
}

// The last disk is that of a deposed leader. Its log ends with payments that were
// never committed, under numbers and stamps that the other two went on to use.
func TestTheLastDiskHasATailThatWasNeverCommitted(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		tail, unheard, heard, kept int
		dark                       bool // from the start, so that no watermark contradicts the tail
	}{
		"the others only advance the watermark":    {tail: 5},
		"the others commit fewer":                  {tail: 40, heard: 3, kept: 3},
		"the others commit as many":                {tail: 5, heard: 5, kept: 5},
		"the others commit more":                   {tail: 5, heard: 40, kept: 40},
		"it closes the gap before what peers hold": {tail: 5, unheard: 5, heard: 5},
		"nothing that they commit is heard":        {tail: 5, unheard: 5, kept: 5, dark: true},
		"only what lies behind the gap is heard":   {tail: 5, unheard: 5, heard: 5, kept: 5, dark: true},
		"it overlaps what peers hold behind a gap": {tail: 8, unheard: 5, heard: 5},
	} {
		t.Run(name, func(t *testing.T) {
			w := calmWorld(t)
			w.opened = nil
			w.converge()
			common := w.count[far]
			deposed, _, _ := w.roles(far)
			w.blackout(far, c.dark)
			deposed.isolate(true)
			tail := w.bulk(far, c.tail)
			deposed.replica.SubmitAsync(tail, func(_ ledger.Receipt, err error) { w.require(err != nil, "the tail was committed") })
			w.await(5*time.Second, "another leader", func() bool { return w.leader(far) != nil && w.leader(far) != deposed })
			w.sim.Run(100 * ms)
			if c.unheard > 0 {
				w.blackout(far, true)
				w.payUnchecked(far, w.bulk(far, c.unheard))
				w.sim.Run(40 * ms)
				w.blackout(far, c.heard == 0)
			}
			if c.heard > 0 {
				w.payUnchecked(far, w.bulk(far, c.heard))
			}
			w.sim.Run(80 * ms) // too short to repair a gap
			backup := w.salvageLastDisk(deposed)
			w.sim.Run(time.Second)
			heard := w.ledgerOf(w.leader(near)).Summary().View
			chain, err := heard.Chain(far, heard.Count(far))
			w.must(err)
			w.require((len(heard.Ahead(far)) > 0) == (c.unheard > 0 && c.heard > 0), "near holds %v behind a gap", heard.Ahead(far))

			got := w.rebuildFar(backup)
			after, err := w.ledgerOf(w.leader(far)).Summary().View.Chain(far, heard.Count(far))
			w.require(err == nil && after == chain, "what peers held has changed: %v", err)
			w.require(got.Recovered == common+entry.Number(c.kept), "it reports %+v after %d", got, common)

			// Whether a payment of the tail was kept or not, its key gives an entry that is its own.
			receipt, err := w.offer(far, tail)
			w.must(err)
			for i, a := range receipt.Answers {
				w.count[far] = max(w.count[far], a.Number)
				found, err := w.ledgerOf(w.leader(far)).Payment(far, a.Number)
				r := tail.Requests[i]
				w.require(err == nil && found.Row.From == r.From && found.Row.To == r.To && found.Row.Amount == r.Amount, "%+v gives %+v, %v", a, found, err)
				w.require(a.Replayed == (a.Number <= got.Recovered), "%+v follows a cut at %d", a, got.Recovered)
			}
			w.requireOneLedger()
		})
	}
}
