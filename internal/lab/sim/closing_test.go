package sim

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica"
)

// rebuildFar destroys far, restores it and waits until it serves again.
func (w *world) rebuildFar(backup *vfs.MemFS) ledger.Restoration {
	w.t.Helper()
	w.destroy(far)
	w.blackout(far, false)
	w.restore(far, backup, ledger.Restore{})
	got := w.recovered(far)
	w.count[far] = got.Recovered + got.Remade
	return got
}

// payUnchecked has a batch accepted past the checker, and gives the answer to its first row.
func (w *world) payUnchecked(home entry.Outpost, b *ledger.Batch) ledger.Answer {
	w.t.Helper()
	receipt, err := w.offer(home, b)
	w.must(err)
	for _, a := range receipt.Answers {
		w.count[home] = max(w.count[home], a.Number)
	}
	return receipt.Answers[0]
}

func (w *world) fromFar(amount entry.Amount) *ledger.Batch {
	return &ledger.Batch{Requests: []ledger.Request{w.payment(w.richAccount(far), w.richAccount(near), amount)}}
}

func TestANewerBackupAfterAnOlderOne(t *testing.T) {
	w := calmWorld(t)
	w.opened = nil
	older, kept := w.backUp(far), w.count[far]
	w.blackout(far, true)
	dark := w.fromFar(31)
	w.payUnchecked(far, dark)
	w.payUnchecked(far, w.bulk(far, 49))
	newer := w.backUp(far)

	w.require(w.rebuildFar(older).Recovered == kept, "entries came back that never left")
	once := w.fromFar(32)
	w.payUnchecked(far, once)
	w.converge()
	got := w.rebuildFar(newer)
	w.require(got.Recovered == kept+1 && got.Backup == kept, "it reports %+v, and had kept %d", got, kept)

	// The newer backup has a key for the number that another payment has now.
	again := w.payUnchecked(far, dark)
	w.require(again.Outcome == ledger.Accepted && !again.Replayed && again.Number == kept+2, "a lost payment was answered with %+v", again)
	receipt, err := w.offer(far, once)
	w.require(err == nil && receipt.Answers[0].Reason == ledger.PossibleDuplicate, "a payment without its key was answered with %+v, %v", receipt, err)
	w.requireOneLedger()
}

func TestADarkOutpostKeepsAllThatIsInItsBackup(t *testing.T) {
	w := calmWorld(t)
	w.watch()
	w.blackout(far, true)
	w.wait(w.submit(w.bulk(far, 9000)))
	w.wait(w.submit(w.bulk(near, 9000)))
	issued := w.count[far]
	got := w.rebuildFar(w.backUp(far))
	w.require(got.Backup == issued && got.Recovered == issued, "it reports %+v, and had issued %d", got, issued)
	w.payEverywhere()
	w.finish()
}

func TestRestoreFromPeersShowsNothingFromThePast(t *testing.T) {
	w := calmWorld(t)
	w.watch()
	w.wait(w.submit(w.bulk(far, 9000)))
	w.wait(w.submit(w.bulk(near, 9000)))
	w.converge()
	account := w.richAccount(far)
	before, err := w.ledgerOf(w.leader(far)).Balance(account)
	w.must(err)
	w.destroy(far)
	w.restore(far, nil, ledger.Restore{})
	refused, served, waiting := 0, 0, 0
	w.await(time.Minute, "reads to be served", func() bool {
		for _, m := range w.outposts[far] {
			waiting++
			m.replica.ReadAsync(func(l *ledger.Ledger, err error) {
				if waiting--; errors.Is(err, replica.ErrHalted) {
					refused++
				} else if err == nil {
					served++
					after, err := l.Balance(account)
					w.require(err == nil && after == before, "%v shows %+v, %v; before, it was %+v", m, after, err, before)
				}
			})
		}
		return served > 10
	})
	w.await(time.Minute, "the last reads, which could show the next payment", func() bool { return waiting == 0 })
	w.require(refused > 0, "no read was turned away")
	w.wait(w.pay(account, w.richAccount(near), 4321)) // unlike any payment whose key was lost
	w.finish()
}

func TestARestoreThatIsItselfLost(t *testing.T) {
	t.Parallel()
	for name, reached := range map[string]func(*ledger.Summary) bool{
		"once promised": func(s *ledger.Summary) bool { return s.Answer.HasPromised() },
		"once accepted": func(s *ledger.Summary) bool { return s.Answer.Accepted != nil },
		"once decided":  func(s *ledger.Summary) bool { return len(s.Lineage) > 0 },
	} {
		t.Run(name, func(t *testing.T) {
			w := calmWorld(t)
			w.watch()
			backup := w.backUp(far)
			w.payEverywhere()
			w.converge()
			issued := w.count[far]
			w.destroy(far)
			w.restore(far, backup, ledger.Restore{Rank: 1 << 40})
			l := w.inspect(w.leader(near))
			w.await(time.Minute, "near to follow", func() bool { return reached(l.Summary()) })
			w.require(w.rebuildFar(backup).Recovered == issued, "entries were lost")
			w.payEverywhere()
			w.finish()
		})
	}
}

