package booking_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
	"meridian.example/meridian/internal/ledger/request"
	"meridian.example/meridian/internal/ledger/roster"
)

func closeDay(o *Outpost, day uint64) {
	o.T.Helper()
	Must(o.T, o.Control(ledger.Control{CloseDay: &ledger.DayClose{Day: day}}))
}

// wantDay reads a statement an entry at a time, and checks it against the sums before and after the day.
func wantDay(o *Outpost, id entry.Account, day uint64, opening, closing entry.Amount, kinds ...entry.Kind) {
	o.T.Helper()
	var got []entry.Kind
	sum := closing
	for cursor, first := []byte(nil), true; first || cursor != nil; first = false {
		_, page, err := o.DayStatement(id, day, cursor, 1)
		Must(o.T, err)
		Want(o.T, "the sums", *page.Ends, ledger.Ends{Opening: opening, Closing: closing})
		for i := range page.Rows {
			Want(o.T, "the running sum", page.Balances[i], sum)
			got, sum = append(got, page.Rows[i].Kind), sum-page.Rows[i].Change(id)
		}
		cursor = page.Next
	}
	if slices.Reverse(got); !slices.Equal(got, kinds) || sum != opening {
		o.T.Fatalf("day %d has %v from %d, want %v", day, got, sum, kinds)
	}
}

func TestADayClosesInTheDarkAndALateCreditIsBookedLater(t *testing.T) {
	all := NewFoundedOutposts(t)
	earth, mars, shop := all[Earth], all[Mars], Account(Mars, 1)
	earth.Pay(Account(Earth, 1), shop, 50)
	mars.Pay(Account(Mars, 2), shop, 5)
	mars.Request(ledger.Request{From: Account(Mars, 2), To: shop, Amount: 7, Release: ledger.ReleaseAfter(Day)})
	hold := mars.Request(ledger.Request{Kind: entry.Hold, From: shop, To: Account(Mars, 3), Amount: 100, Release: ledger.ReleaseAfter(Day)}).ID(Mars)
	closeDay(mars, 1)
	mars.Request(ledger.Request{Kind: request.Capture, From: shop, To: Account(Mars, 3), Amount: 30, Of: &hold})
	closeDay(mars, 1)
	Want(t, "whether a day too far is refused", mars.Control(ledger.Control{CloseDay: &ledger.DayClose{Day: 3}}) != nil, true)
	closeDay(mars, 2)
	Converge(all)
	mars.Request(ledger.Request{Kind: entry.Close, From: shop, To: Account(Mars, 4)})
	Converge(all)
	closeDay(mars, 3)
	mars.UntilSnapshot()
	mars.Crash()
	wantDay(mars, shop, 1, 0, 1012, entry.Open, entry.Payment, entry.Payment, entry.Hold)
	wantDay(mars, shop, 2, 1012, 982, entry.Payment)
	wantDay(mars, shop, 3, 982, 7, entry.Payment, entry.Close, entry.Payment) // the dated credit waits in the closed account
	_, _, err := mars.DayCursor(4)
	Want(t, "whether day 4 is unknown", errors.Is(err, ledger.ErrNotFound), true)
}

func TestARestoreThatLosesWhatADayBookedSupersedesIt(t *testing.T) {
	all := NewFoundedOutposts(t)
	earth, mars, shop := all[Earth], all[Mars], Account(Earth, 1)
	for day := range uint64(3) {
		mars.Pay(Account(Mars, 1), shop, 10)
		earth.Pay(Account(Earth, 2), shop, 1)
		mars.Tick(time.Second)
		earth.Hear(mars)
		closeDay(earth, day+1)
	}
	_, page, err := earth.DayStatement(shop, 2, nil, 1)
	Must(t, err)
	earth.CutMars(AccountsEach+1, 7)
	for _, cursor := range [][]byte{nil, page.Next} {
		_, _, err = earth.DayStatement(shop, 2, cursor, 1)
		Want(t, "whether day 2 is superseded", errors.Is(err, ledger.ErrRestored), true)
	}
	closeDay(earth, 4)
	Want(t, "the day that day 4 follows", earth.Days().Before(4).Day, 1)
	wantDay(earth, shop, 1, 0, 1011, entry.Open, entry.Payment, entry.Payment)
	wantDay(earth, shop, 4, 1011, 1013, entry.Payment, entry.Payment)
}

func TestACloseThatARestoreCutsShortCountsForNothing(t *testing.T) {
	all := NewFoundedOutposts(t)
	Converge(all)
	mars, shop := all[Mars], Account(Mars, 1)
	for kept := range entry.Number(3) {
		before := mars.Count(Mars)
		closeDay(mars, 1)
		Want(t, "the close's entries", mars.Count(Mars), before+3)
		mars.Tick(time.Second)
		keep := Uncut()
		keep[Mars] = before + kept
		Must(t, mars.Hooks().Rewind(uint64(len(mars.Log)), keep))
		Want(t, "the last day", mars.Days().Last().Day, 0)
	}
	all[Earth].Pay(Account(Earth, 1), shop, 5)
	all[Earth].Tick(time.Second)
	mars.Hear(all[Earth])
	closeDay(mars, 1)
	Want(t, "the bookings", len(mars.Days().Last().Books), 3)
	wantDay(mars, shop, 1, 0, 1005, entry.Open, entry.Payment)
}

func TestATimeOfDayClosesOnce(t *testing.T) {
	o := NewFoundedOutposts(t)[Mars]
	o.Tick(3 * Day)
	for _, step := range []struct {
		due  time.Duration
		last uint64
	}{{0, 0}, {4 * Day, 0}, {2 * Day, 1}, {2 * Day, 1}, {Day, 1}} {
		Must(t, o.Control(ledger.Control{CloseDay: &ledger.DayClose{Due: GenesisTime.Add(step.due)}}))
		Want(t, "the last day after "+step.due.String(), o.Days().Last().Day, step.last)
	}
}

func TestALeaverBooksItsLastEntries(t *testing.T) {
	all := NewFoundedOutposts(t)
	ceres := all[Ceres]
	Must(t, ceres.Control(ledger.Control{NameBank: &ledger.BankName{Name: "red", Accounts: ceres.Charter("1-2").Accounts}}))
	closeDay(ceres, 1)
	for _, step := range []roster.Command{{Leave: Account(Earth, 1)}, {WindUp: true}} {
		Must(t, ceres.Control(ledger.Control{Roster: &step}))
		for range 8 {
			Converge(all)
		}
	}
	Want(t, "who has left", all[Earth].Summary().Roster.Left, 1<<Ceres)
	wantDay(ceres, Account(Ceres, 1), 2, OpeningBalance, 0, entry.Close, entry.Payment)
	Want(t, "whether a later close is refused", ceres.Control(ledger.Control{CloseDay: &ledger.DayClose{Day: 3}}) != nil, true)
	s, err := all[Earth].BankSettlement(ledger.Period{})
	Must(t, err)
	s.Only("red")
	Want(t, "the bank's position and what it paid", [2]uint64{uint64(s.Banks[0].Closing), s.Banks[0].Paid.Lo}, [2]uint64{0, 2 * OpeningBalance})
}
