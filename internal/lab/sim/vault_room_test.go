package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/ledger"
)

// briefVaultWorld keeps a restore's ancestors for 20 minutes, and enough log that no gap calls for a snapshot.
func briefVaultWorld(t *testing.T) *World {
	longtest.Only(t)
	t.Parallel()
	w := NewWorld(t, loop.NewSim(1), SmallNetwork(3, 3, func() time.Duration { return lightTime }))
	w.AddVaults()
	w.Options.Vault.KeepAncestors, w.Options.Group.RetainBytes = 20*time.Minute, 4<<20
	w.Heal()
	return w
}

func TestOnlyLineagesThatARestoreHasAbsorbedArePruned(t *testing.T) {
	w := briefVaultWorld(t)
	w.opened = nil
	goOn := func() uint64 {
		w.awaitServing(Far)
		for range 25 {
			w.payUnchecked(Far, w.Bulk(Far, 1000))
			w.Sim.Run(150 * ms)
		}
		w.AwaitVault(Far)
		return w.farShipping().Lineage.ID
	}
	readable := func(lineage uint64) bool {
		_, err := w.EntriesInVault(Far, lineage)
		return err == nil
	}
	goOn()
	old := w.backUp(Far)
	passedOver := goOn()
	w.destroy(Far)
	w.restore(Far, old, ledger.Restore{})
	var absorbed []uint64
	for range 2 {
		absorbed = append(absorbed, goOn())
		w.destroy(Far)
		w.restoreFromVault(Far)
	}
	goOn()
	w.Require(readable(absorbed[0]) && readable(absorbed[1]), "they are pruned at once")
	w.pass(20 * time.Minute)
	goOn()
	for _, name := range slices.Concat(w.Vaults[Far].Objects("log"), w.Vaults[Far].Objects("snapshots")) {
		for _, lineage := range absorbed {
			w.Require(!strings.Contains(name, fmt.Sprintf("/%016x-", lineage)), "%s is left", name)
		}
	}
	w.Require(readable(passedOver), "a lineage with keys that no other has is pruned")

	b := w.fromFar(31)
	b.Requests[0].Memo = "unlike any entry that lost its key"
	w.Require(w.payUnchecked(Far, b).Outcome == ledger.Accepted, "it is refused")
	w.Sim.Run(time.Second)
	w.destroy(Far)
	w.restoreFromVault(Far)
	w.awaitServing(Far)
	w.Require(w.payUnchecked(Far, b).Replayed, "the pruned vault has lost a key")
	w.requireOneLedger()
}

func TestAQuietOutpostsManifestsDoNotOutweighItsLog(t *testing.T) {
	w := briefVaultWorld(t)
	w.grow(100)
	awaitUploads := func(n uint64) {
		for until := w.farShipping().Upload.Number + n; w.farShipping().Upload.Number < until; w.Sim.Run(time.Second) {
			w.Require(w.Sim.Now() < 20*time.Minute, "no snapshot is sent")
		}
	}
	awaitUploads(2)
	sent := w.Vaults[Far].Sent
	clear(sent)
	awaitUploads(1)
	t.Logf("sent %v by %v", sent, w.Sim.Now())
	w.Require(sent["snapshots"] <= sent["log"]*6/10, "sent %v", sent)
}

// payIntoTheVaultAlone pays while Far is dark. It gives a check that the vault still has the payment where `backup compare` looks.
func (w *World) payIntoTheVaultAlone() (requireKept func()) {
	paid := w.payUnchecked(Far, w.fromFar(77)).Number
	w.AwaitVault(Far)
	lineage := w.farShipping().Lineage.ID
	return func() {
		count, err := w.EntriesInVault(Far, lineage)
		w.Require(paid > 0 && count >= paid, "the vault has lost the payment: %v", err)
	}
}

// Old disks pay, with a new vault. Only when the links return does their restore find that it is one side of a fork.
func TestARestoreThatStillWaitsPrunesNoLineage(t *testing.T) {
	w := briefVaultWorld(t)
	putBack := w.imageDisks()
	w.Settle(Far)
	w.Converge()
	w.Blackout(Far, true)
	w.Sim.Run(2 * time.Second)
	putBack()
	w.NewVault(Far)
	w.startFar()
	w.awaitServing(Far)
	requireKept := w.payIntoTheVaultAlone()
	w.destroy(Far)
	w.restoreFromVault(Far)
	w.pass(40 * time.Minute)
	requireKept()
}

// The first restore can't see the vault. The second begins with all that the vault has, and must drop what the first went on without.
func TestALineageStaysIfARestoreHasDroppedItsEntries(t *testing.T) {
	w := briefVaultWorld(t)
	old := w.backUp(Far)
	w.Blackout(Far, true)
	requireKept := w.payIntoTheVaultAlone()
	w.destroy(Far)
	w.Blackout(Far, false)
	w.Outposts[Far][0].restore(old, ledger.Restore{})
	w.SpoilVault(Far, VaultUnreachable)
	w.startFar()
	w.awaitServing(Far)
	w.destroy(Far)
	w.SpoilVault(Far, VaultWell)
	w.restoreFromVault(Far)
	w.awaitServing(Far)
	w.pass(40 * time.Minute)
	requireKept()
}
