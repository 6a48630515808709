package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/raftgroup"
)

// salvageLastDisk cuts the power of m's outpost, and gives a disk with a backup of m's.
func (w *World) salvageLastDisk(m *Machine) *vfs.MemFS {
	for _, other := range w.Outposts[m.Home] {
		other.CutPower()
		other.Isolate(false)
	}
	copied := m.copyDisk()
	w.Must(copied.RemoveAll(backupDir)) // the one that it was restored from
	_, err := raftgroup.Salvage(copied, dataDir, backupDir)
	w.Must(errors.Join(err, copied.RemoveAll(dataDir), disk.SyncDir(copied, "/")))
	return copied
}

func TestTheLastDiskOfADarkOutpostKeepsItsLastPayment(t *testing.T) {
	w := CalmWorld(t)
	w.opened = nil
	w.Blackout(Far, true)
	_, last, other := w.Roles(Far)
	other.Isolate(true)
	b := w.fromFar(31)
	first := w.payUnchecked(Far, b)
	w.rebuildFar(w.salvageLastDisk(last))
	again := w.payUnchecked(Far, b)
	w.Require(again.Replayed && again.Number == first.Number, "it was answered with %+v, and then with %+v", first, again)
	w.requireOneLedger()
}

// The last disk is that of a deposed leader. Its log ends with payments that were
// never committed, under numbers and stamps that the other two went on to use.
func TestTheLastDiskHasATailThatWasNeverCommitted(t *testing.T) {
	longtest.Slow(t)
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
		"it overlaps all that is heard":            {tail: 8, unheard: 5, heard: 5, dark: true},
	} {
		t.Run(name, func(t *testing.T) {
			w := CalmWorld(t)
			w.opened = nil
			w.Converge()
			common := w.count[Far]
			w.Blackout(Far, c.dark)
			tail := w.Bulk(Far, c.tail)
			for i := range tail.Requests {
				tail.Requests[i].Memo = tail.Requests[i].Key // or it could by chance repeat a payment whose key is lost
			}
			deposed := w.depose(tail)
			if c.unheard > 0 {
				w.Blackout(Far, true)
				w.payUnchecked(Far, w.Bulk(Far, c.unheard))
				w.Sim.Run(40 * ms)
				w.Blackout(Far, c.heard == 0)
			}
			if c.heard > 0 {
				w.payUnchecked(Far, w.Bulk(Far, c.heard))
			}
			w.Sim.Run(80 * ms) // too short to repair a gap
			backup := w.salvageLastDisk(deposed)
			w.Sim.Run(time.Second)
			heard := w.ledgerOf(w.Leader(Near)).Summary().View
			chain, err := heard.Chain(Far, heard.Count(Far))
			w.Must(err)
			w.Require((len(heard.Ahead(Far)) > 0) == (c.unheard > 0 && c.heard > 0), "near holds %v behind a gap", heard.Ahead(Far))

			got := w.rebuildFar(backup)
			after, err := w.ledgerOf(w.Leader(Far)).Summary().View.Chain(Far, heard.Count(Far))
			w.Require(err == nil && after == chain, "what peers held has changed: %v", err)
			// The tail is made again unless other entries have come back in its place, or a watermark has passed it.
			back, remade := c.heard, 0
			if c.unheard > 0 {
				back = 0
			}
			if c.dark {
				remade = c.tail
			}
			w.Require(got.Recovered == common+entry.Number(back) && got.Remade == entry.Number(remade), "it reports %+v after %d", got, common)

			// Whether a payment of the tail was kept or not, its key gives an entry that is its own.
			receipt, err := w.offer(Far, tail)
			w.Must(err)
			for i, a := range receipt.Answers {
				w.count[Far] = max(w.count[Far], a.Number)
				found, err := w.ledgerOf(w.Leader(Far)).Payment(Far, a.Number)
				r := tail.Requests[i]
				w.Require(err == nil && found.Row.From == r.From && found.Row.To == r.To && found.Row.Amount == r.Amount, "%+v gives %+v, %v", a, found, err)
				w.Require(a.Replayed == (remade > 0) && found.Row.Incarnation != 0, "it is answered with %+v, as %v", a, found.Row.ID())
			}
			w.requireOneLedger()
		})
	}
}

