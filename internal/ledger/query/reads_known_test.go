package query_test

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

func TestKnownIssueARestoreTakesBackWhatAFeedGaveAsFinal(t *testing.T) {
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
	knowntest.ExpectFailure(t, len(page.TakenBack) == 0, "it takes back %v", page.TakenBack)
}

func TestKnownIssueAStatementGoesOnAcrossARestore(t *testing.T) {
	o := NewOutposts(t)[Mars]
	payAmounts(o, 5, 6, 7)
	page, err := o.Statement(Account(Mars, 2), ledger.Period{}, nil, 1)
	Must(t, err)
	Want(t, "the first page", amountsOf(page.Rows), "[7]")
	o.CutMars(5, 0xa)
	page, err = o.Statement(Account(Mars, 2), ledger.Period{}, page.Next, 10)
	knowntest.ExpectFailure(t, err != nil, "after a lost payment it goes on with %s", amountsOf(page.Rows))
}
