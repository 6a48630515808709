package sim

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/status"
)

// imageDisks copies Far's disks, and gives a function that puts the copies back under new machines.
func (w *World) imageDisks() (putBack func()) {
	var images []*vfs.MemFS
	for _, m := range w.Outposts[Far] {
		images = append(images, m.copyDisk())
	}
	return func() {
		for i, m := range w.Outposts[Far] {
			m.CutPower()
			m.disk = images[i]
			m.disk = m.copyDisk()
		}
	}
}

func (w *World) startFar() {
	for _, m := range w.Outposts[Far] {
		m.Start()
	}
}

// requireFarSilent lets time pass, in which Far must accept no payment, answer no read, send no datagram and change nothing in its vault.
func (w *World) requireFarSilent(d time.Duration) {
	w.t.Helper()
	objects := func() []string {
		v := w.Vaults[Far]
		return slices.Concat(v.Objects("log"), v.Objects("files"), v.Objects("snapshots"), v.Objects("lineages"))
	}
	before := objects()
	w.tap = func(id network.LinkID, _ []byte) { w.Require(id.From != Far, "it sent a datagram") }
	for end := w.Sim.Now() + d; w.Sim.Now() < end; w.Sim.Run(2 * ms) {
		for _, m := range w.Outposts[Far] {
			b := &ledger.Batch{Requests: []ledger.Request{w.Payment(w.RichAccount(Far), w.RichAccount(Near), 1)}}
			m.Receive(0, func(r *replica.Replica) {
				r.SubmitAsync(b, func(_ ledger.Receipt, err error) { w.Require(err != nil, "%v answered a payment", m) })
				r.ReadAsync(func(_ *ledger.Ledger, err error) { w.Require(err != nil, "%v answered a read", m) })
			})
		}
	}
	w.tap = nil
	w.Require(slices.Equal(objects(), before), "it changed its vault")
}

func (w *World) requireFarCaught() {
	w.t.Helper()
	for _, m := range w.Outposts[Far] {
		w.Require(m.process == nil || strings.Contains(m.vaultAlarm(), "from the past"), "the alarm at %v is %q", m, m.vaultAlarm())
	}
	_, err := w.offer(Far, w.Bulk(Far, 1))
	w.Require(errors.Is(err, replica.ErrHalted), "a payment gets %v", err)
}

func TestDisksThatArePutBackServeAndSendNothing(t *testing.T) {
	w := vaultWorld(t)
	w.Blackout(Far, true)
	putBack := w.imageDisks()
	paid := w.Settle(Far)
	w.Sim.Run(time.Second)
	lineage := w.farShipping().Lineage.ID
	putBack()
	w.startFar()
	w.requireFarSilent(2 * time.Second)
	w.requireFarCaught()

	// The halt outlasts a restart, though the vault is then out of reach.
	w.SpoilVault(Far, VaultUnreachable)
	for _, m := range w.Outposts[Far] {
		m.Kill()
	}
	w.startFar()
	w.requireFarSilent(2 * time.Second)

	w.destroy(Far)
	w.Blackout(Far, false)
	w.restore(Far, w.laidOut(Far, lineage), ledger.Restore{})
	w.Require(w.recovered(Far).Recovered >= paid, "the restore lost the payment")
	w.Require(w.Settle(Far) > paid, "an id was given out again")
	w.AwaitVault(Far)
}

// The old disks' log is by then longer than the vault's, and has marks of its own.
func TestOldDisksThatOvertakeTheVaultWhileItIsDownAreCaught(t *testing.T) {
	longtest.Slow(t)
	w := vaultWorld(t)
	w.Blackout(Far, true)
	putBack := w.imageDisks()
	w.Settle(Far)
	w.Sim.Run(time.Second)
	head := w.inVault()
	putBack()
	w.startFarWithoutVault()
	for range 30 {
		w.Sim.Run(200 * ms)
		_, _ = w.offer(Far, w.Bulk(Far, 1000))
	}
	w.Require(w.Leader(Far).Replica.Standing().Extent.Snapshot > head, "the old disks have not overtaken the vault")
	before := w.Vaults[Far].Objects("log")
	w.SpoilVault(Far, VaultWell)
	w.Sim.Run(1200 * ms)
	w.requireFarCaught()
	w.requireFarSilent(2 * time.Second)
	w.Require(slices.Equal(w.Vaults[Far].Objects("log"), before), "the evidence was changed")
}

func TestDisksFromBeforeARestoreAreCaught(t *testing.T) {
	w := vaultWorld(t)
	lineage := w.farShipping().Lineage.ID
	for _, m := range w.Outposts[Far] {
		m.Kill()
	}
	putBack := w.imageDisks() // they have all that the vault has of their lineage
	w.destroy(Far)
	w.restore(Far, w.laidOut(Far, lineage), ledger.Restore{})
	w.recovered(Far)
	w.AwaitVault(Far)
	w.Blackout(Far, true)
	putBack()
	w.startFar()
	w.requireFarSilent(2 * time.Second)
	w.requireFarCaught()
}

// A restore that an operator made without the vault has discarded what only the vault had.
func TestAHeadThatARestoreDiscardedHaltsNothing(t *testing.T) {
	longtest.Slow(t)
	for name, fault := range map[string]VaultFault{"in reach": VaultWell, "out of reach": VaultUnreachable} {
		t.Run(name, func(t *testing.T) {
			w := vaultWorld(t)
			old := w.backUp(Far)
			for range 2 { // the second restore's backup knows nothing of the first
				w.Settle(Far)
				w.AwaitVault(Far)
				w.destroy(Far)
				w.Outposts[Far][0].restore(old, ledger.Restore{})
				w.SpoilVault(Far, fault)
				w.startFar()
				w.Await(10*time.Second, "the recovery", func() bool { return w.Leader(Far) != nil && w.Leader(Far).Alarmed(status.AlarmRecovering) })
				w.recovered(Far)
				w.SpoilVault(Far, VaultWell)
			}
			w.Settle(Far)
			w.AwaitVault(Far)
		})
	}
}

