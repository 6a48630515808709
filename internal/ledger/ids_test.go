package ledger_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
)

// cutMars ends Mars's incarnation after count entries, as a closing would.
func (o *outpost) cutMars(count entry.Number, opens entry.Incarnation) {
	lineage := append(slices.Clone(o.Summary().Lineage), closing.Closing{ID: uint64(opens) << 20, Cuts: []closing.Cut{{Stream: mars, Count: count, Opens: opens}}})
	o.Restored(ledger.Restoration{}, lineage)
	must(o.t, o.Rewind(uint64(len(o.log)), []entry.Number{closing.Uncut, count, closing.Uncut}))
	o.tick(time.Second)
}

// payAmounts pays each amount between two accounts of the outpost.
func (o *outpost) payAmounts(amounts ...entry.Amount) {
	for _, amount := range amounts {
		o.pay(account(o.home, 1), account(o.home, 2), amount)
	}
	o.tick(time.Second)
}

func TestLostIDNeverNamesAnotherPayment(t *testing.T) {
	o := newOutpost(t, mars)
	o.payAmounts(5, 6, 7) // as their numbers are
	o.cutMars(5, 0xa)
	o.payAmounts(16, 17, 18)
	o.cutMars(6, 0xb)
	o.payAmounts(27)
	for _, c := range []struct {
		number      entry.Number
		incarnation entry.Incarnation
		amount      entry.Amount
		err         error
	}{
		{5, 0, 5, nil}, {6, 0xa, 16, nil}, {7, 0xb, 27, nil},
		{6, 0, 0, ledger.ErrLost}, {7, 0, 0, ledger.ErrLost}, {7, 0xa, 0, ledger.ErrLost}, {8, 0xa, 0, ledger.ErrLost},
		{5, 0xa, 0, ledger.ErrNotFound}, {6, 0xb, 0, ledger.ErrNotFound}, {8, 0xb, 0, ledger.ErrNotFound}, {7, 0xc, 0, ledger.ErrNotFound},
	} {
		id := entry.ID{Stream: mars, Number: c.number, Incarnation: c.incarnation}
		found, err := o.PaymentByID(id)
		want(t, fmt.Sprint("the error for ", id), err, c.err)
		want(t, fmt.Sprint("the amount of ", id), found.Row.Amount, c.amount)
		if err == nil {
			want(t, "its id", found.Row.ID(), id)
		}
	}
}

func amountsOf(rows []ledger.Row) string {
	var amounts []entry.Amount
	for _, row := range rows {
		amounts = append(amounts, row.Amount)
	}
	return fmt.Sprint(amounts)
}

func TestFeedShowsEntriesThatTakeLostNumbers(t *testing.T) {
	all := newOutposts(t)
	o := all[mars]
	converge(all)
	cursor, err := o.FeedCursor(ledger.Bound{})
	must(t, err)
	var takenBack []entry.ID
	first := cursor
	next := func() string {
		page, err := o.Feed(account(mars, 2), cursor, 100)
		must(t, err)
		cursor = page.Next
		takenBack = page.TakenBack
		return amountsOf(page.Rows)
	}
	wantTakenBack := func(from ...entry.ID) {
		t.Helper()
		want(t, "taken back", fmt.Sprint(takenBack), fmt.Sprint(from))
	}
	o.payAmounts(5, 6)
	all[earth].tick(time.Second / 2)
	all[ceres].tick(time.Second / 2)
	o.hear(all...)
	o.payAmounts(7)
	want(t, "two final and one pending", next(), "[5 6 7]")
	want(t, "the cursor, which is as format 1 has it", fmt.Sprintf("%x", cursor), "6604060404070400")
	stale := cursor

	o.cutMars(5, 0xa)
	o.payAmounts(16, 17)
	want(t, "pending after a cut", next(), "[16 17]")
	wantTakenBack(entry.ID{Stream: mars, Number: 6})
	want(t, "with nothing new", next(), "[]")
	wantTakenBack()
	o.cutMars(6, 0xb)
	o.payAmounts(27)
	want(t, "pending after another", next(), "[27]")
	converge(all)
	want(t, "final", next(), "[16 27]")
	_, err = newOutpost(t, mars).Feed(account(mars, 2), cursor, 100)
	want(t, "a cursor from an unknown lineage is refused", errors.Is(err, ledger.ErrBadCursor), true)
	cursor = stale
	want(t, "from a cursor that missed both", next(), "[16 27]")
	wantTakenBack(entry.ID{Stream: mars, Number: 6})
	cursor = first
	want(t, "from a cursor below the cuts, whose reader may have handled a later page", next(), "[5 16 27]")
	wantTakenBack(entry.ID{Stream: mars, Number: 6})

	rows := o.history(ledger.Period{})
	want(t, "the history's last id", rows[len(rows)-1].ID(), entry.ID{Stream: mars, Number: 7, Incarnation: 0xb})
}

func TestStatementPagesLeaveOutEntriesThatTakeLostNumbers(t *testing.T) {
	all := newOutposts(t)
	o := all[mars]
	o.payAmounts(5, 6, 7)
	all[earth].tick(time.Hour)
	all[earth].pay(account(earth, 1), account(mars, 2), 99)
	all[earth].tick(time.Second)
	o.hear(all[earth])
	page, err := o.Statement(account(mars, 2), ledger.Period{}, nil, 1)
	must(t, err)
	want(t, "the first page", amountsOf(page.Rows), "[99]")
	o.cutMars(5, 0xa)
	o.payAmounts(16)
	page, err = o.Statement(account(mars, 2), ledger.Period{}, page.Next, 10)
	must(t, err)
	want(t, "the rest", amountsOf(page.Rows), "[5 1000]")
}
