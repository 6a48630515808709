package sim

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/replica/status"
)

// rebuildFar destroys far, restores it and waits until it serves again.
func (w *World) rebuildFar(backup *vfs.MemFS) ledger.Restoration {
	w.t.Helper()
	w.destroy(Far)
	w.Blackout(Far, false)
	w.restore(Far, backup, ledger.Restore{})
	got := w.recovered(Far)
	w.count[Far] = got.Recovered + got.Remade
	return got
}

// payUnchecked has a batch accepted past the checker, and gives the answer to its first row.
func (w *World) payUnchecked(home entry.Outpost, b *ledger.Batch) ledger.Answer {
	w.t.Helper()
	receipt, err := w.offer(home, b)
	w.Must(err)
	for _, a := range receipt.Answers {
		w.count[home] = max(w.count[home], a.Number)
	}
	return receipt.Answers[0]
}

func (w *World) fromFar(amount entry.Amount) *ledger.Batch {
	return &ledger.Batch{Requests: []ledger.Request{w.Payment(w.RichAccount(Far), w.RichAccount(Near), amount)}}
}

func TestANewerBackupAfterAnOlderOne(t *testing.T) {
	longtest.Slow(t)
	w := CalmWorld(t)
	w.opened = nil
	older, kept := w.backUp(Far), w.count[Far]
	w.Blackout(Far, true)
	dark := w.fromFar(31)
	w.payUnchecked(Far, dark)
	w.payUnchecked(Far, w.Bulk(Far, 49))
	newer := w.backUp(Far)

	w.Require(w.rebuildFar(older).Recovered == kept, "entries came back that never left")
	once := w.fromFar(32)
	w.payUnchecked(Far, once)
	w.Converge()
	got := w.rebuildFar(newer)
	w.Require(got.Recovered == kept+1 && got.Backup == kept, "it reports %+v, and had kept %d", got, kept)

	// The newer backup has a key for the number that another payment has now.
	again := w.payUnchecked(Far, dark)
	w.Require(again.Outcome == ledger.Accepted && !again.Replayed && again.Number == kept+2, "a lost payment was answered with %+v", again)
	receipt, err := w.offer(Far, once)
	w.Require(err == nil && receipt.Answers[0].Reason == ledger.PossibleDuplicate, "a payment without its key was answered with %+v, %v", receipt, err)
	w.requireOneLedger()
}

func TestADarkOutpostKeepsAllThatIsInItsBackup(t *testing.T) {
	longtest.Slow(t)
	w := CalmWorld(t)
	w.Watch()
	w.Blackout(Far, true)
	w.Wait(w.Submit(w.Bulk(Far, 9000)))
	w.Wait(w.Submit(w.Bulk(Near, 9000)))
	issued := w.count[Far]
	got := w.rebuildFar(w.backUp(Far))
	w.Require(got.Backup == issued && got.Recovered == issued, "it reports %+v, and had issued %d", got, issued)
	w.payEverywhere()
	w.Finish()
}

func TestRestoreFromPeersShowsNothingFromThePast(t *testing.T) {
	longtest.Slow(t)
	w := CalmWorld(t)
	w.Watch()
	w.Wait(w.Submit(w.Bulk(Far, 9000)))
	w.Wait(w.Submit(w.Bulk(Near, 9000)))
	w.Converge()
	account := w.RichAccount(Far)
	before, err := w.ledgerOf(w.Leader(Far)).Balance(account)
	w.Must(err)
	w.destroy(Far)
	w.restore(Far, nil, ledger.Restore{})
	refused, served, waiting := 0, 0, 0
	w.Await(time.Minute, "reads to be served", func() bool {
		for _, m := range w.Outposts[Far] {
			waiting++
			m.Replica.ReadAsync(func(l *ledger.Ledger, err error) {
				if waiting--; errors.Is(err, replica.ErrHalted) {
					refused++
				} else if err == nil {
					served++
					after, err := l.Balance(account)
					w.Require(err == nil && after == before, "%v shows %+v, %v; before, it was %+v", m, after, err, before)
				}
			})
		}
		return served > 10
	})
	w.Await(time.Minute, "the last reads, which could show the next payment", func() bool { return waiting == 0 })
	w.Require(refused > 0, "no read was turned away")
	w.Wait(w.Pay(account, w.RichAccount(Near), 4321)) // unlike any payment whose key was lost
	w.Finish()
}

