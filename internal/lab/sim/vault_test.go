package sim

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/shipping"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/status"
)

// vaultWorld is a calm world whose outposts have vaults.
func vaultWorld(t *testing.T) *World {
	t.Parallel()
	w := NewWorld(t, loop.NewSim(1), SmallNetwork(3, 3, func() time.Duration { return lightTime }))
	w.AddVaults()
	w.Heal()
	w.payEverywhere()
	w.AwaitVault(Far)
	return w
}

// farShipping is the vault's part of the ledger at the leader of Far.
func (w *World) farShipping() (state shipping.State) {
	leader, _, _ := w.Roles(Far)
	shipping.Part.Read(w.inspect(leader), func(s *shipping.State) { state = *s })
	return state
}

// inVault is how far a restore from Far's vault would get.
func (w *World) inVault() uint64 {
	laid, err := w.OpenVault(Far).Verify(context.Background(), w.farShipping().Lineage.ID)
	w.Must(err)
	return laid.Commit
}

func (m *Machine) vaultAlarm() string {
	for _, a := range m.Own().Alarms {
		if a.Kind == status.AlarmVault {
			return a.Detail
		}
	}
	return ""
}

func (w *World) awaitVaultAlarm(saying string) {
	w.t.Helper()
	w.Await(10*time.Second, fmt.Sprintf("an alarm that says %q", saying), func() bool {
		return w.Leader(Far) != nil && strings.Contains(w.Leader(Far).vaultAlarm(), saying)
	})
}

// grow has Far settle enough for some snapshots.
func (w *World) grow(batches int) {
	for range batches {
		w.Wait(w.Submit(w.Bulk(Far, 1000)))
		w.Sim.Run(100 * ms)
	}
}

func (w *World) failOver() {
	leader, _, _ := w.Roles(Far)
	leader.Kill()
	w.Await(10*time.Second, "another leader", func() bool { return w.Leader(Far) != nil })
	w.Sim.Run(300 * ms)
	leader.Start()
}

func TestTheVaultHasEveryCommandWithinASecondThroughFailoversAndRebuilds(t *testing.T) {
	longtest.Slow(t)
	w := vaultWorld(t)
	stop := w.Load(100)
	for round := range 12 {
		leader, second, _ := w.Roles(Far)
		committed, since := leader.Replica.Standing().Commit, w.Sim.Now()
		switch round % 4 {
		case 1:
			leader.Kill()
		case 3:
			second.Kill()
			second.Wipe()
			second.Start()
		}
		w.Sim.Run(since + 950*ms - w.Sim.Now())
		has := w.inVault()
		w.Require(has >= committed, "in round %d the vault has %d of the %d that were committed a second ago", round, has, committed)
		w.Revive(Far)
		w.Await(10*time.Second, "every replica to vote", func() bool { return leader.votes() && second.votes() })
		for _, m := range w.Outposts[Far] {
			lag := m.Own().VaultLag
			w.Require(lag != nil && *lag < time.Second || m == leader || m == second, "%v shows the lag %v", m, lag)
		}
	}
	w.finishLoad(stop)
}

func TestAVaultThatCantBeUsedCostsOnlyAnAlarm(t *testing.T) {
	longtest.Only(t)
	for saying, spoil := range map[string]func(*Machine){
		"no space left":   func(m *Machine) { m.VaultFault = VaultFull },
		"timeout":         func(m *Machine) { m.VaultFault = VaultUnreachable },
		"is not mounted":  func(m *Machine) { m.VaultFault = VaultUnmounted },
		"the wrong vault": func(m *Machine) { m.VaultFault = VaultSwapped },
		"lacks the last":  func(m *Machine) { m.process.Hold(m.loopName("vault-log")) },
	} {
		t.Run(saying, func(t *testing.T) {
			w := vaultWorld(t)
			for _, m := range w.Outposts[Far] {
				spoil(m)
			}
			w.awaitVaultAlarm(saying)
			began := w.Sim.Now()
			w.Settle(Far)
			w.Require(w.Sim.Now()-began < 100*ms, "a payment took %v", w.Sim.Now()-began)

			stored := w.storedInVault()
			w.Require(!stored, "the vault is said to have what it lacks")
			for _, name := range w.Vaults[Third].Objects("log") {
				w.Require(strings.HasPrefix(name, w.Net.Name(Third)), "another outpost's vault was given %s", name)
			}
			w.Heal()
			w.AwaitVault(Far)
			began = w.Sim.Now()
			w.Require(w.storedInVault() && w.Sim.Now()-began < 50*ms, "a freeze waits %v for a vault that is well", w.Sim.Now()-began)
			w.Finish()
		})
	}
}

