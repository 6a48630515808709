package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/knowntest"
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
	w.must(copied.RemoveAll(backupDir)) // the one that it was restored from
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
		tail, unheard, heard int
		dark                 bool // from the start, so that no watermark contradicts the tail
	}{
		"the others only advance the watermark":    {tail: 5},
		"the others commit fewer":                  {tail: 40, heard: 3},
		"the others commit as many":                {tail: 5, heard: 5},
		"the others commit more":                   {tail: 5, heard: 40},
		"it closes the gap before what peers hold": {tail: 5, unheard: 5, heard: 5},
		"nothing that they commit is heard":        {tail: 5, unheard: 5, dark: true},
		"only what lies behind the gap is heard":   {tail: 5, unheard: 5, heard: 5, dark: true},
		"it overlaps what peers hold behind a gap": {tail: 8, unheard: 5, heard: 5},
	} {
		t.Run(name, func(t *testing.T) {
			w := calmWorld(t)
			w.opened = nil
			w.converge()
			common := w.count[far]
			w.blackout(far, c.dark)
			tail := w.bulk(far, c.tail)
			for i := range tail.Requests {
				tail.Requests[i].Memo = tail.Requests[i].Key // or it could by chance repeat a payment whose key is lost
			}
			deposed := w.depose(tail)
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
			// The tail is made again unless other entries have come back in its place.
			back, remade := c.heard, 0
			if c.heard == 0 || c.unheard > 0 {
				back, remade = 0, c.tail
			}
			w.require(got.Recovered == common+entry.Number(back) && got.Remade == entry.Number(remade), "it reports %+v after %d", got, common)

			// Whether a payment of the tail was kept or not, its key gives an entry that is its own.
			receipt, err := w.offer(far, tail)
			w.must(err)
			for i, a := range receipt.Answers {
				w.count[far] = max(w.count[far], a.Number)
				found, err := w.ledgerOf(w.leader(far)).Payment(far, a.Number)
				r := tail.Requests[i]
				w.require(err == nil && found.Row.From == r.From && found.Row.To == r.To && found.Row.Amount == r.Amount, "%+v gives %+v, %v", a, found, err)
				w.require(a.Replayed == (remade > 0) && found.Row.Incarnation != 0, "it is answered with %+v, as %v", a, found.Row.ID())
			}
			w.requireOneLedger()
		})
	}
}

// lastDiskWithTail has an outpost acknowledge a batch whose commit one disk never learns of, and gives that disk's machine.
func (w *world) lastDiskWithTail(b *ledger.Batch) (last *machine, first ledger.Answer) {
	w.opened = nil
	home := homeOf(b)
	leader, last, other := w.roles(home)
	other.isolate(true)
	l, answered := w.ledgerOf(leader), false
	before, step := l.Count(home), l.Summary().Index
	w.sim.RunUntil(2*time.Second, func() bool { return l.Summary().Index > step }) // so that no step is close behind the batch
	leader.replica.SubmitAsync(b, func(receipt ledger.Receipt, err error) {
		w.must(err)
		first, answered, w.count[home] = receipt.Answers[0], true, l.Count(home)
	})
	// The disk's next write would record the commit, and that can come before the answer.
	w.require(w.sim.RunUntil(2*time.Second, func() bool { return l.Count(home) > before }), "the batch was not committed")
	synced := last.disk.CrashClone(vfs.CrashCloneCfg{})
	w.await(2*time.Second, "an answer", func() bool { return answered })
	last.cutPower()
	last.disk = synced
	other.isolate(false)
	return last, first
}

// requireKeys requires that each row of a batch is replayed, from a number on.
func (w *world) requireKeys(b *ledger.Batch, first entry.Number) ledger.Receipt {
	w.t.Helper()
	receipt, err := w.offer(homeOf(b), b)
	w.must(err)
	for i, a := range receipt.Answers {
		w.require(a.Outcome == ledger.Accepted && a.Replayed && a.Number == first+entry.Number(i), "row %d gets %+v", i, a)
	}
	return receipt
}

