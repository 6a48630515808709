package sim

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/request"
)

// journal/bugs/K7.md shows that no restore can keep it.
func TestLimitAPaymentThatNoCopyHasIsLostWithTheDisks(t *testing.T) {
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
	knowntest.Limit(t, !w.payUnchecked(Far, b).Replayed, "the payment was kept")
}

// The restore is made elsewhere, with no way to the vault. journal/bugs/K10.md shows that nothing tells this from a destroyed outpost.
func TestLimitARestoreOfAnOutpostThatIsOnlyDarkLosesItsPayments(t *testing.T) {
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
	knowntest.Limit(t, !w.payUnchecked(Far, b).Replayed, "the payment was kept without the old site's vault")
}

// The deposed leader holds a payment whose retry the other two refuse. journal/bugs/remade-despite-refused-retry.md shows that nothing tells it from one that was acknowledged.
func TestLimitALastDiskPaysARequestWhoseRetryWasRefused(t *testing.T) {
	longtest.Slow(t)
	w := CalmWorld(t)
	w.opened = nil
	w.Blackout(Far, true)
	payAll := func() *ledger.Batch {
		return &ledger.Batch{Requests: []ledger.Request{w.Payment(entry.NewAccount(Far, 1), w.RichAccount(Near), poor)}}
	}
	rent := payAll()
	deposed := w.depose(rent)
	w.Require(w.payUnchecked(Far, payAll()).Outcome == ledger.Accepted, "the account was not emptied")
	retry := w.payUnchecked(Far, rent)
	w.Require(retry.Outcome == ledger.Refused, "the retry got %+v", retry)
	w.rebuildFar(w.salvageLastDisk(deposed))
	left := w.balanceOf(rent.Requests[0].From)
	again := w.payUnchecked(Far, rent)
	knowntest.Limit(t, again.Outcome == ledger.Accepted && again.Replayed, "the request gets %+v, and the restore left %+v", again, left)
}

// Far does each thing in the dark, after its last backup. journal/bugs/restore-forgets-orders.md shows that no restore can know of it.
func TestLimitARestoreForgetsTheOrdersAndRefusalsThatNoCopyHas(t *testing.T) {
	longtest.Slow(t)
	w := CalmWorld(t)
	w.opened = nil
	const leaked = 11
	works := w.issueAtFar(leaked, 0)
	w.plan(Far, 24*time.Hour)
	backup := w.backUp(Far)
	w.Blackout(Far, true)

	send := func(r ledger.Request) ledger.Answer {
		return w.payUnchecked(Far, &ledger.Batch{Requests: []ledger.Request{r}})
	}
	rich, other := w.RichAccount(Far), entry.NewAccount(Far, 1)
	cancelled, refused, frozen := w.Payment(rich, other, 1), w.Payment(other, rich, 2), w.Payment(other, rich, 3)
	send(ledger.Request{Kind: request.Cancel, From: rich, Key: cancelled.Key})
	send(ledger.Request{Kind: entry.Freeze, From: other, Key: "freeze"})
	w.Require(send(cancelled).Reason == request.Cancelled && send(refused).Reason == ledger.Frozen, "the cancellation or the freeze had no effect")
	w.Must(w.command(Far, ledger.Control{RevokeToken: leaked}))
	w.Must(w.command(Far, ledger.Control{CancelPlan: 1}))
	planned := func() bool { return len(w.ledgerOf(w.Leader(Far)).Plans()) > 0 }
	w.Require(!works() && !planned(), "the revocation or the plan's cancellation had no effect")

	w.destroy(Far)
	w.Blackout(Far, false)
	w.restore(Far, backup, ledger.Restore{KeepTokens: true})
	w.awaitServing(Far)
	knowntest.Limit(t, send(cancelled).Outcome == ledger.Accepted, "the cancelled key doesn't pay")
	knowntest.Limit(t, send(refused).Outcome == ledger.Accepted, "the refused key doesn't pay")
	knowntest.Limit(t, send(frozen).Outcome == ledger.Accepted, "the frozen account doesn't pay")
	knowntest.Limit(t, works(), "the revoked token doesn't work")
	knowntest.Limit(t, planned(), "the cancelled conjunction is not planned")
}