// lastDiskWithTail has an outpost acknowledge a batch whose commit one disk never learns of, and gives that disk's machine.
func (w *World) lastDiskWithTail(b *ledger.Batch) (last *Machine, first ledger.Answer) {
	w.opened = nil
	home := homeOf(b)
	leader, last, other := w.Roles(home)
	other.Isolate(true)
	l, answered := w.ledgerOf(leader), false
	before, step := l.Count(home), l.Summary().Index
	w.Sim.RunUntil(2*time.Second, func() bool { return l.Summary().Index > step }) // so that no step is close behind the batch
	leader.Replica.SubmitAsync(b, func(receipt ledger.Receipt, err error) {
		w.Must(err)
		first, answered, w.count[home] = receipt.Answers[0], true, l.Count(home)
	})
	// The disk's next write would record the commit, and that can come before the answer.
	w.Require(w.Sim.RunUntil(2*time.Second, func() bool { return l.Count(home) > before }), "the batch was not committed")
	synced := last.disk.CrashClone(vfs.CrashCloneCfg{})
	w.Await(2*time.Second, "an answer", func() bool { return answered })
	last.CutPower()
	last.disk = synced
	other.Isolate(false)
	return last, first
}

// requireKeys requires that each row of a batch is replayed, from a number on.
func (w *World) requireKeys(b *ledger.Batch, first entry.Number) ledger.Receipt {
	w.t.Helper()
	receipt, err := w.offer(homeOf(b), b)
	w.Must(err)
	for i, a := range receipt.Answers {
		w.Require(a.Outcome == ledger.Accepted && a.Replayed && a.Number == first+entry.Number(i), "row %d gets %+v", i, a)
	}
	return receipt
}

func TestATailOutlastsARestoreThatIsStartedAgain(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	for name, c := range map[string]struct {
		// reached is near's state when the first restore is lost.
		reached func(s *ledger.Summary, last entry.Number) bool
		ownData bool
	}{
		"once accepted":                    {reached: func(s *ledger.Summary, _ entry.Number) bool { return s.Answer.Accepted != nil }},
		"once decided":                     {reached: func(s *ledger.Summary, _ entry.Number) bool { return len(s.Closings) > 0 }},
		"once decided, from its own data":  {reached: func(s *ledger.Summary, _ entry.Number) bool { return len(s.Closings) > 0 }, ownData: true},
		"once the remade entries are sent": {reached: func(s *ledger.Summary, last entry.Number) bool { return s.View.Count(Far) == last }},
	} {
		t.Run(name, func(t *testing.T) {
			w := CalmWorld(t)
			w.Blackout(Far, true)
			b := w.Bulk(Far, 20)
			last, first := w.lastDiskWithTail(b)
			backup := w.salvageLastDisk(last)
			w.destroy(Far)
			w.Blackout(Far, false)
			w.restore(Far, backup, ledger.Restore{})
			l := w.inspect(w.Leader(Near))
			w.Await(time.Minute, "near to follow", func() bool { return c.reached(l.Summary(), first.Number+19) })
			if c.ownData {
				backup = w.salvageLastDisk(w.Leader(Far))
			}
			w.rebuildFar(backup)
			w.requireKeys(b, first.Number)
			w.requireOneLedger()
		})
	}
}

func TestATailFillsTheGapBeforeWhatPeersHold(t *testing.T) {
	w := CalmWorld(t)
	w.Converge()
	w.Blackout(Far, true)
	b := w.Bulk(Far, 5)
	last, first := w.lastDiskWithTail(b)
	w.Sim.Run(time.Second)
	w.Blackout(Far, false)
	next := w.fromFar(77)
	id := entry.ID{Stream: Far, Number: w.payUnchecked(Far, next).Number}
	w.Sim.Run(80 * ms) // too short to repair a gap
	backup := w.salvageLastDisk(last)
	w.Sim.Run(time.Second)
	w.Require(len(w.ledgerOf(w.Leader(Near)).Summary().View.Ahead(Far)) > 0, "near holds nothing behind a gap")

	got := w.rebuildFar(backup)
	w.Require(got.Recovered == id.Number && got.Remade == 0, "it reports %+v, and had issued %d", got, id.Number)
	w.Require(w.requireKeys(b, first.Number).Closings.Incarnation(Far, first.Number) == 0, "the tail has new ids")
	w.requireOneLedger()
	w.requireNames(id, &next.Requests[0])
}

