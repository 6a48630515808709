package sim

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/ledger"
)

// dateAfterLosing has far show a quiet period as final after every backup, loses some outposts, and restores them
// on machines whose clocks are behind. It gives how long after that period far dates its next payment.
func (w *World) dateAfterLosing(lost ...entry.Outpost) time.Duration {
	w.opened = nil
	backups := map[entry.Outpost]*vfs.MemFS{}
	for _, home := range lost {
		backups[home] = w.backUp(home)
	}
	w.pass(20 * time.Minute)
	closed := w.missionTime().Add(-3 * lightTime)
	coverage, err := w.ledgerOf(w.Leader(Far)).Coverage(closed)
	w.Require(err == nil && coverage.Final, "the period is not final: %+v, %v", coverage, err)
	if w.Vaults != nil {
		w.Sim.Run(time.Second) // which is what a vault may lack
	}
	for _, home := range lost {
		w.destroy(home)
		for _, m := range w.Outposts[home] {
			m.clockOffset = -2 * time.Hour
		}
	}
	for _, home := range lost {
		if w.Vaults != nil {
			w.restoreFromVault(home, backups[home])
		} else {
			w.restore(home, backups[home], ledger.Restore{})
		}
	}
	w.awaitServing(Far)
	l := w.inspect(w.Leader(Far))
	paid, err := l.Payment(Far, w.payUnchecked(Far, w.Bulk(Far, 1)).Number)
	w.Must(err)
	return paid.Row.AcceptedAt.Sub(closed)
}

func TestOneSurvivorKeepsNewPaymentsOutOfFinalPeriods(t *testing.T) {
	longtest.Slow(t)
	if after := CalmWorld(t).dateAfterLosing(Near, Far); after <= 0 {
		t.Errorf("the payment is dated %v before the period's end", -after)
	}
}

func TestVaultsKeepNewPaymentsOutOfPeriodsThatOnlyLostOutpostsKnewAsFinal(t *testing.T) {
	longtest.Slow(t)
	if after := vaultedWorld(t).dateAfterLosing(Near, Far, Third); after <= 0 {
		t.Errorf("the payment is dated %v before the period's end", -after)
	}
}

// journal/bugs/restore-enters-complete-period.md shows that no restore can know of that period.
func TestLimitAPaymentEntersAPeriodThatOnlyLostOutpostsKnewAsFinal(t *testing.T) {
	longtest.Slow(t)
	after := CalmWorld(t).dateAfterLosing(Near, Far, Third)
	knowntest.Limit(t, after <= 0, "the payment is dated %v after the period's end", after)
}