// storedInVault is what a freeze would be told now. The answer must come within about two seconds.
func (w *World) storedInVault() (stored bool) {
	answered := false
	w.Leader(Far).Receive(0, func(r *replica.Replica) { r.AwaitVaultAsync(func(s bool) { stored, answered = s, true }) })
	w.Await(2100*ms, "an answer about the vault", func() bool { return answered })
	return stored
}

func TestAFollowerThatCantReachTheVaultIsNamed(t *testing.T) {
	w := vaultWorld(t)
	_, second, _ := w.Roles(Far)
	second.VaultFault = VaultUnmounted
	w.awaitVaultAlarm(fmt.Sprintf("replica %d can't use the vault", second.Slot+1))
}

func TestALeaderThatAloneCantReachTheVaultGivesWay(t *testing.T) {
	longtest.Slow(t)
	w := vaultWorld(t)
	leader, second, last := w.Roles(Far)
	leader.VaultFault, second.VaultFault = VaultUnmounted, VaultUnreachable
	w.Await(time.Minute, "the replica that reaches the vault to lead", func() bool { return w.Leader(Far) == last })
	w.Settle(Far)
	w.Require(w.storedInVault(), "it doesn't ship")

	last.VaultFault = VaultUnmounted
	term := last.Replica.Standing().Term
	w.Sim.Run(12 * time.Second)
	w.Require(last.Replica.Standing().Term == term, "leadership moves although no replica reaches the vault")
}

func TestARollingRestartDoesNotWaitForAVaultThatHangs(t *testing.T) {
	w := vaultWorld(t)
	for _, m := range w.Outposts[Far] {
		m.Receive(0, func(r *replica.Replica) { r.Group().HandOver(func() {}) })
		w.Sim.Run(100 * ms)
		began := w.Sim.Now()
		w.Settle(Far)
		w.Require(w.Sim.Now()-began < 300*ms, "a payment took %v", w.Sim.Now()-began)
		m.Kill()
		m.Start()
		m.process.Hold(m.loopName("vault-log"))
		w.Sim.Run(600 * ms)
	}
}

func TestTheLogThatIsKeptForTheVaultIsBounded(t *testing.T) {
	longtest.Slow(t)
	w := vaultWorld(t)
	w.SpoilVault(Far, VaultUnreachable)
	w.grow(40)
	for _, m := range w.Outposts[Far] {
		kept := m.Replica.Standing()
		w.Require(kept.Extent.Base > w.farShipping().Confirmed && kept.LogBytes < 400<<10, "%v keeps %d bytes of log, from %d", m, kept.LogBytes, kept.Extent.Base)
	}
	w.SpoilVault(Far, VaultWell)
	w.AwaitVault(Far)
	w.Require(w.farShipping().From > 0, "it did not resume from a snapshot")
}

func TestAShortOutageOfTheVaultLeavesNoGap(t *testing.T) {
	t.Parallel()
	w := NewWorld(t, loop.NewSim(1), SmallNetwork(3, 3, func() time.Duration { return lightTime }))
	w.Options.Group.RetainBytes = 4 << 20
	w.AddVaults()
	w.Heal()
	w.AwaitVault(Far)
	w.SpoilVault(Far, VaultUnreachable)
	w.grow(15)
	w.failOver()
	w.SpoilVault(Far, VaultWell)
	w.AwaitVault(Far)
	w.Require(w.farShipping().From == 0, "the log that the vault lacked was not kept")
}

func TestAVaultCanBeAddedToANetworkThatHasRunWithoutOne(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	w := NewWorld(t, loop.NewSim(1), SmallNetwork(3, 3, func() time.Duration { return lightTime }))
	w.Net.Format = 0
	w.Heal()
	w.grow(15)
	w.AddVaults()
	for _, m := range w.Machines() { // one at a time
		m.Kill()
		m.Start()
		w.Await(10*time.Second, "it to vote", m.votes)
	}
	w.Finish()
}

