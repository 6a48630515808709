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
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab/emulator"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/status"
)

const backupDir = "/backup"

// backUp gives a disk with a backup of an outpost, and nothing else.
func (w *World) backUp(home entry.Outpost) *vfs.MemFS {
	w.Sim.Run(200 * ms)
	leader, _, _ := w.Roles(home)
	copied, _, err := leader.backUp(raftgroup.Export)
	w.Must(err)
	return copied
}

// backUp gives a disk with what export saves of the machine's, and the index that that reaches.
func (m *Machine) backUp(export func(fs vfs.FS, dir, to string) (uint64, error)) (*vfs.MemFS, uint64, error) {
	copied := m.copyDisk()
	m.w.Must(copied.RemoveAll(backupDir)) // the one that it was restored from
	index, err := export(copied, dataDir, backupDir)
	return copied, index, errors.Join(err, copied.RemoveAll(dataDir), disk.SyncDir(copied, "/"))
}

func (w *World) destroy(home entry.Outpost) {
	for _, m := range w.Outposts[home] {
		m.CutPower()
		m.Wipe()
	}
}

// tapFar copies the datagrams that far sends to an outpost, until stop gives them.
func (w *World) tapFar(to entry.Outpost) (stop func() [][]byte) {
	var sent [][]byte
	w.tap = func(id network.LinkID, datagram []byte) {
		if id == (network.LinkID{From: Far, To: to}) {
			sent = append(sent, bytes.Clone(datagram))
		}
	}
	return func() [][]byte {
		w.tap = nil
		return sent
	}
}

// restore starts a destroyed outpost again, from its peers alone if there is no backup.
func (w *World) restore(home entry.Outpost, backup *vfs.MemFS, r ledger.Restore) {
	w.beginRestore(home, backup, r)
	w.Await(10*time.Second, "the recovery to begin", func() bool {
		leader := w.Leader(home)
		return leader != nil && leader.Alarmed(status.AlarmRecovering) && !leader.Alarmed(status.AlarmNoMajority)
	})
}

func (w *World) beginRestore(home entry.Outpost, backup *vfs.MemFS, r ledger.Restore) {
	w.Outposts[home][0].restore(backup, r)
	w.Revive(home)
}

// recovered waits for the end of a recovery, in which no replica may see a fork.
func (w *World) recovered(home entry.Outpost) ledger.Restoration {
	w.t.Helper()
	w.Await(2*time.Minute, "the recovery to end", func() bool {
		w.Sim.Run(50 * ms)
		w.requireNoFork()
		return w.Leader(home) != nil && !w.Leader(home).Alarmed(status.AlarmRecovering)
	})
	all := w.Leader(home).Own().Restorations
	return all[len(all)-1]
}

func (w *World) requireNoFork() {
	for _, m := range w.Machines() {
		w.Require(m.process == nil || !m.Alarmed(status.AlarmFork), "%v sees a fork", m)
	}
}

// offer makes one attempt at a batch, past the checker.
func (w *World) offer(home entry.Outpost, b *ledger.Batch) (receipt ledger.Receipt, err error) {
	w.Await(10*time.Second, "a leader", func() bool { return w.Leader(home) != nil })
	leader, answered := w.Leader(home), false
	leader.Replica.SubmitAsync(b, func(r ledger.Receipt, e error) { receipt, err, answered = r, e, true })
	w.Await(2*time.Second, "an answer", func() bool { return answered })
	return receipt, err
}

func (w *World) ledgerOf(m *Machine) *ledger.Ledger { return w.readBy(m, (*replica.Replica).ReadAsync) }

// inspect gives the ledger of a replica that may be turning reads away.
func (w *World) inspect(m *Machine) *ledger.Ledger {
	return w.readBy(m, (*replica.Replica).InspectAsync)
}

func (w *World) readBy(m *Machine, call func(*replica.Replica, func(*ledger.Ledger, error))) (l *ledger.Ledger) {
	w.Await(5*time.Second, "a read", func() bool {
		call(m.Replica, func(read *ledger.Ledger, err error) {
			if err == nil {
				l = read
			}
		})
		w.Sim.Run(20 * ms)
		return l != nil
	})
	return l
}

func (w *World) heldAt(at, stream entry.Outpost) entry.Number {
	leader, _, _ := w.Roles(at)
	return leader.Own().Held[stream]
}