func TestATailOutlastsARestoreThatIsStartedAgain(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		// reached is near's state when the first restore is lost.
		reached func(s *ledger.Summary, last entry.Number) bool
		ownData bool
	}{
		"once accepted":                    {reached: func(s *ledger.Summary, _ entry.Number) bool { return s.Answer.Accepted != nil }},
		"once decided":                     {reached: func(s *ledger.Summary, _ entry.Number) bool { return len(s.Lineage) > 0 }},
		"once decided, from its own data":  {reached: func(s *ledger.Summary, _ entry.Number) bool { return len(s.Lineage) > 0 }, ownData: true},
		"once the remade entries are sent": {reached: func(s *ledger.Summary, last entry.Number) bool { return s.View.Count(far) == last }},
	} {
		t.Run(name, func(t *testing.T) {
			w := calmWorld(t)
			w.blackout(far, true)
			b := w.bulk(far, 20)
			last, first := w.lastDiskWithTail(b)
			backup := w.salvageLastDisk(last)
			w.destroy(far)
			w.blackout(far, false)
			w.restore(far, backup, ledger.Restore{})
			l := w.inspect(w.leader(near))
			w.await(time.Minute, "near to follow", func() bool { return c.reached(l.Summary(), first.Number+19) })
			if c.ownData {
				backup = w.salvageLastDisk(w.leader(far))
			}
			w.rebuildFar(backup)
			w.requireKeys(b, first.Number)
			w.requireOneLedger()
		})
	}
}

func TestATailFillsTheGapBeforeWhatPeersHold(t *testing.T) {
	w := calmWorld(t)
	w.converge()
	w.blackout(far, true)
	b := w.bulk(far, 5)
	last, first := w.lastDiskWithTail(b)
	w.sim.Run(time.Second)
	w.blackout(far, false)
	next := w.fromFar(77)
	id := entry.ID{Stream: far, Number: w.payUnchecked(far, next).Number}
	w.sim.Run(80 * ms) // too short to repair a gap
	backup := w.salvageLastDisk(last)
	w.sim.Run(time.Second)
	w.require(len(w.ledgerOf(w.leader(near)).Summary().View.Ahead(far)) > 0, "near holds nothing behind a gap")

	got := w.rebuildFar(backup)
	w.require(got.Recovered == id.Number && got.Remade == 0, "it reports %+v, and had issued %d", got, id.Number)
	w.require(w.requireKeys(b, first.Number).Lineage.Incarnation(far, first.Number) == 0, "the tail has new ids")
	w.requireOneLedger()
	w.requireNames(id, &next.Requests[0])
}

// replacedPayment cuts far's leader off with a payment that it can't commit, and has the other two acknowledge
// another under the same number, and then some more. It gives the leader's disk, the two payments and the id that was acknowledged.
func (w *world) replacedPayment(more int) (lastDisk *vfs.MemFS, uncommitted, acknowledged *ledger.Batch, id entry.ID) {
	w.opened = nil
	uncommitted, acknowledged = w.fromFar(41), w.fromFar(42)
	deposed := w.depose(uncommitted)
	id = entry.ID{Stream: far, Number: w.payUnchecked(far, acknowledged).Number}
	if more > 0 {
		w.payUnchecked(far, w.bulk(far, more))
	}
	w.sim.Run(40 * ms) // it is sent, and has yet to arrive
	return w.salvageLastDisk(deposed), uncommitted, acknowledged, id
}

// depose cuts far's leader off with a batch in its log, and waits for another leader.
func (w *world) depose(tail *ledger.Batch) *machine {
	deposed, _, _ := w.roles(far)
	deposed.isolate(true)
	deposed.replica.SubmitAsync(tail, func(_ ledger.Receipt, err error) { w.require(err != nil, "the tail was committed") })
	w.await(5*time.Second, "another leader", func() bool { return w.leader(far) != nil && w.leader(far) != deposed })
	w.sim.Run(100 * ms)
	return deposed
}

