package sim

import (
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
)

func TestAFeedFromATimeOfAcceptanceGoesOnAfterAJoin(t *testing.T) {
	w := ringWorld(t, 3, 1)
	w.Restart(newcomer)
	w.Add(newcomer)
	w.Converge()
	payee, l := entry.NewAccount(Third, accountsEach), w.inspect(w.Outposts[Third][0])
	start, err := l.FeedCursor(ledger.Bound{Accepted: 1})
	w.Must(err)
	page, err := l.Feed(payee, start, 100)
	w.Must(err)
	w.Wait(w.Pay(w.RichAccount(newcomer), payee, 77))
	w.Converge()
	page, err = l.Feed(payee, page.Next, 100)
	w.Require(err == nil && len(page.Rows) == 1 && page.Rows[0].Amount == 77, "the feed goes on with %+v and %v", page.Rows, err)
}