func (w *world) backUpAll() (backups []*vfs.MemFS) {
	for home := range entry.Outpost(len(w.outposts)) {
		backups = append(backups, w.backUp(home))
	}
	return backups
}

// rebuildAll loses every outpost at once, restores them all and requires that they carry on.
func (w *world) rebuildAll(backups []*vfs.MemFS) {
	w.restoreAll(backups)
	w.carryOn()
}

// restoreAll loses every outpost at once, and begins to restore them.
func (w *world) restoreAll(backups []*vfs.MemFS) {
	for home := range entry.Outpost(len(backups)) {
		w.destroy(home)
	}
	w.sim.Run(3 * time.Second)
	for home := range entry.Outpost(len(backups)) {
		w.restore(home, backups[home], ledger.Restore{})
	}
}

// carryOn requires that the restores of all outposts end, and that they settle payments again.
func (w *world) carryOn() {
	for home := range entry.Outpost(len(w.outposts)) {
		got := w.recovered(home)
		w.count[home] = got.Recovered + got.Remade
	}
	for home := range entry.Outpost(len(w.outposts)) {
		w.payUnchecked(home, w.bulk(home, 20))
	}
	w.requireOneLedger()
}

func TestTheOnlyOutpostIsRestored(t *testing.T) {
	t.Parallel()
	w := newWorld(t, loop.NewSim(1), smallNetwork(1, 3, nil))
	w.heal()
	w.payUnchecked(near, w.bulk(near, 20))
	backup, kept := w.backUp(near), w.count[near]
	w.payUnchecked(near, w.bulk(near, 20))
	w.destroy(near)
	w.beginRestore(near, backup, ledger.Restore{})
	w.await(10*time.Second, "a closing", func() bool { return w.leader(near) != nil && len(w.leader(near).own().Restorations) == 1 })
	w.count[near] = w.recovered(near).Recovered
	w.require(w.payUnchecked(near, w.bulk(near, 1)).Number == kept+1, "it didn't carry on from its backup")
	w.requireOneLedger()
}

// An outpost whose machines all go back to old disk images reissues numbers. Rebuilding it ends the alarm everywhere.
func TestAForkEndsWhenTheOddOutpostIsRebuilt(t *testing.T) {
	t.Parallel()
	for _, from := range []string{"its peers", "its forked disk, and then its peers"} {
		t.Run(from, func(t *testing.T) {
			w := calmWorld(t)
			w.opened = nil
			var images []*vfs.MemFS
			for _, m := range w.outposts[far] {
				images = append(images, m.copyDisk())
			}
			w.payUnchecked(far, w.bulk(far, 300))
			w.converge()
			issued, before := w.count[far], w.leader(near).own()
			w.blackout(far, true)
			w.sim.Run(3 * time.Second)
			for slot, m := range w.outposts[far] {
				m.cutPower()
				m.disk = images[slot]
				m.start()
			}
			w.await(10*time.Second, "it to be elected", func() bool { return w.leader(far) != nil && w.leader(far).replica.Now() != 0 })
			w.sim.Run(time.Second)
			w.payUnchecked(far, w.bulk(far, 400))
			w.blackout(far, false)
			for _, home := range []entry.Outpost{far, near} {
				w.await(20*time.Second, "the alarm", func() bool { return w.leader(home) != nil && w.leader(home).alarmed(replica.AlarmFork) })
			}

			if from != "its peers" {
				w.restoreAgain(far, w.backUp(far))
				w.requireStopped(far, "the one at earth-1, luna hold different entries of earth-2's stream")
			}
			w.restoreAgain(far, nil)
			for _, m := range w.machines() {
				w.await(2*time.Minute, m.String()+" to be rid of its alarms", func() bool { return m.votes() && len(m.own().Alarms) == 0 })
			}
			w.count[far] = w.recovered(far).Recovered
			w.require(w.count[far] == issued, "%d entries were kept of the %d that its peers had", w.count[far], issued)
			w.payUnchecked(far, w.bulk(far, 10))
			w.requireOneLedger()
			hash, _, err := w.ledgerOf(w.leader(far)).HashAt(before.FinalPosition)
			w.require(err == nil && hash == before.FinalHash, "the history was rewritten: %v", err)
		})
	}
}

