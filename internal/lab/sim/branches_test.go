package sim

import (
	"bytes"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
)

// branch is what came of one restore of every outpost: a payment at each, and then a backup of each.
type branch struct {
	payments []*ledger.Batch
	ids      []entry.ID
	backups  []*vfs.MemFS
}

func (w *World) newBranch(from []*vfs.MemFS) (b branch) {
	w.rebuildAll(from)
	for home := range entry.Outpost(len(from)) {
		payment := &ledger.Batch{Requests: []ledger.Request{w.Payment(w.RichAccount(home), w.RichAccount(Near), 77)}}
		payment.Requests[0].Memo = w.newKey()
		number := w.payUnchecked(home, payment).Number
		b.payments = append(b.payments, payment)
		b.ids = append(b.ids, w.ledgerOf(w.Leader(home)).Summary().Closings.Name(home, number))
	}
	w.Converge()
	b.backups = w.backUpAll()
	return b
}

// requireKept requires that an outpost still has a branch's payment, and its key.
func (w *World) requireKept(b branch, home entry.Outpost) {
	w.t.Helper()
	_, err := w.ledgerOf(w.Leader(home)).PaymentByID(b.ids[home])
	w.Require(err == nil, "%s was in the backup, and now: %v", w.Net.FormatID(b.ids[home]), err)
	again := w.payUnchecked(home, b.payments[home])
	w.Require(again.Replayed && again.Number == b.ids[home].Number, "its retry got %+v", again)
}

// twoBranches loses every outpost twice, and restores the same backups each time.
func twoBranches(t *testing.T) (w *World, older, newer branch) {
	w = CalmWorld(t)
	w.opened = nil
	first := w.backUpAll()
	older = w.newBranch(first)
	return w, older, w.newBranch(first)
}

// diverged is in the alarm of an outpost whose backup is of another branch than a peer's.
const diverged = "has been through other restores than the one at "

func TestBackupsOfTwoBranchesStopUntilTheOperatorChooses(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	for _, choice := range []string{"the older", "the newer"} {
		t.Run(choice, func(t *testing.T) {
			w, older, newer := twoBranches(t)
			w.restoreAll([]*vfs.MemFS{Near: older.backups[Near], Far: newer.backups[Far], Third: nil})
			w.requireStopped(Near, diverged+"earth-2;")
			w.requireStopped(Far, diverged+"earth-1;")
			w.Require(len(w.inspect(w.Leader(Third)).Summary().Closings) == 0, "the outpost with no backup took a side")
			kept, keeper, other := older, Near, Far
			if choice == "the newer" {
				kept, keeper, other = newer, Far, Near
			}
			w.restoreAgain(other, nil)
			w.carryOn()
			w.requireKept(kept, keeper)
			for home, id := range kept.ids {
				w.requireNames(id, &kept.payments[home].Requests[0])
			}
		})
	}
}

func TestABackupOfAnotherBranchThanASurvivorsStops(t *testing.T) {
	longtest.Slow(t)
	w, older, newer := twoBranches(t)
	w.restoreAgain(Far, older.backups[Far])
	w.requireStopped(Far, diverged+"earth-1, luna;")
	w.rebuildFar(newer.backups[Far])
	w.requireKept(newer, Far)
	w.requireNames(older.ids[Far], nil)
	w.requireOneLedger()
}

// No backup has the newer branch, but its last datagrams are still on their way.
func TestABranchDoesNotGiveWayToOutpostsThatAreGone(t *testing.T) {
	longtest.Slow(t)
	w, older, _ := twoBranches(t)
	late := map[entry.Outpost][][]byte{}
	w.tap = func(id network.LinkID, datagram []byte) { late[id.To] = append(late[id.To], bytes.Clone(datagram)) }
	w.Sim.Run(3 * time.Second)
	w.tap = nil
	outposts := entry.Outpost(len(w.Outposts))
	for home := range outposts {
		w.destroy(home)
	}
	w.Sim.Run(3 * time.Second)
	for home := range outposts {
		w.restore(home, older.backups[home], ledger.Restore{})
		for _, datagram := range late[home] {
			w.inject(home, 0, datagram)
		}
		w.Sim.Run(time.Second)
	}
	for home := range outposts {
		w.count[home] = w.recovered(home).Recovered
		w.requireKept(older, home)
	}
	w.requireOneLedger()
}

// Both branches follow one restore. The payments made between that and their parting are on both.
// Neither length nor the clocks may settle which stands, and choosing one costs none of the shared keys.
func TestAnOutpostKeepsTheKeysThatBothBranchesShare(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for name, c := range map[string]struct {
		older, newer int
		olderAhead   time.Duration
	}{
		"of one length":                       {1, 1, 0},
		"the older is longer":                 {3, 1, 0},
		"the newer is longer":                 {1, 3, 0},
		"the older had its clocks days ahead": {1, 1, 48 * time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			w := CalmWorld(t)
			w.opened = nil
			shared := w.newBranch(w.backUpAll())
			grow := func(restores int, ahead time.Duration) branch {
				for _, m := range w.Machines() {
					m.clockOffset = ahead
				}
				b := shared
				for range restores {
					b = w.newBranch(b.backups)
				}
				return b
			}
			older := grow(c.older, c.olderAhead)
			newer := grow(c.newer, 0)
			w.restoreAll([]*vfs.MemFS{Near: older.backups[Near], Far: newer.backups[Far], Third: older.backups[Third]})
			w.requireStopped(Far, diverged+"earth-1, luna;")
			w.requireStopped(Near, diverged+"earth-2;")
			w.restoreAgain(Near, shared.backups[Near])
			w.restoreAgain(Third, shared.backups[Third])
			w.carryOn()
			w.requireKept(newer, Far)
			for home := range entry.Outpost(len(shared.backups)) {
				w.requireKept(shared, home)
			}
		})
	}
}

func TestARefusalOnAnAbandonedBranchNeverAnswersForAPayment(t *testing.T) {
	longtest.Slow(t)
	w := CalmWorld(t)
	w.opened = nil
	before, payer := w.backUpAll(), entry.NewAccount(Far, 1)
	request := &ledger.Batch{Requests: []ledger.Request{w.Payment(payer, w.RichAccount(Near), poor+1)}}
	w.payUnchecked(Far, &ledger.Batch{Requests: []ledger.Request{w.Payment(w.RichAccount(Far), payer, 1)}})
	paid := w.payUnchecked(Far, request)
	w.Converge()
	after := w.backUpAll()

	w.rebuildAll(before)
	w.Require(paid.Outcome == ledger.Accepted && w.payUnchecked(Far, request).Outcome == ledger.Refused, "the branches don't differ")
	abandoned := w.backUp(Far)
	w.rebuildAll(after)
	w.restoreAgain(Far, abandoned)
	w.requireStopped(Far, diverged)
	w.rebuildFar(before[Far])
	again := w.payUnchecked(Far, request)
	w.Require(again.Reason == ledger.PossibleDuplicate && again.Number == paid.Number, "a request that is paid got %+v", again)
}