// replacedPayment cuts far's leader off with a payment that it can't commit, and has the other two acknowledge
// another under the same number, and then some more. It gives the leader's disk, the two payments and the id that was acknowledged.
func (w *World) replacedPayment(more int) (lastDisk *vfs.MemFS, uncommitted, acknowledged *ledger.Batch, id entry.ID) {
	w.opened = nil
	uncommitted, acknowledged = w.fromFar(41), w.fromFar(42)
	deposed := w.depose(uncommitted)
	id = entry.ID{Stream: Far, Number: w.payUnchecked(Far, acknowledged).Number}
	if more > 0 {
		w.payUnchecked(Far, w.Bulk(Far, more))
	}
	w.Sim.Run(40 * ms) // it is sent, and has yet to arrive
	return w.salvageLastDisk(deposed), uncommitted, acknowledged, id
}

// depose cuts far's leader off with a batch in its log, and waits for another leader.
func (w *World) depose(tail *ledger.Batch) *Machine {
	deposed, _, _ := w.Roles(Far)
	deposed.Isolate(true)
	deposed.Replica.SubmitAsync(tail, func(_ ledger.Receipt, err error) { w.Require(err != nil, "the tail was committed") })
	w.Await(5*time.Second, "another leader", func() bool { return w.Leader(Far) != nil && w.Leader(Far) != deposed })
	w.Sim.Run(100 * ms)
	return deposed
}

// requireNames requires that an id gives a payment everywhere, or nothing if that is nil.
func (w *World) requireNames(id entry.ID, payment *ledger.Request) {
	w.t.Helper()
	for home := range entry.Outpost(len(w.Outposts)) {
		found, err := w.ledgerOf(w.Leader(home)).PaymentByID(id)
		same := err == nil && payment != nil && found.Row.From == payment.From && found.Row.To == payment.To && found.Row.Amount == payment.Amount
		w.Require(same || err != nil && payment == nil, "%s was given to %+v, and names %+v, %v", w.Net.FormatID(id), payment, found.Row, err)
	}
}

// The first reports that the restored outpost hears were sent before its peers had the acknowledged payment.
func TestALastDiskIsRestoredWithinARoundTrip(t *testing.T) {
	w := CalmWorld(t)
	lastDisk, _, acknowledged, id := w.replacedPayment(0)
	w.Require(w.rebuildFar(lastDisk).Recovered == id.Number, "the acknowledged payment is lost")
	w.requireOneLedger()
	w.requireNames(id, &acknowledged.Requests[0])
}

func TestAnUncommittedPaymentNeverTakesALostOnesID(t *testing.T) {
	longtest.Slow(t)
	w := CalmWorld(t)
	w.Blackout(Far, true)
	lastDisk, uncommitted, _, id := w.replacedPayment(0)
	w.rebuildFar(lastDisk)
	kept := w.payUnchecked(Far, uncommitted)
	w.Require(kept.Replayed && kept.Number == id.Number, "the disk's payment got %+v", kept)
	w.requireOneLedger()
	w.requireNames(id, nil)
	first := w.Leader(Far).Own().Restorations[0]
	for range 2 { // the second time, after a restore that has only the peers' word for the first
		for home := range entry.Outpost(len(w.Outposts)) {
			_, err := w.ledgerOf(w.Leader(home)).PaymentByID(id)
			w.Require(errors.Is(err, ledger.ErrRemade), "outpost %d claims to know what became of the id: %v", home, err)
			_, err = w.ledgerOf(w.Leader(home)).PaymentByID(entry.ID{Stream: Far, Number: id.Number + 1})
			w.Require(errors.Is(err, ledger.ErrLost), "outpost %d says of the next id: %v", home, err)
		}
		w.rebuildFar(nil)
	}
	told := w.Leader(Far).Own().Restorations[0]
	told.Ended = first.Ended
	w.Require(told == first && first.Proposed != 0, "the first restore was %+v, and is now %+v", first, told)
}

