package sim

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/lab/emulator"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/replica/raftgroup"
)

const backupDir = "/backup"

// backUp gives a disk with a backup of an outpost, and nothing else.
func (w *world) backUp(home entry.Outpost) *vfs.MemFS {
	w.sim.Run(200 * ms)
	leader, _, _ := w.roles(home)
	copied, _, err := leader.backUp(raftgroup.Export)
	w.must(err)
	return copied
}

// backUp gives a disk with what export saves of the machine's, and the index that that reaches.
func (m *machine) backUp(export func(fs vfs.FS, dir, to string) (uint64, error)) (*vfs.MemFS, uint64, error) {
	copied := m.copyDisk()
	m.w.must(copied.RemoveAll(backupDir)) // the one that it was restored from
	index, err := export(copied, dataDir, backupDir)
	return copied, index, errors.Join(err, copied.RemoveAll(dataDir), disk.SyncDir(copied, "/"))
}

func (w *world) destroy(home entry.Outpost) {
	for _, m := range w.outposts[home] {
		m.cutPower()
		m.wipe()
	}
}

// tapFar copies the datagrams that far sends to an outpost, until stop gives them.
func (w *world) tapFar(to entry.Outpost) (stop func() [][]byte) {
	var sent [][]byte
	w.tap = func(id network.LinkID, datagram []byte) {
		if id == (network.LinkID{From: far, To: to}) {
			sent = append(sent, bytes.Clone(datagram))
		}
	}
	return func() [][]byte {
		w.tap = nil
		return sent
	}
}

// restore starts a destroyed outpost again, from its peers alone if there is no backup.
func (w *world) restore(home entry.Outpost, backup *vfs.MemFS, r ledger.Restore) {
	w.beginRestore(home, backup, r)
	w.await(10*time.Second, "the recovery to begin", func() bool {
		leader := w.leader(home)
		return leader != nil && leader.alarmed(replica.AlarmRecovering) && !leader.alarmed(replica.AlarmNoMajority)
	})
}

func (w *world) beginRestore(home entry.Outpost, backup *vfs.MemFS, r ledger.Restore) {
	w.outposts[home][0].restore(backup, r)
	w.revive(home)
}

// restore makes a stopped and wiped machine the first of a new group.
func (m *machine) restore(backup *vfs.MemFS, r ledger.Restore) {
	w := m.w
	if r.Life = closing.NewLife(w.rand.Uint64()); r.Operator != nil {
		r.Operator.ID = ledger.TokenID(token.OfRestore(r.Life))
	}
	command, err := (&ledger.Control{Restore: &r}).Command(ledger.NewestFormat, 0)
	w.must(err)
	restoration := raftgroup.Restoration{Slot: m.slot, Replicas: len(w.outposts[m.home]), Lineage: 1 + w.rand.Uint64()>>1, Mark: ledger.TailMark(), Entry: command}
	if backup != nil {
		m.disk, restoration.From = backup, backupDir
		m.disk = m.copyDisk()
	}
	w.must(raftgroup.Restore(m.disk, dataDir, restoration))
}

// recovered waits for the end of a recovery, in which no replica may see a fork.
func (w *world) recovered(home entry.Outpost) ledger.Restoration {
	w.t.Helper()
	w.await(2*time.Minute, "the recovery to end", func() bool {
		w.sim.Run(50 * ms)
		w.requireNoFork()
		return w.leader(home) != nil && !w.leader(home).alarmed(replica.AlarmRecovering)
	})
	all := w.leader(home).own().Restorations
	return all[len(all)-1]
}

func (w *world) requireNoFork() {
	for _, m := range w.machines() {
		w.require(m.process == nil || !m.alarmed(replica.AlarmFork), "%v sees a fork", m)
	}
}

// offer makes one attempt at a batch, past the checker.
func (w *world) offer(home entry.Outpost, b *ledger.Batch) (receipt ledger.Receipt, err error) {
	w.await(10*time.Second, "a leader", func() bool { return w.leader(home) != nil })
	leader, answered := w.leader(home), false
	leader.replica.SubmitAsync(b, func(r ledger.Receipt, e error) { receipt, err, answered = r, e, true })
	w.await(2*time.Second, "an answer", func() bool { return answered })
	return receipt, err
}

func (w *world) ledgerOf(m *machine) *ledger.Ledger { return w.readBy(m, (*replica.Replica).ReadAsync) }

