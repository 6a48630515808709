package query_test

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

func TestLimitARestoreTakesBackWhatAFeedGaveAsFinal(t *testing.T) {
	all := NewOutposts(t)
	o := all[Mars]
	Converge(all)
	cursor, err := o.FeedCursor(ledger.Bound{})
	Must(t, err)
	payAmounts(o, 5, 6)
	all[Earth].Tick(time.Second / 2)
	all[Ceres].Tick(time.Second / 2)
	o.Hear(all...)
	page, err := o.Feed(Account(Mars, 2), cursor, 100)
	Must(t, err)
	Want(t, "the second payment's state", page.Rows[1].State, ledger.StateFinal)
	o.CutMars(5, 0xa)
	page, err = o.Feed(Account(Mars, 2), page.Next, 100)
	Must(t, err)
	knowntest.Limit(t, len(page.TakenBack) > 0, "the feed doesn't say that it has taken the payment back")
}