// requireNames requires that an id gives a payment everywhere, or nothing if that is nil.
func (w *world) requireNames(id entry.ID, payment *ledger.Request) {
	w.t.Helper()
	for home := range entry.Outpost(len(w.outposts)) {
		found, err := w.ledgerOf(w.leader(home)).PaymentByID(id)
		same := err == nil && payment != nil && found.Row.From == payment.From && found.Row.To == payment.To && found.Row.Amount == payment.Amount
		w.require(same || err != nil && payment == nil, "%s was given to %+v, and names %+v, %v", w.net.FormatID(id), payment, found.Row, err)
	}
}

// The first reports that the restored outpost hears were sent before its peers had the acknowledged payment.
func TestALastDiskIsRestoredWithinARoundTrip(t *testing.T) {
	w := calmWorld(t)
	lastDisk, _, acknowledged, id := w.replacedPayment(0)
	w.require(w.rebuildFar(lastDisk).Recovered == id.Number, "the acknowledged payment is lost")
	w.requireOneLedger()
	w.requireNames(id, &acknowledged.Requests[0])
}

func TestAnUncommittedPaymentNeverTakesALostOnesID(t *testing.T) {
	w := calmWorld(t)
	w.blackout(far, true)
	lastDisk, uncommitted, _, id := w.replacedPayment(0)
	w.rebuildFar(lastDisk)
	kept := w.payUnchecked(far, uncommitted)
	w.require(kept.Replayed && kept.Number == id.Number, "the disk's payment got %+v", kept)
	w.requireOneLedger()
	w.requireNames(id, nil)
	first := w.leader(far).own().Restorations[0]
	for range 2 { // the second time, after a restore that has only the peers' word for the first
		for home := range entry.Outpost(len(w.outposts)) {
			_, err := w.ledgerOf(w.leader(home)).PaymentByID(id)
			w.require(errors.Is(err, ledger.ErrRemade), "outpost %d claims to know what became of the id: %v", home, err)
			_, err = w.ledgerOf(w.leader(home)).PaymentByID(entry.ID{Stream: far, Number: id.Number + 1})
			w.require(errors.Is(err, ledger.ErrLost), "outpost %d says of the next id: %v", home, err)
		}
		w.rebuildFar(nil)
	}
	told := w.leader(far).own().Restorations[0]
	told.Ended = first.Ended
	w.require(told == first && first.Proposed != 0, "the first restore was %+v, and is now %+v", first, told)
}

func TestALaterRestoreReportsWhatAnEarlierOneLost(t *testing.T) {
	t.Parallel()
	for name, newerFirst := range map[string]bool{"from an older backup": true, "from a newer one": false} {
		t.Run(name, func(t *testing.T) {
			w := calmWorld(t)
			w.opened = nil
			backups := map[bool]*vfs.MemFS{false: w.backUp(far)}
			w.payUnchecked(far, w.bulk(far, 5))
			w.converge()
			backups[true] = w.backUp(far)
			first := w.rebuildFar(backups[newerFirst])
			w.rebuildFar(backups[!newerFirst])
			told := w.leader(far).own().Restorations[0]
			w.require(told.Backup == first.Backup && told.Proposed == first.Proposed, "the first restore was %+v, and is now %+v", first, told)
		})
	}
}

