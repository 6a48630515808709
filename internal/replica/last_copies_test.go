package replica

import (
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/replica/status"
)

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