func TestARestoreThatIsItselfLost(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	for name, reached := range map[string]func(*ledger.Summary) bool{
		"once promised": func(s *ledger.Summary) bool { return s.Answer.HasPromised() },
		"once accepted": func(s *ledger.Summary) bool { return s.Answer.Accepted != nil },
		"once decided":  func(s *ledger.Summary) bool { return len(s.Closings) > 0 },
	} {
		t.Run(name, func(t *testing.T) {
			w := CalmWorld(t)
			w.Watch()
			backup := w.backUp(Far)
			w.payEverywhere()
			w.Converge()
			issued := w.count[Far]
			w.destroy(Far)
			w.restore(Far, backup, ledger.Restore{Rank: 1 << 40})
			l := w.inspect(w.Leader(Near))
			w.Await(time.Minute, "near to follow", func() bool { return reached(l.Summary()) })
			w.Require(w.rebuildFar(backup).Recovered == issued, "entries were lost")
			w.payEverywhere()
			w.Finish()
		})
	}
}

func (w *World) backUpAll() (backups []*vfs.MemFS) {
	for home := range entry.Outpost(len(w.Outposts)) {
		backups = append(backups, w.backUp(home))
	}
	return backups
}

// rebuildAll loses every outpost at once, restores them all and requires that they carry on.
func (w *World) rebuildAll(backups []*vfs.MemFS) {
	w.restoreAll(backups)
	w.carryOn()
}

// restoreAll loses every outpost at once, and begins to restore them.
func (w *World) restoreAll(backups []*vfs.MemFS) {
	for home := range entry.Outpost(len(backups)) {
		w.destroy(home)
	}
	w.Sim.Run(3 * time.Second)
	for home := range entry.Outpost(len(backups)) {
		w.restore(home, backups[home], ledger.Restore{})
	}
}

// carryOn requires that the restores of all outposts end, and that they settle payments again.
func (w *World) carryOn() {
	for home := range entry.Outpost(len(w.Outposts)) {
		got := w.recovered(home)
		w.count[home] = got.Recovered + got.Remade
	}
	for home := range entry.Outpost(len(w.Outposts)) {
		w.payUnchecked(home, w.Bulk(home, 20))
	}
	w.requireOneLedger()
}

func TestTheOnlyOutpostIsRestored(t *testing.T) {
	t.Parallel()
	w := NewWorld(t, loop.NewSim(1), SmallNetwork(1, 3, nil))
	w.Heal()
	w.payUnchecked(Near, w.Bulk(Near, 20))
	backup, kept := w.backUp(Near), w.count[Near]
	w.payUnchecked(Near, w.Bulk(Near, 20))
	w.destroy(Near)
	w.beginRestore(Near, backup, ledger.Restore{})
	w.Await(10*time.Second, "a closing", func() bool { return w.Leader(Near) != nil && len(w.Leader(Near).Own().Restorations) == 1 })
	w.count[Near] = w.recovered(Near).Recovered
	w.Require(w.payUnchecked(Near, w.Bulk(Near, 1)).Number == kept+1, "it didn't carry on from its backup")
	w.requireOneLedger()
}

// An outpost whose machines all go back to old disk images reissues numbers. Rebuilding it ends the alarm everywhere.
func TestAForkEndsWhenTheOddOutpostIsRebuilt(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	for _, from := range []string{"its peers", "its forked disk, and then its peers"} {
		t.Run(from, func(t *testing.T) {
			w := CalmWorld(t)
			w.opened = nil
			var images []*vfs.MemFS
			for _, m := range w.Outposts[Far] {
				images = append(images, m.copyDisk())
			}
			w.payUnchecked(Far, w.Bulk(Far, 300))
			w.Converge()
			issued, before := w.count[Far], w.Leader(Near).Own()
			w.Blackout(Far, true)
			w.Sim.Run(3 * time.Second)
			for slot, m := range w.Outposts[Far] {
				m.CutPower()
				m.disk = images[slot]
				m.Start()
			}
			w.Await(10*time.Second, "it to be elected", func() bool { return w.Leader(Far) != nil && w.Leader(Far).Replica.Now() != 0 })
			w.Sim.Run(time.Second)
			w.payUnchecked(Far, w.Bulk(Far, 400))
			w.Blackout(Far, false)
			for _, home := range []entry.Outpost{Far, Near} {
				w.Await(20*time.Second, "the alarm", func() bool { return w.Leader(home) != nil && w.Leader(home).Alarmed(status.AlarmFork) })
			}

			if from != "its peers" {
				w.restoreAgain(Far, w.backUp(Far))
				w.requireStopped(Far, "the one at earth-1, luna hold different entries of earth-2's stream")
			}
			w.restoreAgain(Far, nil)
			for _, m := range w.Machines() {
				w.Await(2*time.Minute, m.String()+" to be rid of its alarms", func() bool { return m.votes() && len(m.Own().Alarms) == 0 })
			}
			w.count[Far] = w.recovered(Far).Recovered
			w.Require(w.count[Far] == issued, "%d entries were kept of the %d that its peers had", w.count[Far], issued)
			w.payUnchecked(Far, w.Bulk(Far, 10))
			w.requireOneLedger()
			hash, _, err := w.ledgerOf(w.Leader(Far)).HashAt(before.FinalPosition)
			w.Require(err == nil && hash == before.FinalHash, "the history was rewritten: %v", err)
		})
	}
}

