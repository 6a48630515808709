package query_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

// payAmounts pays each amount between two accounts of the outpost.
func payAmounts(o *Outpost, amounts ...entry.Amount) {
	for _, amount := range amounts {
		o.Pay(Account(o.Self, 1), Account(o.Self, 2), amount)
	}
	o.Tick(time.Second)
}

func TestLostIDNeverNamesAnotherPayment(t *testing.T) {
	o := NewOutpost(t, Mars)
	payAmounts(o, 5, 6, 7) // as their numbers are
	o.CutMars(5, 0xa)
	payAmounts(o, 16, 17, 18)
	o.CutMars(6, 0xb)
	payAmounts(o, 27)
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
		id := entry.ID{Stream: Mars, Number: c.number, Incarnation: c.incarnation}
		found, err := o.PaymentByID(id)
		Want(t, fmt.Sprint("the error for ", id), err, c.err)
		Want(t, fmt.Sprint("the amount of ", id), found.Row.Amount, c.amount)
		if err == nil {
			Want(t, "its id", found.Row.ID(), id)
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
	all := NewOutposts(t)
	o := all[Mars]
	Converge(all)
	cursor, err := o.FeedCursor(ledger.Bound{})
	Must(t, err)
	var takenBack []entry.ID
	first := cursor
	next := func() string {
		page, err := o.Feed(Account(Mars, 2), cursor, 100)
		Must(t, err)
		cursor = page.Next
		takenBack = page.TakenBack
		return amountsOf(page.Rows)
	}
	wantTakenBack := func(from ...entry.ID) {
		t.Helper()
		Want(t, "taken back", fmt.Sprint(takenBack), fmt.Sprint(from))
	}
	payAmounts(o, 5, 6)
	all[Earth].Tick(time.Second / 2)
	all[Ceres].Tick(time.Second / 2)
	o.Hear(all...)
	payAmounts(o, 7)
	Want(t, "two final and one pending", next(), "[5 6 7]")
	Want(t, "the cursor, which is as format 1 has it", fmt.Sprintf("%x", cursor), "6604060404070400")
	stale := cursor

	o.CutMars(5, 0xa)
	payAmounts(o, 16, 17)
	Want(t, "pending after a cut", next(), "[16 17]")
	wantTakenBack(entry.ID{Stream: Mars, Number: 6})
	Want(t, "with nothing new", next(), "[]")
	wantTakenBack()
	o.CutMars(6, 0xb)
	payAmounts(o, 27)
	Want(t, "pending after another", next(), "[27]")
	Converge(all)
	Want(t, "final", next(), "[16 27]")
	_, err = NewOutpost(t, Mars).Feed(Account(Mars, 2), cursor, 100)
	Want(t, "a cursor from after an unknown closing is refused", errors.Is(err, ledger.ErrBadCursor), true)
	cursor = stale
	Want(t, "from a cursor that missed both", next(), "[16 27]")
	wantTakenBack(entry.ID{Stream: Mars, Number: 6})
	cursor = first
	Want(t, "from a cursor below the cuts, whose reader may have handled a later page", next(), "[5 16 27]")
	wantTakenBack(entry.ID{Stream: Mars, Number: 6})

	rows := o.Rows(ledger.Period{})
	Want(t, "the history's last id", rows[len(rows)-1].ID(), entry.ID{Stream: Mars, Number: 7, Incarnation: 0xb})
}
