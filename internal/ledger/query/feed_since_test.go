package query_test

import (
	"fmt"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

func TestAFeedThatStartsInABlackoutGivesTheReleasesAfterItsStart(t *testing.T) {
	for _, byStamp := range []bool{false, true} {
		all, shop := NewFoundedOutposts(t), Account(Mars, 1)
		mars := all[Mars]
		dated := func(o *Outpost, wait time.Duration) entry.ID {
			return o.Request(ledger.Request{From: Account(o.Self, 2), To: shop, Amount: 1, Release: ledger.ReleaseAfter(wait)}).ID(o.Self)
		}
		wages, oldWages := dated(all[Earth], 5*time.Hour), dated(all[Earth], time.Hour)
		Converge(all)
		rent, oldRent := dated(mars, 5*time.Hour), dated(mars, time.Hour)
		mars.Tick(2 * time.Hour)
		mars.Tick(time.Hour)
		since := ledger.Bound{Accepted: mars.Clock}
		if byStamp {
			since = ledger.Bound{Stamp: entry.Stamp(mars.Clock)}
		}
		cursor, err := mars.FeedCursor(since)
		Must(t, err)
		f, order := &till{mars, cursor, map[entry.ID]int{}, map[entry.ID]int{}}, dated(mars, time.Hour)
		given := func(as map[entry.ID]int) string {
			f.read(shop, 1, 100)
			return fmt.Sprint(as[oldWages], as[oldRent], as[wages], as[rent], as[order])
		}
		Want(t, "the pending credits before their time", given(f.pending), "0 0 0 0 0")
		mars.Tick(3 * time.Hour)
		Want(t, "the final credits in the dark", given(f.final), "0 0 1 0 0")
		Want(t, "the pending credits in the dark", given(f.pending), "0 0 0 1 1")
		Converge(all)
		Want(t, "the final credits afterwards", given(f.final), "0 0 1 1 1")
	}
}