func TestALaterRestoreReportsWhatAnEarlierOneLost(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	for name, newerFirst := range map[string]bool{"from an older backup": true, "from a newer one": false} {
		t.Run(name, func(t *testing.T) {
			w := CalmWorld(t)
			w.opened = nil
			backups := map[bool]*vfs.MemFS{false: w.backUp(Far)}
			w.payUnchecked(Far, w.Bulk(Far, 5))
			w.Converge()
			backups[true] = w.backUp(Far)
			first := w.rebuildFar(backups[newerFirst])
			w.rebuildFar(backups[!newerFirst])
			told := w.Leader(Far).Own().Restorations[0]
			w.Require(told.Backup == first.Backup && told.Proposed == first.Proposed, "the first restore was %+v, and is now %+v", first, told)
		})
	}
}

// The deposed leader refused a payment that the other two then accepted.
func TestARefusalInATailIsNotReplayed(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	for name, atomic := range map[string]bool{"alone": false, "in an atomic batch": true} {
		t.Run(name, func(t *testing.T) {
			w := CalmWorld(t)
			w.opened = nil
			w.Blackout(Far, true)
			payer := entry.NewAccount(Far, 1)
			rent := &ledger.Batch{Requests: []ledger.Request{w.Payment(payer, w.RichAccount(Near), poor+1), w.Payment(entry.NewAccount(Far, 2), payer, 1)}}
			key := rent.Requests[0].Key
			if atomic {
				rent.Atomic, rent.Key, rent.Requests[0].Key, rent.Requests[1].Key = true, key, "", ""
			} else {
				rent.Requests = rent.Requests[:1]
			}
			deposed := w.depose(rent)
			fund := ledger.Request{Kind: entry.Deposit, To: payer, Amount: 1}
			w.requestUnchecked(Far, fund)
			w.Require(w.payUnchecked(Far, rent).Outcome == ledger.Accepted, "the others refused it too")
			w.rebuildFar(w.salvageLastDisk(deposed))
			w.requestUnchecked(Far, fund)

			again := w.payUnchecked(Far, rent)
			w.Require(again.Outcome == ledger.Invalid && again.Reason == ledger.PossibleDuplicate, "its retry got %+v", again)
			found, err := w.ledgerOf(w.Leader(Far)).PaymentByKey(payer, key)
			w.Require(errors.Is(err, ledger.ErrNotFound) && found.InDoubt && found.Fingerprint != 0, "its key has %+v, %v", found, err)
			rent.Requests[0].AllowDuplicate = true
			paid := w.payUnchecked(Far, rent)
			w.Require(paid.Outcome == ledger.Accepted && !paid.Replayed, "with the flag it got %+v", paid)
			for _, rent.Requests[0].AllowDuplicate = range []bool{true, false} {
				w.requireKeys(rent, paid.Number)
			}
			for i, r := range rent.Requests {
				found, err := w.ledgerOf(w.Leader(Far)).PaymentByKey(r.From, key)
				w.Require(err == nil && found.Row.Number == paid.Number+entry.Number(i), "payer %d's key has %+v, %v", i, found, err)
			}
			w.requireOneLedger()
		})
	}
}

// The deposed leader chose a number for Alice that the other two then gave to Bob.
func TestARemadeOpeningTakesNoNumberThatMayBeAnothers(t *testing.T) {
	longtest.Slow(t)
	w := CalmWorld(t)
	w.opened = nil
	w.Blackout(Far, true)
	next := w.openUnchecked(Far) + 1
	alice := &ledger.Batch{Requests: []ledger.Request{
		{Kind: entry.Open, To: entry.NewAccount(Far, 0), Memo: "Alice", Key: w.newKey()}, w.Payment(w.RichAccount(Far), next, 9),
	}}
	deposed := w.depose(alice)
	w.Require(w.openUnchecked(Far) == next, "Bob got another number")
	backup := w.salvageLastDisk(deposed)
	for range 2 { // the second restore finds what the first made
		w.rebuildFar(backup)
		got := w.requireKeys(alice, w.count[Far]-1).Answers[0].Account
		w.requireOneLedger()
		w.Require(got != next && w.balanceOf(got).Final == 9, "Alice has account %d, with %+v", got.Number(), w.balanceOf(got))
		_, err := w.ledgerOf(w.Leader(Far)).Balance(next)
		w.Require(err != nil, "Bob's number is open")
	}
}

