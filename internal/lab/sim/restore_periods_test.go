package sim

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/ledger"
)

// dateAfterLosing has far show a quiet period as final after every backup, loses some outposts, and restores them
// on machines whose clocks are behind. It gives how long after that period far dates its next payment.
func (w *world) dateAfterLosing(lost ...entry.Outpost) time.Duration {
	w.opened = nil
	backups := map[entry.Outpost]*vfs.MemFS{}
	for _, home := range lost {
		backups[home] = w.backUp(home)
	}
	w.pass(20 * time.Minute)
	closed := w.missionTime().Add(-3 * lightTime)
	coverage, err := w.ledgerOf(w.leader(far)).Coverage(closed, nil)
	w.require(err == nil && coverage.Final, "the period is not final: %+v, %v", coverage, err)
	for _, home := range lost {
		w.destroy(home)
		for _, m := range w.outposts[home] {
			m.clockOffset = -2 * time.Hour
		}
	}
	for _, home := range lost {
		w.restore(home, backups[home], ledger.Restore{})
	}
	l := w.inspect(w.leader(far))
	w.require(w.sim.RunUntil(time.Minute, l.Serves), "far doesn't serve")
	paid, err := l.Payment(far, w.payUnchecked(far, w.bulk(far, 1)).Number)
	w.must(err)
	return paid.Row.AcceptedAt.Sub(closed)
}

func TestOneSurvivorKeepsNewPaymentsOutOfFinalPeriods(t *testing.T) {
	if after := calmWorld(t).dateAfterLosing(near, far); after <= 0 {
		t.Errorf("the payment is dated %v before the period's end", -after)
	}
}

func TestKnownIssueAPaymentEntersAPeriodThatOnlyLostOutpostsKnewAsFinal(t *testing.T) {
	after := calmWorld(t).dateAfterLosing(near, far, third)
	knowntest.ExpectFailure(t, after > 0, "the payment is dated %v before the period's end", -after)
}