func TestALoneOutpostThatIsRestoredFromAnOldBackupIsNotTakenForOldDisks(t *testing.T) {
	t.Parallel()
	net := network.Scaled(1, 1)
	net.Links = nil
	w := NewWorld(t, loop.NewSim(1), net)
	w.AddVaults()
	w.Heal()
	old := w.backUp(Near)
	for range 3 {
		w.Sim.Run(2 * time.Second)
		_, err := w.offer(Near, &ledger.Batch{Requests: []ledger.Request{w.Payment(w.RichAccount(Near), w.PoorAccount(Near), 1)}})
		w.Must(err)
		w.destroy(Near)
		w.beginRestore(Near, old, ledger.Restore{})
	}
	w.AwaitVault(Near)
}

func TestAReplicaThatMerelyLagsIsNoOldDisk(t *testing.T) {
	longtest.Slow(t)
	w := vaultWorld(t)
	w.Watch()
	leader, second, _ := w.Roles(Far)
	second.Kill()
	w.grow(10)
	second.Isolate(true)
	second.Start()
	w.Sim.Run(5 * time.Second) // it has read the vault's head, and can't catch up
	second.Isolate(false)
	w.ledgerOf(second)

	leader.Isolate(true) // it is deposed, and finds its successor's objects
	w.grow(20)
	w.Finish()
}

func (w *World) vouchFor(m *Machine) error { return w.vouch(m, false) }

func (w *World) vouchWithoutVault(m *Machine) error { return w.vouch(m, true) }

// startFarWithoutVault starts Far with its vault out of reach, on an operator's word.
func (w *World) startFarWithoutVault() {
	w.SpoilVault(Far, VaultUnreachable)
	w.startFar()
	w.Sim.Run(time.Second)
	w.Must(w.vouchWithoutVault(w.Outposts[Far][0]))
}

func TestAVouchForAnOldDiskIsRefused(t *testing.T) {
	w := vaultWorld(t)
	leader, second, last := w.Roles(Far)
	image := second.copyDisk()
	last.Kill()
	w.Settle(Far)
	w.Sim.Run(time.Second)
	for _, m := range w.Outposts[Far] {
		m.CutPower()
	}
	current := second.disk
	second.disk = image
	second.Start()
	last.Start()
	w.Sim.Run(time.Second)
	for _, m := range []*Machine{second, last} {
		for _, err := range []error{w.vouchFor(m), w.vouchWithoutVault(m)} {
			w.Require(err != nil && strings.Contains(err.Error(), "from the past"), "a vouch for %v gets %v", m, err)
		}
	}

	// With the disk that has it all in reach, a vouch for the one that lags is right.
	second.CutPower()
	second.disk = current
	second.Start()
	w.Sim.Run(time.Second)
	w.Must(errors.Join(w.vouchFor(last), w.vouchFor(second)))
	w.Settle(Far)
	leader.Start()
	w.Finish()
}

// A vouch goes on without a peer, which therefore never hears of the move. Only the vault knows better if that peer returns beside the old machine.
func TestTheOldMachineOfAMoveAndAPeerThatMissedItsVouchServeNothing(t *testing.T) {
	w := vaultWorld(t)
	moved, holder, absent := w.Roles(Far)
	absent.Kill()
	moved.Kill()
	oldDisk, oldWitness := moved.copyDisk(), moved.witness
	moved.reboot()
	moved.Start()
	w.Sim.Run(time.Second)
	w.Must(w.vouchFor(moved))
	w.Settle(Far)
	w.Sim.Run(time.Second)

	holder.Kill()
	moved.Kill()
	moved.disk, moved.witness = oldDisk, oldWitness
	moved.Start()
	absent.Start()
	w.requireFarSilent(3 * time.Second)
	w.Require(w.Leader(Far) != nil && w.Leader(Far).Replica.Standing().Role == raftgroup.RoleLeader, "Raft alone has stopped them, so this shows nothing")
	w.requireFarCaught()
}

// Two machines that had been given up come back after the restore has read the vault, and serve for a while.
func TestARestoreHaltsIfItsVaultHasGainedCommandsSince(t *testing.T) {
	longtest.Slow(t)
	w := vaultedWorld(t)
	w.Blackout(Far, true)
	all := w.Outposts[Far]
	for _, m := range all {
		m.Kill()
	}
	all[0].Wipe()
	_, err := all[0].restoreFrom(seen{vault: true}, ledger.Restore{})
	w.Must(err)
	all[1].Start()
	all[2].Start()
	w.Sim.Run(time.Second)
	b := w.fromFar(31)
	first := w.payUnchecked(Far, b)
	w.Sim.Run(time.Second)
	for _, m := range all[1:] {
		m.Kill()
		m.Wipe()
	}
	whole := w.Vaults[Far]
	w.SpoilVault(Far, VaultUnmounted)
	w.startFar()
	w.requireFarSilent(3 * time.Second)
	w.NewVault(Far)
	w.SpoilVault(Far, VaultWell)
	w.requireFarSilent(3 * time.Second)
	w.Vaults[Far] = whole
	w.requireFarSilent(3 * time.Second)
	w.requireFarCaught()

	w.destroy(Far)
	w.restoreFromVault(Far)
	w.Blackout(Far, false)
	w.awaitServing(Far)
	again := w.payUnchecked(Far, b)
	w.Require(again.Replayed && again.ID(Far) == first.ID(Far), "it was answered with %+v, and then with %+v", first, again)
}
