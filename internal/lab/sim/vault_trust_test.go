package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/status"
)

// A restore takes the newest snapshot, so one from the old disks would hide all that the true disks had shipped.
func TestOldDisksPutNoSnapshotInTheVaultBeforeTheirLeaderHasLooked(t *testing.T) {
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
	leader, v := w.Leader(Far), w.Vaults[Far]
	w.Require(leader.Replica.Standing().Extent.Snapshot > head, "the old disks have not overtaken the vault")
	before := slices.Concat(v.Objects("snapshots"), v.Objects("files"))
	leader.process.Hold(leader.loopName("vault-log"))
	w.SpoilVault(Far, VaultWell)
	w.Sim.Run(3 * time.Second)
	leader.process.Release()
	w.Sim.Run(1200 * ms)
	w.requireFarCaught()
	w.Require(slices.Equal(slices.Concat(v.Objects("snapshots"), v.Objects("files")), before), "the old disks added to the vault, which has %q", v.Objects("snapshots"))
}

func TestAVaultThatIsMadeAgainIsNotSaidToHaveAnythingBeforeItsFirstSnapshot(t *testing.T) {
	longtest.Only(t)
	for name, fault := range map[string]VaultFault{"after an outage": VaultUnmounted, "between two objects": VaultWell} {
		t.Run(name, func(t *testing.T) {
			w := vaultWorld(t)
			lineage := w.farShipping().Lineage.ID
			for round := range 8 { // the jobs take their turns in several orders
				w.SpoilVault(Far, fault)
				w.Sim.Run(time.Second + time.Duration(round)*130*ms)
				w.NewVault(Far)
				w.SpoilVault(Far, VaultWell)
				w.Settle(Far)
				for !w.storedInVault() {
					w.Require(w.Sim.Now() < 5*time.Minute, "the vault is never filled")
				}
				entries, err := w.EntriesInVault(Far, lineage)
				w.Require(err == nil, "a freeze is told that it is stored, and the vault gives %d entries: %v", entries, err)
				w.AwaitVault(Far)
			}
		})
	}
}

// Each uploader takes longer to list the vault than the leader waits for one that is idle.
func TestAnUploaderThatIsSlowToBeginKeepsItsJob(t *testing.T) {
	w := vaultWorld(t)
	for _, m := range w.Outposts[Far] {
		m.onVault = func(op errorfs.Op) error {
			if op.Kind == errorfs.OpList && strings.HasSuffix(strings.TrimSuffix(op.Path, "/"), "/files") {
				m.process.Hold(m.loopName("vault-files"))
				w.Sim.After(2500*ms, m.process.Release)
			}
			return nil
		}
	}
	v := w.Vaults[Far]
	for _, name := range v.Objects("snapshots") {
		v.Damage(name, w.rand)
	}
	w.AwaitVault(Far)
}

// Sending the log again doesn't help such a store, so only a person can.
func TestAStoreThatKeepsSpoilingTheLogKeepsTheAlarmOn(t *testing.T) {
	longtest.Slow(t)
	for name, spoil := range map[string]func(v *Vault, object string) error{
		"it garbles it": func(v *Vault, object string) error { return v.Put(object, []byte("not what was sent")) },
		"it loses it":   func(v *Vault, object string) error { return v.Delete(object) },
	} {
		t.Run(name, func(t *testing.T) {
			w := vaultWorld(t)
			v := w.Vaults[Far]
			v.onPut = func(object string) {
				if strings.Contains(object, "/log/") {
					w.Must(spoil(v, object))
				}
			}
			w.awaitVaultAlarm("damaged")
			for end := w.Sim.Now() + 6*time.Second; w.Sim.Now() < end; w.Sim.Run(20 * ms) {
				w.Require(w.Leader(Far).vaultAlarm() != "", "the alarm has cleared")
			}
			v.onPut = nil
			w.AwaitVault(Far)
		})
	}
}

// With no peer to tell it of the restores that its backup missed, it counts fewer than the vault does.
func TestARestoreThatCouldNotSeeTheVaultIsNotHaltedByEarlierRestores(t *testing.T) {
	t.Parallel()
	net := network.Scaled(1, 1)
	net.Links = nil
	w := NewWorld(t, loop.NewSim(1), net)
	w.AddVaults()
	w.Heal()
	restore := func(from *vfs.MemFS, fault VaultFault) {
		w.destroy(Near)
		w.Outposts[Near][0].restore(from, ledger.Restore{})
		w.SpoilVault(Near, fault)
		w.Outposts[Near][0].Start()
		w.Sim.Run(6 * time.Second)
		w.SpoilVault(Near, VaultWell)
		w.Sim.Run(2 * time.Second)
	}
	pay := func() error {
		_, err := w.offer(Near, &ledger.Batch{Requests: []ledger.Request{w.Payment(w.RichAccount(Near), w.PoorAccount(Near), 1)}})
		return err
	}
	old := w.backUp(Near)
	restore(old, VaultWell)
	restore(w.backUp(Near), VaultWell)
	restore(old, VaultUnreachable)
	w.Must(pay())
	w.AwaitVault(Near)
}

// The vault knows nothing of their lineage, so only the later restore's record gives them away.
func TestDisksOfARestoreThatNeverShippedAreCaught(t *testing.T) {
	longtest.Slow(t)
	w := vaultWorld(t)
	restore := func(fault VaultFault) {
		old := w.backUp(Far)
		w.destroy(Far)
		w.Outposts[Far][0].restore(old, ledger.Restore{})
		w.SpoilVault(Far, fault)
		w.startFar()
		w.Await(10*time.Second, "the recovery", func() bool { return w.Leader(Far) != nil && w.Leader(Far).Alarmed(status.AlarmRecovering) })
		w.recovered(Far)
		w.Settle(Far)
	}
	restore(VaultUnreachable)
	putBack := w.imageDisks()
	restore(VaultWell)
	w.AwaitVault(Far)
	w.Blackout(Far, true)
	putBack()
	w.startFar()
	w.requireFarSilent(2 * time.Second)
	w.requireFarCaught()
}

// A manifest lists every extent of the whole history, and each snapshot adds some. So it soon outweighs a snapshot's worth of log.
func TestALongHistoryIsNotListedAgainForEachSnapshot(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	w := NewWorld(t, loop.NewSim(1), SmallNetwork(3, 3, func() time.Duration { return lightTime }))
	w.Options.Group.RetainBytes = 4 << 20 // so that no gap calls for a snapshot
	w.AddVaults()
	w.Heal()
	w.grow(100)
	w.AwaitVault(Far)
	v, upload := w.Vaults[Far], w.farShipping().Upload
	clear(v.Sent)
	for range 1000 {
		w.Wait(w.Submit(w.Bulk(Far, 40)))
		w.Sim.Run(20 * ms)
	}
	now := w.farShipping().Upload
	t.Logf("sent %v in %d uploads", v.Sent, now.Number-upload.Number)
	w.Require(now.Number > upload.Number && now.Slot == upload.Slot, "the upload went from %+v to %+v", upload, now)
	w.Require(v.Sent["snapshots"] <= v.Sent["log"]/2, "sent %v", v.Sent)
	w.AwaitVault(Far)
}
