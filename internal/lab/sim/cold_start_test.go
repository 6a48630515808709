package sim

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/loop"
)

func TestOldDisksServeNothingUntilTheVaultHasAnswered(t *testing.T) {
	longtest.Slow(t)
	for name, spoil := range map[string]func(*World){
		"out of reach": func(w *World) { w.SpoilVault(Far, VaultUnreachable) },
		"not mounted":  func(w *World) { w.SpoilVault(Far, VaultUnmounted) },
		"another's":    func(w *World) { w.SpoilVault(Far, VaultSwapped) },
		"emptied":      func(w *World) { w.NewVault(Far) },
		"slow": func(w *World) {
			for _, m := range w.Outposts[Far] {
				m.process.Hold(m.loopName("vault-log"))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := vaultWorld(t)
			w.Blackout(Far, true)
			putBack, whole := w.imageDisks(), w.Vaults[Far]
			w.Settle(Far)
			w.Sim.Run(time.Second)
			putBack()
			w.startFar()
			spoil(w)
			w.requireFarSilent(8 * time.Second)
			w.awaitVaultAlarm("this outpost serves nothing until its vault answers")

			w.Vaults[Far] = whole
			for _, m := range w.Outposts[Far] {
				m.VaultFault = VaultWell
				m.process.Release()
			}
			w.requireFarSilent(2 * time.Second)
			w.requireFarCaught()
		})
	}
}

func TestCurrentDisksServeOnceTheVaultAnswersOrIsGivenUp(t *testing.T) {
	longtest.Slow(t)
	w := vaultWorld(t)
	for _, end := range []func(){
		func() { w.SpoilVault(Far, VaultWell) },
		func() {
			_, second, _ := w.Roles(Far)
			w.Must(w.vouchWithoutVault(second))
		},
	} {
		for _, m := range w.Outposts[Far] {
			m.CutPower()
		}
		w.SpoilVault(Far, VaultUnmounted)
		w.startFar()
		w.requireFarSilent(4 * time.Second)
		end()
		w.Settle(Far)
	}
	w.Finish()
}

func TestRestartsBesideAReplicaThatStayedUpNeedNoVault(t *testing.T) {
	longtest.Slow(t)
	w := vaultWorld(t)
	w.SpoilVault(Far, VaultUnreachable)
	all := w.Outposts[Far]
	awaitAll := func() {
		w.startFar()
		w.Await(5*time.Second, "every replica to pass", func() bool {
			return !slices.ContainsFunc(all, func(m *Machine) bool { return m.Replica.CheckDisks() != nil })
		})
		w.Settle(Far)
	}
	for i, m := range all {
		m.CutPower()
		awaitAll()
		all[(i+1)%3].Kill()
		all[(i+2)%3].Kill()
		awaitAll()
	}
	w.Finish()
}

func TestAFirstStartNeedsNoVault(t *testing.T) {
	t.Parallel()
	w := NewWorld(t, loop.NewSim(1), SmallNetwork(3, 3, func() time.Duration { return lightTime }))
	w.AddVaults()
	w.Heal()
	w.SpoilVault(Far, VaultUnmounted)
	w.Settle(Far)
	w.Require(w.farShipping().Lineage == nil, "it has reached its vault, so this shows nothing")
	w.Finish()
}

func TestAReplicaThatWasCutOffDoesNotSpeakForTwoOldDisks(t *testing.T) {
	longtest.Slow(t)
	w := vaultWorld(t)
	w.Blackout(Far, true)
	cutOff, second, last := w.Roles(Far)
	old, older := second.copyDisk(), last.copyDisk()
	cutOff.Isolate(true)
	w.Sim.Run(2 * time.Second)
	w.Settle(Far)
	w.Sim.Run(time.Second)
	second.CutPower()
	last.CutPower()
	second.disk, last.disk = old, older
	w.SpoilVault(Far, VaultUnreachable)
	w.Sim.Run(time.Second)
	cutOff.Isolate(false)
	w.startFar()
	w.Sim.Run(5 * time.Second)
	_, err := w.offer(Far, w.Bulk(Far, 1))
	w.Require(err != nil, "the old disks took a payment")
	w.SpoilVault(Far, VaultWell)
	w.requireFarSilent(2 * time.Second)
	w.requireFarCaught()
}

func TestAVouchNeedsTheVaultsAnswerUnlessTheVaultIsGivenUp(t *testing.T) {
	w := vaultWorld(t)
	_, second, last := w.Roles(Far)
	for _, m := range w.Outposts[Far] {
		m.CutPower()
	}
	w.SpoilVault(Far, VaultUnmounted)
	second.Start()
	second.process.Hold(second.loopName("apply"))
	w.Require(w.vouchFor(second) != nil, "a vouch was taken before the ledger was open")
	second.process.Release()
	last.Start()
	w.Sim.Run(time.Second)
	err := w.vouchFor(second)
	w.Require(err != nil && strings.Contains(err.Error(), "--discard vault") && !second.votes(), "the vouch gets %v", err)
	w.Must(errors.Join(w.vouchWithoutVault(second), w.vouchWithoutVault(last)))
	w.Settle(Far)
	w.Finish()
}

// No disk, vault or link has a trace of the first payment. journal/bugs/known-n18-old-disks.md shows that no program can tell this from a power cut.
func TestLimitOldDisksServeIfTheVaultIsAsOld(t *testing.T) {
	w := vaultWorld(t)
	w.Blackout(Far, true)
	w.SpoilVault(Far, VaultUnreachable)
	w.Sim.Run(time.Second)
	putBack := w.imageDisks()
	w.Settle(Far)
	putBack()
	w.Revive(Far)
	w.Sim.Run(2 * time.Second)
	_, err := w.offer(Far, w.Bulk(Far, 1))
	knowntest.Limit(t, err == nil, "the old disks don't serve: %v", err)
}
