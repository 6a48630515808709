package sim

import (
	"testing"

	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/ledger"
)

// journal/bugs/K7.md shows that no restore can keep it.
func TestKnownIssueAPaymentThatNoCopyHasIsLostWithTheDisks(t *testing.T) {
	longtest.Slow(t)
	w := vaultedWorld(t)
	w.Blackout(Far, true)
	w.SpoilVault(Far, VaultUnreachable)
	b := w.fromFar(31)
	w.payUnchecked(Far, b)
	w.destroy(Far)
	w.restoreFromVault(Far)
	w.Blackout(Far, false)
	w.awaitServing(Far)
	knowntest.ExpectFailure(t, w.payUnchecked(Far, b).Replayed, "the payment is lost")
}

// The restore is made elsewhere, with no way to the vault. journal/bugs/K10.md shows that nothing tells this from a destroyed outpost.
func TestKnownIssueARestoreOfAnOutpostThatIsOnlyDarkLosesItsPayments(t *testing.T) {
	longtest.Slow(t)
	w := vaultedWorld(t)
	backup := w.backUp(Far)
	w.Blackout(Far, true)
	b := w.fromFar(31)
	w.payUnchecked(Far, b)
	w.AwaitVault(Far)
	w.destroy(Far) // the simulator has one site for each outpost, and the others can't tell that the old one is gone
	w.NewVault(Far)
	w.beginRestore(Far, backup, ledger.Restore{})
	w.Blackout(Far, false)
	w.awaitServing(Far)
	knowntest.ExpectFailure(t, w.payUnchecked(Far, b).Replayed, "the payment is lost, though the old site's vault has it")
}