// requireOneLedger is finish for a run that has lost acknowledged entries, which
// the checker would rightly report. Every replica must have the same history,
// nothing pending, and at home just as much available as is final.
func (w *World) requireOneLedger() {
	w.t.Helper()
	w.Heal()
	w.Converge()
	w.requireNoFork()
	first := w.export(w.Outposts[Near][0])
	for _, m := range w.Machines() {
		w.Require(bytes.Equal(w.export(m), first), "the history at %v differs", m)
		l := w.ledgerOf(m)
		for _, o := range w.openings {
			b, err := l.Balance(o.Account)
			w.Must(err)
			settled := b.PendingIn == entry.Total{} && b.PendingOut == entry.Total{} && b.Final >= 0
			w.Require(settled && (o.Account.Home() != m.Home || b.Available == b.Final), "%v shows %+v for account %d", m, b, o.Account)
		}
	}
}

func TestRestoreBringsTheStreamBack(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := NewWorld(t, loop.NewSim(seed), SmallNetwork(3+int(seed), 3, func() time.Duration { return lightTime }))
			w.Heal()
			w.weather(Far, func(weather *emulator.Weather) { weather.Loss = 0.1 })
			w.Wait(w.Submit(w.Bulk(Far, 3000*int(seed)+1)))
			backup, kept := w.backUp(Far), w.count[Far]
			w.Wait(w.Submit(w.Bulk(Far, 5000)))
			w.Wait(w.Submit(w.Bulk(Near, 5000)))
			opened := w.Submit(&ledger.Batch{Requests: []ledger.Request{{Kind: entry.Open, To: entry.NewAccount(Far, 0), Amount: 9, Memo: "Late", Key: "late"}}})
			w.Wait(opened)
			w.Converge()

			w.destroy(Far)
			w.restore(Far, backup, ledger.Restore{Rank: 1})
			w.Watch()
			_, err := w.offer(Far, w.Bulk(Far, 1))
			w.Require(errors.Is(err, replica.ErrHalted), "a recovering outpost answered: %v", err)
			w.Settle(Near)
			for _, home := range []entry.Outpost{Far, Near} { // a recovery outlives leaders
				w.Sim.Run(3 * time.Second)
				leader, _, _ := w.Roles(home)
				leader.CutPower()
				leader.Start()
			}
			got := w.recovered(Far)
			w.Require(got.Backup == kept && got.Recovered == w.count[Far] && got.Issued == got.Recovered, "it reports %+v, and had issued %d", got, w.count[Far])
			w.Wait(w.Pay(opened.Answers[0].Account, w.RichAccount(Near), 9))
			w.payEverywhere()
			w.requireOneLedger()
			w.Finish()
		})
	}
}

func TestRestoreWithAGapThatNobodyCanFill(t *testing.T) {
	longtest.Slow(t)
	w := CalmWorld(t)
	backup, kept := w.backUp(Far), w.count[Far]
	frozen := entry.NewAccount(Far, 1)
	w.Wait(w.Submit(&ledger.Batch{Requests: []ledger.Request{{Kind: entry.Freeze, From: frozen, Key: "freeze"}}}))
	w.Converge()
	arrived := w.count[Far]
	w.opened = nil // a freeze opens no account for bulk to pay

	// Far's next entries are lost in the dark. The live lane brings later ones
	// and a promise, and far dies before its backlog lane fills the gap.
	sent := w.tapFar(Near)
	w.Blackout(Far, true)
	w.Wait(w.Submit(w.Bulk(Far, 50)))
	w.Sim.Run(40 * ms)
	w.Blackout(Far, false)
	payee := entry.NewAccount(Near, 1)
	beyond := w.Wait(w.Pay(w.RichAccount(Far), payee, 777))
	plan := ledger.NewPlan(w.missionTime(), 2*time.Minute, 0, 20*time.Minute)
	w.Leader(Far).Replica.ControlAsync(ledger.Control{Plan: &plan}, w.Must)
	w.Sim.Run(80 * ms)
	w.destroy(Far)
	old := sent()
	w.Sim.Run(time.Second)
	b, err := w.ledgerOf(w.Leader(Near)).Balance(payee)
	w.Must(err)
	w.Require(w.heldAt(Near, Far) == arrived && b.PendingIn != entry.Total{}, "the test made no gap")

	const leaked ledger.TokenID = 42
	w.restore(Far, backup, ledger.Restore{Rank: 1, Revoke: []ledger.TokenID{leaked}})
	got := w.recovered(Far)
	w.Require(got.Backup == kept && got.Recovered == arrived && got.Issued == beyond, "it reports %+v; %d arrived of %d", got, arrived, beyond)
	w.Require(w.Leader(Far).Own().Watermarks[Far] >= entry.Stamp(plan.Until), "it has forgotten its promise")
	w.Require(w.Leader(Far).Replica.Revoked(leaked), "a revoked token works again")

	receipt, err := w.offer(Far, &ledger.Batch{Requests: []ledger.Request{w.Payment(frozen, payee, 1)}})
	w.Require(err == nil && receipt.Answers[0].Reason == ledger.Frozen, "a freeze was lost: %+v, %v", receipt, err)
	receipt, err = w.offer(Far, w.Bulk(Far, 100))
	w.Require(err == nil && receipt.Answers[0].Number == arrived+1, "it carried on with %+v, %v", receipt.Answers[:min(1, len(receipt.Answers))], err)
	w.count[Far] = arrived + 100

	// The lost entries turn up after all, at replicas that have restarted and so can't tell a repeat.
	w.Sim.Run(time.Second)
	for _, m := range w.Outposts[Near] {
		m.Kill()
		m.Start()
	}
	w.Sim.Run(time.Second)
	for _, datagram := range old {
		w.inject(Near, 0, datagram)
	}
	w.requireOneLedger()
}

