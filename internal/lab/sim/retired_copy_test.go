package sim

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/roster"
)

// The leaver is dark throughout the restore, so only a restore that waits for it can keep the payment. See journal/bugs/seed-27010910.md.
func TestKnownIssueARestoreDropsWhatOnlyARetiredOutpostHolds(t *testing.T) {
	longtest.Slow(t)
	w := ringWorld(t, 3, 0)
	w.Retire(Third, w.RichAccount(Near))
	w.awaitRosterAt(Near, "the last entry", func(r *roster.Roster) bool { return r.Left.Has(Third) })
	w.darkenLink(Near, Third, true) // the leaver keeps its links until it hears that its last entry is final at Near
	w.darkenLink(Near, Far, true)
	w.Await(time.Minute, "the last entry to be final", func() bool { return w.summaryAt(Near).Answer.Roster.Gone.Has(Third) })

	w.Blackout(Near, true)
	paid := w.payUnchecked(Far, w.fromFar(31)).Number
	w.Await(time.Minute, "the payment to reach the leaver", func() bool { return w.heldAt(Third, Far) >= paid })
	w.destroy(Far)
	w.pass(3 * lightTime)
	w.Require(w.heldAt(Near, Far) < paid, "the payment has reached Near")

	w.Blackout(Near, false)
	w.Blackout(Third, true)
	w.restore(Far, nil, ledger.Restore{})
	kept := w.recovered(Far).Recovered
	knowntest.ExpectFailure(t, kept >= paid, "the restore kept %d entries, and the leaver holds %d", kept, paid)
}
