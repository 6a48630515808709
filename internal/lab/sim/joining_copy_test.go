package sim

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/ledger"
)

// The newcomer is dark throughout the restore, so only a restore that waits for it can keep the payment.
// See journal/bugs/restore-drops-what-a-joining-outpost-holds.md.
func TestKnownIssueARestoreDropsWhatOnlyAJoiningOutpostHolds(t *testing.T) {
	longtest.Slow(t)
	w := ringWorld(t, 2, 1)
	w.darkenLink(Near, Far, true)
	w.Must(w.seat(Near, Third))
	w.Restart(Third)
	w.pass(time.Minute)
	paid := w.payUnchecked(Near, &ledger.Batch{Requests: []ledger.Request{w.Payment(w.RichAccount(Near), w.RichAccount(Far), 31)}}).Number
	w.Await(time.Minute, "the payment to reach the newcomer", func() bool { return w.heldAt(Third, Near) >= paid })
	w.destroy(Near)
	w.Blackout(Third, true)
	w.pass(3 * lightTime)
	w.Require(w.heldAt(Far, Near) < paid, "the payment has reached Far")

	w.darkenLink(Near, Far, false)
	w.restore(Near, nil, ledger.Restore{})
	kept := w.recovered(Near).Recovered
	knowntest.ExpectFailure(t, kept >= paid, "the restore kept %d entries, and the newcomer holds %d", kept, paid)
}
