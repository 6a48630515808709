package holding_test

import (
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

func TestOpenHoldsAreListedByExpiry(t *testing.T) {
	const ended = 2100 // more than a page looks at
	mars := NewFoundedOutposts(t)[Mars]
	want := func(id entry.Account, holds ...entry.ID) {
		t.Helper()
		var got []entry.ID
		var page ledger.Page
		for more := true; more; more = page.Next != nil {
			var err error
			page, err = mars.OpenHolds(id, page.Next, 2)
			Must(t, err)
			for _, row := range page.Rows {
				got = append(got, row.ID())
			}
		}
		if !slices.Equal(got, holds) {
			t.Errorf("account %d has the open holds %v, not %v", id.Number(), got, holds)
		}
	}
	want(customer)
	mars.Request(ledger.Request{Kind: entry.Deposit, To: customer, Amount: ended})
	place := func(from, to entry.Account, wait time.Duration) entry.ID {
		return mars.Request(hold(from, to, 1, wait)).ID(Mars)
	}
	late, far, own, back := place(customer, shop, 1800*Day), place(customer, Account(Earth, 2), 3*Day), place(customer, customer, 2*Day), place(shop, customer, time.Hour)
	for range ended {
		mars.Request(void(place(customer, shop, Day)))
	}
	want(customer, back, own, far, late)
	want(shop, back, late)
	mars.UntilSnapshot()
	mars.Crash()
	mars.Tick(2 * Day)
	want(customer, far, late)
	mars.Request(capture(late, 1))
	want(shop)
}