// The deposed leader refused a payment that the other two then accepted.
func TestARefusalInATailIsNotReplayed(t *testing.T) {
	t.Parallel()
	for name, atomic := range map[string]bool{"alone": false, "in an atomic batch": true} {
		t.Run(name, func(t *testing.T) {
			w := calmWorld(t)
			w.opened = nil
			w.blackout(far, true)
			payer := entry.NewAccount(far, 1)
			rent := &ledger.Batch{Requests: []ledger.Request{w.payment(payer, w.richAccount(near), poor+1), w.payment(entry.NewAccount(far, 2), payer, 1)}}
			key := rent.Requests[0].Key
			if atomic {
				rent.Atomic, rent.Key, rent.Requests[0].Key, rent.Requests[1].Key = true, key, "", ""
			} else {
				rent.Requests = rent.Requests[:1]
			}
			deposed := w.depose(rent)
			fund := ledger.Request{Kind: entry.Deposit, To: payer, Amount: 1}
			w.requestUnchecked(far, fund)
			w.require(w.payUnchecked(far, rent).Outcome == ledger.Accepted, "the others refused it too")
			w.rebuildFar(w.salvageLastDisk(deposed))
			w.requestUnchecked(far, fund)

			again := w.payUnchecked(far, rent)
			w.require(again.Outcome == ledger.Invalid && again.Reason == ledger.PossibleDuplicate, "its retry got %+v", again)
			found, err := w.ledgerOf(w.leader(far)).PaymentByKey(payer, key)
			w.require(errors.Is(err, ledger.ErrNotFound) && found.InDoubt && found.Fingerprint != 0, "its key has %+v, %v", found, err)
			rent.Requests[0].AllowDuplicate = true
			paid := w.payUnchecked(far, rent)
			w.require(paid.Outcome == ledger.Accepted && !paid.Replayed, "with the flag it got %+v", paid)
			for _, rent.Requests[0].AllowDuplicate = range []bool{true, false} {
				w.requireKeys(rent, paid.Number)
			}
			for i, r := range rent.Requests {
				found, err := w.ledgerOf(w.leader(far)).PaymentByKey(r.From, key)
				w.require(err == nil && found.Row.Number == paid.Number+entry.Number(i), "payer %d's key has %+v, %v", i, found, err)
			}
			w.requireOneLedger()
		})
	}
}

// The deposed leader chose a number for Alice that the other two then gave to Bob.
func TestARemadeOpeningTakesNoNumberThatMayBeAnothers(t *testing.T) {
	w := calmWorld(t)
	w.opened = nil
	w.blackout(far, true)
	next := w.openUnchecked(far) + 1
	alice := &ledger.Batch{Requests: []ledger.Request{
		{Kind: entry.Open, To: entry.NewAccount(far, 0), Memo: "Alice", Key: w.newKey()}, w.payment(w.richAccount(far), next, 9),
	}}
	deposed := w.depose(alice)
	w.require(w.openUnchecked(far) == next, "Bob got another number")
	backup := w.salvageLastDisk(deposed)
	for range 2 { // the second restore finds what the first made
		w.rebuildFar(backup)
		got := w.requireKeys(alice, w.count[far]-1).Answers[0].Account
		w.requireOneLedger()
		w.require(got != next && w.balanceOf(got).Final == 9, "Alice has account %d, with %+v", got.Number(), w.balanceOf(got))
		_, err := w.ledgerOf(w.leader(far)).Balance(next)
		w.require(err != nil, "Bob's number is open")
	}
}

// The disk doesn't know that its last batch was committed, so only the peers can vouch for its ids.
func TestAnAcknowledgedTailKeepsItsKeys(t *testing.T) {
	t.Parallel()
	for name, heard := range map[string]bool{"they have it": true, "they don't": false} {
		t.Run(name, func(t *testing.T) {
			w := calmWorld(t)
			w.opened = nil
			_, last, other := w.roles(far)
			other.isolate(true)
			// The batch spends a credit from another outpost, and pays an account that it opens.
			payer, payee := entry.NewAccount(far, 1), entry.NewAccount(far, 77)
			w.payUnchecked(near, &ledger.Batch{Requests: []ledger.Request{w.payment(w.richAccount(near), payer, poor)}})
			w.await(10*time.Second, "the credit", func() bool { return w.leader(far).own().FinalPosition == w.total() })
			w.blackout(far, !heard)
			b := &ledger.Batch{Requests: []ledger.Request{{Kind: entry.Open, To: payee, Memo: "Newcomer", Key: w.newKey()}, w.payment(payer, payee, 2*poor)}}
			first := w.payUnchecked(far, b)
			last.cutPower()
			other.isolate(false)
			w.sim.Run(time.Second)
			got := w.rebuildFar(w.salvageLastDisk(last))
			receipt, err := w.offer(far, b)
			w.must(err)
			for i, a := range receipt.Answers {
				id := a.ID(far)
				w.require(a.Replayed && a.Number == first.Number+entry.Number(i) && (id.Incarnation == 0) == heard, "row %d gets %+v, as %v", i, a, id)
			}
			lostUntil, err := w.ledgerOf(w.leader(far)).KeysLostUntil()
			w.require(err == nil && lostUntil == 0 && got.Backup == got.Recovered, "it reports lost keys: %+v, %v", got, err)
			w.requireOneLedger()
		})
	}
}

