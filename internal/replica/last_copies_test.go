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

func TestALeaversCountsAreTakenAnewAfterARestoreHasHeldItUp(t *testing.T) {
	var c lastCopies
	first := func(held entry.Number, frozen bool, lastClosing uint64) entry.Number {
		var peer status.Peer
		peer.Held = []entry.Number{held}
		peer.Answer.Recovering, peer.Answer.LastClosing = frozen, lastClosing
		return c.firstCounts(2, &peer)[0]
	}
	for i, step := range []struct{ got, want entry.Number }{
		{first(10, true, 0), 10},
		{first(20, true, 0), 10},
		{first(30, false, 0), 30},
		{first(40, false, 0), 30}, // a leaver that stays ahead still retires
		{first(50, false, 7), 50}, // the freeze passed between two reports
	} {
		if step.got != step.want {
			t.Errorf("report %d: the member waits for %d entries, and should for %d", i, step.got, step.want)
		}
	}
}