// The disk doesn't know that its last batch was committed, so only the peers can vouch for its ids.
func TestAnAcknowledgedTailKeepsItsKeys(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	for name, heard := range map[string]bool{"they have it": true, "they don't": false} {
		t.Run(name, func(t *testing.T) {
			w := CalmWorld(t)
			w.opened = nil
			_, last, other := w.Roles(Far)
			other.Isolate(true)
			// The batch spends a credit from another outpost, and pays an account that it opens.
			payer, payee := entry.NewAccount(Far, 1), entry.NewAccount(Far, 77)
			w.payUnchecked(Near, &ledger.Batch{Requests: []ledger.Request{w.Payment(w.RichAccount(Near), payer, poor)}})
			w.Await(10*time.Second, "the credit", func() bool { return w.Leader(Far).Own().FinalPosition == w.total() })
			w.Blackout(Far, !heard)
			b := &ledger.Batch{Requests: []ledger.Request{{Kind: entry.Open, To: payee, Memo: "Newcomer", Key: w.newKey()}, w.Payment(payer, payee, 2*poor)}}
			first := w.payUnchecked(Far, b)
			last.CutPower()
			other.Isolate(false)
			w.Sim.Run(time.Second)
			got := w.rebuildFar(w.salvageLastDisk(last))
			receipt, err := w.offer(Far, b)
			w.Must(err)
			for i, a := range receipt.Answers {
				id := a.ID(Far)
				w.Require(a.Replayed && a.Number == first.Number+entry.Number(i) && (id.Incarnation == 0) == heard, "row %d gets %+v, as %v", i, a, id)
			}
			lostUntil, err := w.ledgerOf(w.Leader(Far)).KeysLostUntil()
			w.Require(err == nil && lostUntil == 0 && got.Backup == got.Recovered, "it reports lost keys: %+v, %v", got, err)
			w.requireOneLedger()
		})
	}
}

// A deposed leader's disk is copied after one batch, and again after a second. The first restore has less than the last.
func TestATailBringsBackNothingThatAnEarlierRestoreCalledLost(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for name, c := range map[string]struct{ firstHasTail, serves bool }{
		"after a backup":                          {serves: true},
		"after a shorter tail":                    {firstHasTail: true, serves: true},
		"after a shorter tail that wasn't remade": {firstHasTail: true},
	} {
		t.Run(name, func(t *testing.T) {
			w := CalmWorld(t)
			w.opened = nil
			w.Converge()
			first, early, late := w.backUp(Far), w.Bulk(Far, 3), w.Bulk(Far, 10_000) // a smaller one would wait for the first
			kept := w.count[Far]
			deposed, _, _ := w.Roles(Far)
			deposed.Isolate(true)
			for _, b := range []*ledger.Batch{early, late} {
				if b == late && c.firstHasTail {
					var err error
					first, _, err = deposed.backUp(raftgroup.Salvage)
					w.Must(err)
					kept += 3
				}
				deposed.Replica.SubmitAsync(b, func(ledger.Receipt, error) {})
				w.Sim.Run(30 * ms)
			}
			lastDisk := w.salvageLastDisk(deposed)
			w.destroy(Far)
			w.restore(Far, first, ledger.Restore{})
			l := w.inspect(w.Leader(Near))
			w.Await(time.Minute, "near to learn the cut", func() bool { return len(l.Summary().Closings) > 0 })
			requireLost := func() {
				_, err := w.ledgerOf(w.Leader(Near)).PaymentByID(entry.ID{Stream: Far, Number: kept + 1})
				w.Require(errors.Is(err, ledger.ErrLost), "the first id that the restore went on without gets %v", err)
			}
			if requireLost(); c.serves {
				w.recovered(Far)
				w.pass(3 * lightTime)
			}

			w.rebuildFar(lastDisk)
			requireLost()
			w.pass(3 * lightTime)
			w.Require(w.heldAt(Far, Far) == kept, "far has %d entries, and had kept %d", w.heldAt(Far, Far), kept)
			if c.firstHasTail {
				w.requireKeys(early, kept-2)
			}
			again := w.payUnchecked(Far, late)
			w.Require(again.Outcome == ledger.Accepted && !again.Replayed && again.Number == kept+1, "a lost payment's retry gets %+v", again)
		})
	}
}