// A deposed leader's disk is copied after one batch, and again after a second. The first restore has less than the last.
func TestATailBringsBackNothingThatAnEarlierRestoreCalledLost(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ firstHasTail, serves bool }{
		"after a backup":                          {serves: true},
		"after a shorter tail":                    {firstHasTail: true, serves: true},
		"after a shorter tail that wasn't remade": {firstHasTail: true},
	} {
		t.Run(name, func(t *testing.T) {
			w := calmWorld(t)
			w.opened = nil
			w.converge()
			first, early, late := w.backUp(far), w.bulk(far, 3), w.bulk(far, 10_000) // a smaller one would wait for the first
			kept := w.count[far]
			deposed, _, _ := w.roles(far)
			deposed.isolate(true)
			for _, b := range []*ledger.Batch{early, late} {
				if b == late && c.firstHasTail {
					var err error
					first, _, err = deposed.backUp(raftgroup.Salvage)
					w.must(err)
					kept += 3
				}
				deposed.replica.SubmitAsync(b, func(ledger.Receipt, error) {})
				w.sim.Run(30 * ms)
			}
			lastDisk := w.salvageLastDisk(deposed)
			w.destroy(far)
			w.restore(far, first, ledger.Restore{})
			l := w.inspect(w.leader(near))
			w.await(time.Minute, "near to learn the cut", func() bool { return len(l.Summary().Lineage) > 0 })
			requireLost := func() {
				_, err := w.ledgerOf(w.leader(near)).PaymentByID(entry.ID{Stream: far, Number: kept + 1})
				w.require(errors.Is(err, ledger.ErrLost), "the first id that the restore went on without gets %v", err)
			}
			if requireLost(); c.serves {
				w.recovered(far)
				w.pass(3 * lightTime)
			}

			w.rebuildFar(lastDisk)
			requireLost()
			w.pass(3 * lightTime)
			w.require(w.heldAt(far, far) == kept, "far has %d entries, and had kept %d", w.heldAt(far, far), kept)
			if c.firstHasTail {
				w.requireKeys(early, kept-2)
			}
			again := w.payUnchecked(far, late)
			w.require(again.Outcome == ledger.Accepted && !again.Replayed && again.Number == kept+1, "a lost payment's retry gets %+v", again)
		})
	}
}

// The survivor's disk is the same whether or not a newer backup exists, so nothing can refuse it.
func TestKnownIssueRestoringAStaleDiskLosesWhatANewerBackupHas(t *testing.T) {
	for name, staleFirst := range map[string]bool{"the backup alone": false, "the disk, and then the backup": true} {
		t.Run(name, func(t *testing.T) {
			w := calmWorld(t)
			w.opened = nil
			w.blackout(far, true)
			_, _, survivor := w.roles(far)
			survivor.isolate(true)
			b := w.fromFar(31)
			first := w.payUnchecked(far, b)
			backup := w.backUp(far)
			if stale := w.salvageLastDisk(survivor); staleFirst {
				w.rebuildFar(stale)
			}
			w.rebuildFar(backup)
			w.requireOneLedger()
			again := w.payUnchecked(far, b)
			if kept := again.Replayed && again.Number == first.Number; staleFirst {
				knowntest.ExpectFailure(t, kept, "the backup has the payment %+v, whose retry gets %+v", first, again)
			} else {
				w.require(kept, "the backup alone gives %+v for %+v", again, first)
			}
		})
	}
}