func TestTheVaultIsPruned(t *testing.T) {
	longtest.Only(t)
	w := vaultWorld(t)
	w.grow(80)
	w.Sim.Run(3 * time.Second)
	v, state := w.Vaults[Far], w.farShipping()
	var held int64
	for _, name := range v.Objects("files") {
		data, _ := v.Get(name)
		held += int64(len(data))
	}
	w.Require(state.Upload.Number > 5 && len(v.Objects("snapshots")) <= 3, "after %d uploads it has %q", state.Upload.Number, v.Objects("snapshots"))
	w.Require(held <= 2*state.Snapshots[0].Bytes, "it has %d bytes of files for a snapshot of %d", held, state.Snapshots[0].Bytes)
	w.Require(len(v.Objects("log")) < 40, "it has %d objects of log", len(v.Objects("log")))
	w.Finish()
}

// once calls do at the machine's next operation of a kind on a path of its vault. It gives whether that has happened.
func (m *Machine) once(kind errorfs.OpKind, part string, do func()) (happened *bool) {
	happened = new(bool)
	m.onVault = func(op errorfs.Op) error {
		if op.Kind == kind && strings.Contains(op.Path, part) {
			m.onVault, *happened = nil, true
			do()
		}
		return nil
	}
	return happened
}

// The pruner works out what is needless while an upload is half done, and deletes it only after its successor has adopted that upload.
func TestADeposedPrunerDeletesNothingThatIsNeeded(t *testing.T) {
	longtest.Slow(t)
	w := vaultWorld(t)
	w.grow(10)
	uploader, pruner, _ := w.Roles(Far)
	halfDone := uploader.once(errorfs.OpOpenDir, "/files", func() { uploader.process.Hold(uploader.loopName("vault-files")) })
	for !*halfDone {
		w.grow(1)
	}
	upload := w.farShipping().Upload
	w.Require(upload.Slot == uploader.Slot, "another replica uploads")
	asleep := pruner.once(errorfs.OpList, "/tails", func() { pruner.Pause(true) }) // the last listing before it deletes
	uploader.Replica.Group().YieldTo(pruner.Slot)
	w.Await(5*time.Second, "the pruner to fall asleep", func() bool { return *asleep })

	pruner.Isolate(true)
	uploader.process.Release()
	w.Await(10*time.Second, "the upload to be adopted", func() bool { return w.farShipping().Snapshots[0].Upload >= upload.Number })
	pruner.Pause(false)
	w.Sim.Run(300 * ms)
	state := w.farShipping()
	laid, err := w.OpenVault(Far).Verify(context.Background(), state.Lineage.ID)
	w.Require(err == nil && len(laid.Damage) == 0, "the vault gives %+v, %v", laid, err)
	w.Require(state.Upload.Number == upload.Number+1, "the snapshot had to be sent again")
	w.Finish()
}

func TestDamageToTheVaultIsFoundAndMended(t *testing.T) {
	longtest.Only(t)
	for _, kind := range []string{"log", "files", "snapshots", "lineages"} {
		t.Run(kind, func(t *testing.T) {
			w := vaultWorld(t)
			w.grow(12)
			w.AwaitVault(Far)
			for _, name := range w.Vaults[Far].Objects(kind) {
				w.Vaults[Far].Damage(name, w.rand)
			}
			if kind == "files" || kind == "snapshots" {
				w.awaitVaultAlarm("damaged")
			}
			w.AwaitVault(Far)
			w.Await(5*time.Second, "the lineage's record", func() bool { return len(w.Vaults[Far].Objects("lineages")) > 0 })
			w.Finish()
		})
	}
}

