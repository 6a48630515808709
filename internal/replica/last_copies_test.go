package replica

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/ledger/ledgertest"
	"meridian.example/meridian/internal/replica/status"
)

// Ceres leaves, and Earth has some of Mars's entries.
func TestAMemberWaitsOnlyForTheCopiesThatALeaverMayBeLastToHold(t *testing.T) {
	const earth, mars, ceres = ledgertest.Earth, ledgertest.Mars, ledgertest.Ceres
	summary := ledgertest.NewFoundedOutposts(t)[earth].Summary()
	here := summary.View.Count(mars)
	for name, c := range map[string]struct {
		whenReady, now      entry.Number // beyond what Earth has
		silent, halted, cut bool
		want                bool
	}{
		"what it held when it was ready":  {whenReady: 1, now: 1, want: true},
		"later entries of a busy home":    {now: 1},
		"later entries of a silent home":  {now: 1, silent: true, want: true},
		"those of a leaver that halted":   {whenReady: 1, now: 1, halted: true},
		"entries that a closing has cut":  {whenReady: 1, now: 1, cut: true},
		"a silent home's, all being here": {silent: true},
	} {
		own, quiet := *summary, make([]time.Duration, entry.MaxOutposts)
		if c.silent {
			quiet[mars] = time.Hour
		}
		if c.cut {
			own.Closings = closing.Closings{{ID: 2, Cuts: []closing.Cut{{Stream: mars, Count: here}}}}
		}
		var copies lastCopies
		awaited := func(ahead entry.Number) bool {
			peer := &status.Peer{Outpost: status.Outpost{Held: []entry.Number{mars: here + ahead}}}
			peer.Answer.Halted = c.halted
			return copies.awaited(earth, ceres, peer, &own, quiet)
		}
		if awaited(c.whenReady); awaited(c.now) != c.want {
			t.Errorf("%s: whether it waits is not %v", name, c.want)
		}
	}
}