// inspect gives the ledger of a replica that may be turning reads away.
func (w *world) inspect(m *machine) *ledger.Ledger {
	return w.readBy(m, (*replica.Replica).InspectAsync)
}

func (w *world) readBy(m *machine, call func(*replica.Replica, func(*ledger.Ledger, error))) (l *ledger.Ledger) {
	w.await(5*time.Second, "a read", func() bool {
		call(m.replica, func(read *ledger.Ledger, err error) {
			if err == nil {
				l = read
			}
		})
		w.sim.Run(20 * ms)
		return l != nil
	})
	return l
}

func (w *world) heldAt(at, stream entry.Outpost) entry.Number {
	leader, _, _ := w.roles(at)
	return leader.own().Held[stream]
}

// requireOneLedger is finish for a run that has lost acknowledged entries, which
// the checker would rightly report. Every replica must have the same history,
// nothing pending, and at home just as much available as is final.
func (w *world) requireOneLedger() {
	w.t.Helper()
	w.heal()
	w.converge()
	w.requireNoFork()
	first := w.export(w.outposts[near][0])
	for _, m := range w.machines() {
		w.require(bytes.Equal(w.export(m), first), "the history at %v differs", m)
		l := w.ledgerOf(m)
		for _, o := range w.openings {
			b, err := l.Balance(o.Account)
			w.must(err)
			settled := b.PendingIn == entry.Total{} && b.PendingOut == entry.Total{} && b.Final >= 0
			w.require(settled && (o.Account.Home() != m.home || b.Available == b.Final), "%v shows %+v for account %d", m, b, o.Account)
		}
	}
}

func TestRestoreBringsTheStreamBack(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, loop.NewSim(seed), smallNetwork(3+int(seed), 3, func() time.Duration { return lightTime }))
			w.heal()
			w.weather(far, func(weather *emulator.Weather) { weather.Loss = 0.1 })
			w.wait(w.submit(w.bulk(far, 3000*int(seed)+1)))
			backup, kept := w.backUp(far), w.count[far]
			w.wait(w.submit(w.bulk(far, 5000)))
			w.wait(w.submit(w.bulk(near, 5000)))
			opened := w.submit(&ledger.Batch{Requests: []ledger.Request{{Kind: entry.Open, To: entry.NewAccount(far, 0), Amount: 9, Memo: "Late", Key: "late"}}})
			w.wait(opened)
			w.converge()

			w.destroy(far)
			w.restore(far, backup, ledger.Restore{Rank: 1})
			w.watch()
			_, err := w.offer(far, w.bulk(far, 1))
			w.require(errors.Is(err, replica.ErrHalted), "a recovering outpost answered: %v", err)
			w.settle(near)
			for _, home := range []entry.Outpost{far, near} { // a recovery outlives leaders
				w.sim.Run(3 * time.Second)
				leader, _, _ := w.roles(home)
				leader.cutPower()
				leader.start()
			}
			got := w.recovered(far)
			w.require(got.Backup == kept && got.Recovered == w.count[far] && got.Issued == got.Recovered, "it reports %+v, and had issued %d", got, w.count[far])
			w.wait(w.pay(opened.answers[0].Account, w.richAccount(near), 9))
			w.payEverywhere()
			w.requireOneLedger()
			w.finish()
		})
	}
}

