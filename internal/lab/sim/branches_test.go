package sim

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
)

// branch is what came of one restore of every outpost: a payment at each, and then a backup of each.
type branch struct {
	payments []*ledger.Batch
	ids      []entry.ID
	backups  []*vfs.MemFS
}

func (w *world) newBranch(from []*vfs.MemFS) (b branch) {
	w.rebuildAll(from)
	for home := range entry.Outpost(len(from)) {
		payment := &ledger.Batch{Requests: []ledger.Request{w.payment(w.richAccount(home), w.richAccount(near), 77)}}
		payment.Requests[0].Memo = w.newKey()
		number := w.payUnchecked(home, payment).Number
		b.payments = append(b.payments, payment)
		b.ids = append(b.ids, w.ledgerOf(w.leader(home)).Summary().Lineage.Name(home, number))
	}
	w.converge()
	b.backups = w.backUpAll()
	return b
}

// requireKept requires that an outpost still has a branch's payment, and its key.
func (w *world) requireKept(b branch, home entry.Outpost) {
	w.t.Helper()
	_, err := w.ledgerOf(w.leader(home)).PaymentByID(b.ids[home])
	w.require(err == nil, "%s was in the backup, and now: %v", w.net.FormatID(b.ids[home]), err)
	again := w.payUnchecked(home, b.payments[home])
	w.require(again.Replayed && again.Number == b.ids[home].Number, "its retry got %+v", again)
}

func (w *world) setClocks(offset time.Duration) {
	for _, m := range w.machines() {
		m.clockOffset = offset
	}
}

// twoBranches loses every outpost twice, and restores the same backups each time.
func twoBranches(t *testing.T) (w *world, older, newer branch) {
	w = calmWorld(t)
	w.opened = nil
	first := w.backUpAll()
	older = w.newBranch(first)
	return w, older, w.newBranch(first)
}

// Each round makes another branch, with another random ID, and has it meet the last one.
func TestTheNewerBranchWins(t *testing.T) {
	w := calmWorld(t)
	w.opened = nil
	first := w.backUpAll()
	older := w.newBranch(first)
	for round := range 6 {
		newer, holder := w.newBranch(first), entry.Outpost(round%len(first))
		mixed := slices.Clone(older.backups)
		mixed[holder] = newer.backups[holder]
		w.rebuildAll(mixed)
		w.requireKept(newer, holder)
		older = newer
	}
}

func TestABranchIsAsNewAsItsLastRestore(t *testing.T) {
	w, older, newer := twoBranches(t)
	resumed := w.newBranch(older.backups)
	mixed := slices.Clone(newer.backups)
	mixed[far] = resumed.backups[far]
	w.rebuildAll(mixed)
	w.requireKept(resumed, far)
}

// No backup has the newer branch, but its last datagrams are still on their way.
func TestABranchDoesNotGiveWayToOutpostsThatAreGone(t *testing.T) {
	w, older, _ := twoBranches(t)
	late := map[entry.Outpost][][]byte{}
	w.tap = func(id network.LinkID, datagram []byte) { late[id.To] = append(late[id.To], bytes.Clone(datagram)) }
	w.sim.Run(3 * time.Second)
	w.tap = nil
	outposts := entry.Outpost(len(w.outposts))
	for home := range outposts {
		w.destroy(home)
	}
	w.sim.Run(3 * time.Second)
	for home := range outposts {
		w.restore(home, older.backups[home], ledger.Restore{})
		for _, datagram := range late[home] {
			w.inject(home, 0, datagram)
		}
		w.sim.Run(time.Second)
	}
	for home := range outposts {
		w.count[home] = w.recovered(home).Recovered
		w.requireKept(older, home)
	}
	w.requireOneLedger()
}

// The clocks were ahead when the first branch began, so it passes for the newer one.
func TestWrongClocksCannotForkTwoBranches(t *testing.T) {
	t.Parallel()
	for _, survivor := range []bool{false, true} {
		t.Run(fmt.Sprint("with a survivor: ", survivor), func(t *testing.T) {
			w := calmWorld(t)
			w.opened = nil
			first := w.backUpAll()
			w.setClocks(48 * time.Hour)
			older := w.newBranch(first)
			w.setClocks(0)
			newer := w.newBranch(first)
			if !survivor {
				mixed := slices.Clone(newer.backups)
				mixed[far] = older.backups[far]
				w.rebuildAll(mixed)
				w.requireKept(older, far)
				return
			}
			w.destroy(far)
			w.destroy(third)
			w.restore(far, older.backups[far], ledger.Restore{})
			w.restore(third, newer.backups[third], ledger.Restore{})
			w.count[far], w.count[third] = w.recovered(far).Recovered, w.recovered(third).Recovered
			w.requireKept(newer, third)
			w.requireOneLedger()
		})
	}
}

// Both branches follow one restore. The payments made between that and their parting are on both.
func TestAnOutpostKeepsTheKeysThatBothBranchesShare(t *testing.T) {
	t.Parallel()
	for name, restores := range map[string]struct{ older, newer int }{
		"of one length":       {1, 1},
		"the older is longer": {3, 1},
		"the newer is longer": {1, 3},
	} {
		t.Run(name, func(t *testing.T) {
			w := calmWorld(t)
			w.opened = nil
			shared := w.newBranch(w.backUpAll())
			older, newer := shared, shared
			for range restores.older {
				older = w.newBranch(older.backups)
			}
			for range restores.newer {
				newer = w.newBranch(newer.backups)
			}
			mixed := slices.Clone(older.backups)
			mixed[far] = newer.backups[far]
			w.rebuildAll(mixed)
			w.requireKept(newer, far)
			for home := range entry.Outpost(len(mixed)) {
				w.requireKept(shared, home)
			}
		})
	}
}