func TestRestoreWaitsForADarkPeer(t *testing.T) {
	longtest.Slow(t)
	w := CalmWorld(t)
	w.Watch()
	backup := w.backUp(Far)
	for _, id := range []network.LinkID{{From: Far, To: Near}, {From: Third, To: Near}} {
		w.links[id].Weather.Dark = true
	}
	last := w.Settle(Far)
	w.Await(5*time.Second, "the entry to reach one peer", func() bool { return w.heldAt(Third, Far) == last })
	w.destroy(Far)
	w.Blackout(Third, true)
	w.links[network.LinkID{From: Far, To: Near}].Weather.Dark = false
	w.restore(Far, backup, ledger.Restore{Rank: 1})
	w.Sim.Run(20 * time.Second)
	w.Require(w.Leader(Far).Alarmed(status.AlarmRecovering), "it went on without the only peer that has its last entry")

	// The entry has to come by way of near.
	w.links[network.LinkID{From: Third, To: Near}].Weather.Dark = false
	w.links[network.LinkID{From: Near, To: Third}].Weather.Dark = false
	got := w.recovered(Far)
	w.Require(got.Recovered == last, "it reports %+v, and had issued %d", got, last)
	w.payEverywhere()
	w.Finish()
}

func TestRestoreTwiceWithAClockThatWentBack(t *testing.T) {
	longtest.Slow(t)
	w := CalmWorld(t)
	w.Watch()
	backup, kept := w.backUp(Far), w.count[Far]
	for _, rank := range []uint64{1 << 40, 5} {
		w.payEverywhere()
		w.Converge()
		w.destroy(Far)
		w.restore(Far, backup, ledger.Restore{Rank: rank})
		got := w.recovered(Far)
		w.Require(w.ledgerOf(w.Leader(Far)).Summary().Rank >= 1<<40 && got.Backup == kept && got.Recovered == w.count[Far], "it reports %+v", got)
	}
	w.payEverywhere()
	w.Finish()
}

func TestRestoreTwoOutpostsAtOnce(t *testing.T) {
	w := CalmWorld(t)
	w.Watch()
	backups := map[entry.Outpost]*vfs.MemFS{Far: w.backUp(Far), Third: w.backUp(Third)}
	w.payEverywhere()
	w.Converge()
	w.destroy(Far)
	w.destroy(Third)
	w.restore(Far, backups[Far], ledger.Restore{Rank: 1})
	w.restore(Third, backups[Third], ledger.Restore{Rank: 1})
	w.recovered(Far)
	w.recovered(Third)
	w.payEverywhere()
	w.Finish()
}