func TestRestoreWithAGapThatNobodyCanFill(t *testing.T) {
	w := calmWorld(t)
	backup, kept := w.backUp(far), w.count[far]
	frozen := entry.NewAccount(far, 1)
	w.wait(w.submit(&ledger.Batch{Requests: []ledger.Request{{Kind: entry.Freeze, From: frozen, Key: "freeze"}}}))
	w.converge()
	arrived := w.count[far]
	w.opened = nil // a freeze opens no account for bulk to pay

	// Far's next entries are lost in the dark. The live lane brings later ones
	// and a promise, and far dies before its backlog lane fills the gap.
	sent := w.tapFar(near)
	w.blackout(far, true)
	w.wait(w.submit(w.bulk(far, 50)))
	w.sim.Run(40 * ms)
	w.blackout(far, false)
	payee := entry.NewAccount(near, 1)
	beyond := w.wait(w.pay(w.richAccount(far), payee, 777))
	plan := ledger.NewPlan(w.missionTime(), 2*time.Minute, 0, 20*time.Minute)
	w.leader(far).replica.ControlAsync(ledger.Control{Plan: &plan}, w.must)
	w.sim.Run(80 * ms)
	w.destroy(far)
	old := sent()
	w.sim.Run(time.Second)
	b, err := w.ledgerOf(w.leader(near)).Balance(payee)
	w.must(err)
	w.require(w.heldAt(near, far) == arrived && b.PendingIn != entry.Total{}, "the test made no gap")

	const leaked ledger.TokenID = 42
	w.restore(far, backup, ledger.Restore{Rank: 1, Revoke: []ledger.TokenID{leaked}})
	got := w.recovered(far)
	w.require(got.Backup == kept && got.Recovered == arrived && got.Issued == beyond, "it reports %+v; %d arrived of %d", got, arrived, beyond)
	w.require(w.leader(far).own().Watermarks[far] >= entry.Stamp(plan.Until), "it has forgotten its promise")
	w.require(w.leader(far).replica.Revoked(leaked), "a revoked token works again")

	receipt, err := w.offer(far, &ledger.Batch{Requests: []ledger.Request{w.payment(frozen, payee, 1)}})
	w.require(err == nil && receipt.Answers[0].Reason == ledger.Frozen, "a freeze was lost: %+v, %v", receipt, err)
	receipt, err = w.offer(far, w.bulk(far, 100))
	w.require(err == nil && receipt.Answers[0].Number == arrived+1, "it carried on with %+v, %v", receipt.Answers[:min(1, len(receipt.Answers))], err)
	w.count[far] = arrived + 100

	// The lost entries turn up after all, at replicas that have restarted and so can't tell a repeat.
	w.sim.Run(time.Second)
	for _, m := range w.outposts[near] {
		m.kill()
		m.start()
	}
	w.sim.Run(time.Second)
	for _, datagram := range old {
		w.inject(near, 0, datagram)
	}
	w.requireOneLedger()
}

func TestRestoreWaitsForADarkPeer(t *testing.T) {
	w := calmWorld(t)
	w.watch()
	backup := w.backUp(far)
	for _, id := range []network.LinkID{{From: far, To: near}, {From: third, To: near}} {
		w.links[id].Weather.Dark = true
	}
	last := w.settle(far)
	w.await(5*time.Second, "the entry to reach one peer", func() bool { return w.heldAt(third, far) == last })
	w.destroy(far)
	w.blackout(third, true)
	w.links[network.LinkID{From: far, To: near}].Weather.Dark = false
	w.restore(far, backup, ledger.Restore{Rank: 1})
	w.sim.Run(20 * time.Second)
	w.require(w.leader(far).alarmed(replica.AlarmRecovering), "it went on without the only peer that has its last entry")

	// The entry has to come by way of near.
	w.links[network.LinkID{From: third, To: near}].Weather.Dark = false
	w.links[network.LinkID{From: near, To: third}].Weather.Dark = false
	got := w.recovered(far)
	w.require(got.Recovered == last, "it reports %+v, and had issued %d", got, last)
	w.payEverywhere()
	w.finish()
}

func TestRestoreTwiceWithAClockThatWentBack(t *testing.T) {
	w := calmWorld(t)
	w.watch()
	backup, kept := w.backUp(far), w.count[far]
	for _, rank := range []uint64{1 << 40, 5} {
		w.payEverywhere()
		w.converge()
		w.destroy(far)
		w.restore(far, backup, ledger.Restore{Rank: rank})
		got := w.recovered(far)
		w.require(w.ledgerOf(w.leader(far)).Summary().Rank >= 1<<40 && got.Backup == kept && got.Recovered == w.count[far], "it reports %+v", got)
	}
	w.payEverywhere()
	w.finish()
}

func TestRestoreTwoOutpostsAtOnce(t *testing.T) {
	w := calmWorld(t)
	w.watch()
	backups := map[entry.Outpost]*vfs.MemFS{far: w.backUp(far), third: w.backUp(third)}
	w.payEverywhere()
	w.converge()
	w.destroy(far)
	w.destroy(third)
	w.restore(far, backups[far], ledger.Restore{Rank: 1})
	w.restore(third, backups[third], ledger.Restore{Rank: 1})
	w.recovered(far)
	w.recovered(third)
	w.payEverywhere()
	w.finish()
}