// The old machines were only cut off, and come back after their outpost has been restored on others.
func TestAnOldCopyHaltsWhenItHearsOfItsRestore(t *testing.T) {
	w := CalmWorld(t)
	var old []*vfs.MemFS
	for _, m := range w.Outposts[Far] {
		old = append(old, m.copyDisk())
	}
	w.rebuildFar(nil)
	w.payUnchecked(Far, w.fromFar(5))
	w.Converge()
	for slot, m := range w.Outposts[Far] {
		m.CutPower()
		m.disk = old[slot]
		m.Start()
	}
	w.Await(time.Minute, "it to halt", func() bool { return w.Leader(Far) != nil && w.Leader(Far).Alarmed(status.AlarmFork) })
	_, err := w.offer(Far, w.fromFar(6))
	w.Require(errors.Is(err, replica.ErrHalted), "it answered: %v", err)
	w.Require(!w.Leader(Near).Alarmed(status.AlarmFork) && w.heldAt(Near, Far) == w.count[Far], "it misled its peer")
}

// Each outpost hears a restore of the other that is then lost, and whose clock was ahead of the next one's.
func TestRestoresThatOutrankEachOther(t *testing.T) {
	t.Parallel()
	w := NewWorld(t, loop.NewSim(1), SmallNetwork(2, 3, func() time.Duration { return lightTime }))
	w.Heal()
	w.Wait(w.Submit(w.Bulk(Far, 20)))
	w.Converge()
	both := []entry.Outpost{Near, Far}
	backups := []*vfs.MemFS{Near: w.backUp(Near), Far: w.backUp(Far)}
	restoreBoth := func(rank uint64) {
		w.Blackout(Far, true)
		for _, home := range both {
			w.destroy(home)
		}
		w.Sim.Run(3 * time.Second)
		for _, home := range both {
			w.restore(home, backups[home], ledger.Restore{Rank: rank})
		}
	}
	restoreBoth(1 << 50)
	late := map[entry.Outpost][][]byte{}
	w.tap = func(id network.LinkID, datagram []byte) { late[id.To] = append(late[id.To], bytes.Clone(datagram)) }
	w.Sim.Run(3 * time.Second)
	w.tap = nil
	restoreBoth(1)
	for _, home := range both {
		for _, datagram := range late[home] {
			w.inject(home, 0, datagram)
		}
	}
	w.Sim.Run(time.Second)
	w.Blackout(Far, false)
	for _, home := range both {
		w.Require(w.recovered(home).Recovered == w.count[home], "entries were lost")
	}
	w.requireOneLedger()
}

// Near's backup has its backlog. Its next payment is only in the others' backups, behind the gap.
func TestBackupsKeepWhatTheyHoldBehindAGap(t *testing.T) {
	longtest.Slow(t)
	w := CalmWorld(t)
	w.opened = nil
	w.Converge()
	w.Blackout(Near, true)
	w.stall(Far)
	w.stall(Third)
	w.payUnchecked(Near, w.Bulk(Near, 200))
	older := w.backUp(Near)
	w.pass(3 * time.Minute)
	w.Blackout(Near, false)
	w.pass(2 * lightTime)
	next := &ledger.Batch{Requests: []ledger.Request{w.Payment(w.RichAccount(Near), w.RichAccount(Far), 77)}}
	id := entry.ID{Stream: Near, Number: w.payUnchecked(Near, next).Number}
	l := w.inspect(w.Leader(Far))
	w.Await(time.Minute, "it to overtake the backlog", func() bool { return len(l.Summary().View.Ahead(Near)) > 0 })
	backups := w.backUpAll()
	w.Require(w.heldAt(Far, Near) < id.Number-1, "the backlog has crossed")
	backups[Near] = older
	w.restoreAll(backups)
	clear(w.stalled)
	w.carryOn()
	w.requireNames(id, &next.Requests[0])
}

func TestARestoredOutpostTakesOnNobodyElsesPromise(t *testing.T) {
	t.Parallel()
	w := NewWorld(t, loop.NewSim(1), SmallNetwork(2, 3, func() time.Duration { return lightTime }))
	w.Heal()
	w.Converge()
	plan := ledger.NewPlan(w.missionTime().Add(time.Minute), 14*24*time.Hour, time.Minute, 20*time.Minute)
	w.Must(w.command(Near, ledger.Control{Plan: &plan}))
	l := w.inspect(w.Leader(Near))
	w.Await(time.Minute, "the promise", func() bool { return l.Summary().Promise.Time != 0 })
	w.rebuildFar(nil)
	paid := w.payUnchecked(Far, w.fromFar(5)).Number
	l = w.ledgerOf(w.Leader(Far))
	w.Await(w.Net.Wall(20*time.Minute), "a new payment to be final", func() bool { return l.Summary().Final.Counts[Far] == paid })
}