// A backup may hold entries behind a gap, whose numbers are given out again later.
func TestRestoreFromABackupThatHoldsLostEntries(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	for name, second := range map[string]entry.Outpost{"of another outpost": Near, "of its own": Far} {
		t.Run(name, func(t *testing.T) {
			w := CalmWorld(t)
			backup, arrived := w.backUp(Far), w.count[Far]
			w.Blackout(Far, true)
			w.Wait(w.Submit(w.Bulk(Far, 50)))
			w.Sim.Run(40 * ms)
			w.Blackout(Far, false)
			payee := entry.NewAccount(Near, 1)
			w.Wait(w.Pay(w.RichAccount(Far), payee, 777))
			w.Sim.Run(80 * ms)
			w.destroy(Far)
			w.restore(Far, backup, ledger.Restore{Rank: 1})
			w.Await(time.Minute, "the entry behind the gap", func() bool {
				b, err := w.inspect(w.Leader(second)).Balance(payee)
				return err == nil && b.PendingIn != entry.Total{}
			})
			backup = w.backUp(second)
			w.Require(w.recovered(Far).Recovered == arrived, "the test made no gap")

			_, err := w.offer(Far, w.Bulk(Far, 100))
			w.Must(err)
			w.Sim.Run(200 * ms) // they are on their way, and arrive along with the first announcement of the closing
			w.destroy(second)
			w.restore(second, backup, ledger.Restore{Rank: 2})
			w.recovered(second)
			w.count[Far] = w.heldAt(Far, Far)
			w.requireOneLedger()
		})
	}
}

// spendALostCredit has near pay an account of far, which spends all that it has. Both are then lost and
// restored, and third has the spending, whose number it gives, but not the credit.
func (w *World) spendALostCredit(payee entry.Account, beforeRestores func()) entry.Number {
	backups := map[entry.Outpost]*vfs.MemFS{Near: w.backUp(Near), Far: w.backUp(Far)}
	toThird := func(from entry.Outpost) *emulator.Weather {
		return &w.links[network.LinkID{From: from, To: Third}].Weather
	}
	toThird(Near).Dark, toThird(Far).Dark = true, true
	credits := w.heldAt(Third, Near)
	w.Wait(w.Pay(w.RichAccount(Near), payee, poor))
	w.Await(10*time.Second, "the credit to be final", func() bool { return w.Leader(Far).Own().FinalPosition == w.total() })

	// Far's next entry reaches third, and all that would bring the credit is lost.
	sent := w.tapFar(Third)
	debit := w.Wait(w.Pay(payee, w.RichAccount(Third), 2*poor))
	w.Sim.Run(100 * ms)
	w.destroy(Near)
	w.destroy(Far)
	for _, datagram := range sent() {
		w.inject(Third, 0, datagram)
	}
	w.Sim.Run(time.Second)
	w.Require(w.heldAt(Third, Far) == debit && w.heldAt(Third, Near) == credits, "the test did not part the payment from its credit")

	beforeRestores()
	w.restore(Near, backups[Near], ledger.Restore{Rank: 1})
	w.restore(Far, backups[Far], ledger.Restore{Rank: 1})
	toThird(Near).Dark, toThird(Far).Dark = false, false
	w.count[Near], w.count[Far] = w.recovered(Near).Recovered, w.recovered(Far).Recovered
	w.Require(w.count[Near] == credits && w.count[Far] == debit, "near kept %d entries and far %d", w.count[Near], w.count[Far])
	return debit
}

// Only its payer's and its payee's outposts need hold a credit for it to be spent.
func TestTwoRestoresCoverAPaymentWhoseCreditIsLost(t *testing.T) {
	longtest.Slow(t)
	w, payee := CalmWorld(t), entry.NewAccount(Far, 1)
	w.spendALostCredit(payee, func() {})
	w.requireCovered(poor)
	for _, m := range w.Machines() {
		b, err := w.ledgerOf(m).Balance(payee)
		w.Require(err == nil && b.Final == 0, "%v shows %+v, %v", m, b, err)
	}

	w.requestUnchecked(Near, ledger.Request{Kind: entry.Withdrawal, From: w.RichAccount(Near), Amount: 1, Memo: "Any other"})
	w.requestUnchecked(Near, ledger.Request{Kind: entry.Withdrawal, From: w.RichAccount(Near), Amount: 1, Memo: entry.SettlementMemo})
	w.Sim.Run(time.Second)
	w.requireCovered(poor - 1)
	w.requestUnchecked(Near, ledger.Request{Kind: entry.Withdrawal, From: w.RichAccount(Near), Amount: poor - 1, Memo: entry.SettlementMemo})
	w.Sim.Run(time.Second)
	w.requireCovered(0)
}