// The old machines were only cut off, and come back after their outpost has been restored on others.
func TestAnOldCopyHaltsWhenItHearsOfItsRestore(t *testing.T) {
	w := calmWorld(t)
	var old []*vfs.MemFS
	for _, m := range w.outposts[far] {
		old = append(old, m.copyDisk())
	}
	w.rebuildFar(nil)
	w.payUnchecked(far, w.fromFar(5))
	w.converge()
	for slot, m := range w.outposts[far] {
		m.cutPower()
		m.disk = old[slot]
		m.start()
	}
	w.await(time.Minute, "it to halt", func() bool { return w.leader(far) != nil && w.leader(far).alarmed(replica.AlarmFork) })
	_, err := w.offer(far, w.fromFar(6))
	w.require(errors.Is(err, replica.ErrHalted), "it answered: %v", err)
	w.require(!w.leader(near).alarmed(replica.AlarmFork) && w.heldAt(near, far) == w.count[far], "it misled its peer")
}

// Each outpost hears a restore of the other that is then lost, and whose clock was ahead of the next one's.
func TestRestoresThatOutrankEachOther(t *testing.T) {
	t.Parallel()
	w := newWorld(t, loop.NewSim(1), smallNetwork(2, 3, func() time.Duration { return lightTime }))
	w.heal()
	w.wait(w.submit(w.bulk(far, 20)))
	w.converge()
	both := []entry.Outpost{near, far}
	backups := []*vfs.MemFS{near: w.backUp(near), far: w.backUp(far)}
	restoreBoth := func(rank uint64) {
		w.blackout(far, true)
		for _, home := range both {
			w.destroy(home)
		}
		w.sim.Run(3 * time.Second)
		for _, home := range both {
			w.restore(home, backups[home], ledger.Restore{Rank: rank})
		}
	}
	restoreBoth(1 << 50)
	late := map[entry.Outpost][][]byte{}
	w.tap = func(id network.LinkID, datagram []byte) { late[id.To] = append(late[id.To], bytes.Clone(datagram)) }
	w.sim.Run(3 * time.Second)
	w.tap = nil
	restoreBoth(1)
	for _, home := range both {
		for _, datagram := range late[home] {
			w.inject(home, 0, datagram)
		}
	}
	w.sim.Run(time.Second)
	w.blackout(far, false)
	for _, home := range both {
		w.require(w.recovered(home).Recovered == w.count[home], "entries were lost")
	}
	w.requireOneLedger()
}

// Near's backup has its backlog. Its next payment is only in the others' backups, behind the gap.
func TestBackupsKeepWhatTheyHoldBehindAGap(t *testing.T) {
	w := calmWorld(t)
	w.opened = nil
	w.converge()
	w.blackout(near, true)
	w.stall(far)
	w.stall(third)
	w.payUnchecked(near, w.bulk(near, 200))
	older := w.backUp(near)
	w.pass(3 * time.Minute)
	w.blackout(near, false)
	w.pass(2 * lightTime)
	next := &ledger.Batch{Requests: []ledger.Request{w.payment(w.richAccount(near), w.richAccount(far), 77)}}
	id := entry.ID{Stream: near, Number: w.payUnchecked(near, next).Number}
	l := w.inspect(w.leader(far))
	w.await(time.Minute, "it to overtake the backlog", func() bool { return len(l.Summary().View.Ahead(near)) > 0 })
	backups := w.backUpAll()
	w.require(w.heldAt(far, near) < id.Number-1, "the backlog has crossed")
	backups[near] = older
	w.restoreAll(backups)
	clear(w.stalled)
	w.carryOn()
	w.requireNames(id, &next.Requests[0])
}

func TestARestoredOutpostTakesOnNobodyElsesPromise(t *testing.T) {
	t.Parallel()
	w := newWorld(t, loop.NewSim(1), smallNetwork(2, 3, func() time.Duration { return lightTime }))
	w.heal()
	w.converge()
	plan := ledger.NewPlan(w.missionTime().Add(time.Minute), 14*24*time.Hour, time.Minute, 20*time.Minute)
	w.must(w.command(near, ledger.Control{Plan: &plan}))
	l := w.inspect(w.leader(near))
	w.await(time.Minute, "the promise", func() bool { return l.Summary().Promise.Time != 0 })
	w.rebuildFar(nil)
	paid := w.payUnchecked(far, w.fromFar(5)).Number
	l = w.ledgerOf(w.leader(far))
	w.await(w.net.Wall(20*time.Minute), "a new payment to be final", func() bool { return l.Summary().Final.Counts[far] == paid })
}