// A backup may hold entries behind a gap, whose numbers are given out again later.
func TestRestoreFromABackupThatHoldsLostEntries(t *testing.T) {
	t.Parallel()
	for name, second := range map[string]entry.Outpost{"of another outpost": near, "of its own": far} {
		t.Run(name, func(t *testing.T) {
			w := calmWorld(t)
			backup, arrived := w.backUp(far), w.count[far]
			w.blackout(far, true)
			w.wait(w.submit(w.bulk(far, 50)))
			w.sim.Run(40 * ms)
			w.blackout(far, false)
			payee := entry.NewAccount(near, 1)
			w.wait(w.pay(w.richAccount(far), payee, 777))
			w.sim.Run(80 * ms)
			w.destroy(far)
			w.restore(far, backup, ledger.Restore{Rank: 1})
			w.await(time.Minute, "the entry behind the gap", func() bool {
				b, err := w.inspect(w.leader(second)).Balance(payee)
				return err == nil && b.PendingIn != entry.Total{}
			})
			backup = w.backUp(second)
			w.require(w.recovered(far).Recovered == arrived, "the test made no gap")

			_, err := w.offer(far, w.bulk(far, 100))
			w.must(err)
			w.sim.Run(200 * ms) // they are on their way, and arrive along with the first announcement of the closing
			w.destroy(second)
			w.restore(second, backup, ledger.Restore{Rank: 2})
			w.recovered(second)
			w.count[far] = w.heldAt(far, far)
			w.requireOneLedger()
		})
	}
}

// spendALostCredit has near pay an account of far, which spends all that it has. Both are then lost and
// restored, and third has the spending, whose number it gives, but not the credit.
func (w *world) spendALostCredit(payee entry.Account, beforeRestores func()) entry.Number {
	backups := map[entry.Outpost]*vfs.MemFS{near: w.backUp(near), far: w.backUp(far)}
	toThird := func(from entry.Outpost) *emulator.Weather {
		return &w.links[network.LinkID{From: from, To: third}].Weather
	}
	toThird(near).Dark, toThird(far).Dark = true, true
	credits := w.heldAt(third, near)
	w.wait(w.pay(w.richAccount(near), payee, poor))
	w.await(10*time.Second, "the credit to be final", func() bool { return w.leader(far).own().FinalPosition == w.total() })

	// Far's next entry reaches third, and all that would bring the credit is lost.
	sent := w.tapFar(third)
	debit := w.wait(w.pay(payee, w.richAccount(third), 2*poor))
	w.sim.Run(100 * ms)
	w.destroy(near)
	w.destroy(far)
	for _, datagram := range sent() {
		w.inject(third, 0, datagram)
	}
	w.sim.Run(time.Second)
	w.require(w.heldAt(third, far) == debit && w.heldAt(third, near) == credits, "the test did not part the payment from its credit")

	beforeRestores()
	w.restore(near, backups[near], ledger.Restore{Rank: 1})
	w.restore(far, backups[far], ledger.Restore{Rank: 1})
	toThird(near).Dark, toThird(far).Dark = false, false
	w.count[near], w.count[far] = w.recovered(near).Recovered, w.recovered(far).Recovered
	w.require(w.count[near] == credits && w.count[far] == debit, "near kept %d entries and far %d", w.count[near], w.count[far])
	return debit
}

// Only its payer's and its payee's outposts need hold a credit for it to be spent.
func TestTwoRestoresCoverAPaymentWhoseCreditIsLost(t *testing.T) {
	w, payee := calmWorld(t), entry.NewAccount(far, 1)
	w.spendALostCredit(payee, func() {})
	w.requireCovered(poor)
	for _, m := range w.machines() {
		b, err := w.ledgerOf(m).Balance(payee)
		w.require(err == nil && b.Final == 0, "%v shows %+v, %v", m, b, err)
	}

	w.requestUnchecked(near, ledger.Request{Kind: entry.Withdrawal, From: w.richAccount(near), Amount: 1, Memo: "Any other"})
	w.requestUnchecked(near, ledger.Request{Kind: entry.Withdrawal, From: w.richAccount(near), Amount: 1, Memo: entry.SettlementMemo})
	w.sim.Run(time.Second)
	w.requireCovered(poor - 1)
	w.requestUnchecked(near, ledger.Request{Kind: entry.Withdrawal, From: w.richAccount(near), Amount: poor - 1, Memo: entry.SettlementMemo})
	w.sim.Run(time.Second)
	w.requireCovered(0)
}