// An older head is no sign of old disks. Nor is an object whose upload seemed to fail.
func TestAVaultThatHasLessOrMoreThanWasConfirmedHaltsNothing(t *testing.T) {
	longtest.Only(t)
	for name, upset := range map[string]func(*World){
		"an empty vault": func(w *World) { w.NewVault(Far) },
		"an old copy of the vault": func(w *World) {
			old := vfs.NewMem()
			_, err := vfs.Clone(w.Vaults[Far].disk, old, vaultDir, vaultDir)
			w.Must(err)
			w.grow(12)
			w.NewVault(Far)
			_, err = vfs.Clone(old, w.Vaults[Far].disk, vaultDir, vaultDir)
			w.Must(err)
		},
		"uploads that land unconfirmed": func(w *World) { w.SpoilVault(Far, VaultForgetful) },
		"listings that lag":             func(w *World) { w.SpoilVault(Far, VaultLagging) },
	} {
		t.Run(name, func(t *testing.T) {
			w := vaultWorld(t)
			w.Watch()
			upset(w)
			for range 3 {
				w.grow(4)
				w.failOver()
			}
			w.Finish()
		})
	}
}

// fileGrowth adds up what one replica's snapshots have listed that the one before did not.
type fileGrowth struct {
	at    uint64
	sizes map[string]int64
	bytes int64
}

func (g *fileGrowth) look(m *Machine) {
	held, err := raftgroup.HoldSnapshot(m.disk, dataDir)
	if err != nil {
		return
	}
	if held.Point.Index != g.at {
		g.at, g.bytes = held.Point.Index, g.bytes+held.Description.Size
		for _, f := range held.Files {
			g.bytes, g.sizes[f.Name] = g.bytes+f.Size-g.sizes[f.Name], f.Size
		}
	}
	m.w.Must(held.Close())
}

// Each replica has key tables of its own, which would be sent again if the uploader changed with the leader.
func TestFailoversSendNothingTwice(t *testing.T) {
	longtest.Only(t)
	w := vaultWorld(t)
	w.grow(40)
	w.AwaitVault(Far)
	v, m := w.Vaults[Far], w.Outposts[Far][0]
	clear(v.Sent)
	growth := &fileGrowth{sizes: map[string]int64{}}
	growth.look(m)
	growth.bytes = 0
	var log int64
	logged := m.Replica.Standing().Commit
	for range 12 {
		for range 5 {
			w.grow(1)
			growth.look(m)
			w.Must(raftgroup.Scan(m.copyDisk(), dataDir, func(string, *raftgroup.Snapshot) error { return nil }, func(index uint64, data []byte) error {
				if index > logged { // what a snapshot has covered by now goes uncounted, which only makes the test stricter
					logged, log = index, log+int64(len(data))
				}
				return nil
			}))
		}
		w.failOver()
	}
	w.AwaitVault(Far)
	var sent int64
	for _, bytes := range v.Sent {
		sent += bytes
	}
	t.Logf("sent %v for %d bytes of log and %d of new files", v.Sent, log, growth.bytes)
	w.Require(sent <= 2*(log+growth.bytes) && v.Sent["files"] <= growth.bytes*5/4, "sent %v for %d bytes of log and %d of new files", v.Sent, log, growth.bytes)
}

// laidOut gives a disk with what an outpost's vault has of a lineage, as a backup.
func (w *World) laidOut(home entry.Outpost, lineage uint64) *vfs.MemFS {
	fs := vfs.NewCrashableMem()
	_, err := w.OpenVault(home).Lay(context.Background(), lineage, fs, backupDir)
	w.Must(err)
	w.Must(disk.SyncDir(fs, "/"))
	return fs
}

func TestARestoredOutpostShipsOnAndSendsNoFileAgain(t *testing.T) {
	longtest.Only(t)
	w := vaultWorld(t)
	w.grow(40)
	w.AwaitVault(Far)
	before := w.farShipping()
	w.destroy(Far)
	clear(w.Vaults[Far].Sent)
	w.restore(Far, w.laidOut(Far, before.Lineage.ID), ledger.Restore{})
	w.recovered(Far)
	w.Settle(Far)
	w.AwaitVault(Far)
	after, sent := w.farShipping().Lineage, w.Vaults[Far].Sent["files"]
	w.Require(after.Parent != nil && after.Parent.Lineage == before.Lineage.ID && after.Parent.Index >= before.Confirmed, "its parent is %+v", after.Parent)
	w.Require(sent < before.Snapshots[0].Bytes/2, "it sent %d bytes of files, and a snapshot has %d", sent, before.Snapshots[0].Bytes)
	w.grow(30)
	w.AwaitVault(Far)
	_, err := w.EntriesInVault(Far, before.Lineage.ID)
	w.Require(err == nil, "the parent can no longer be read: %v", err)
}
