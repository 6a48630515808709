package dating_test

import (
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

// wantListed checks a list at every limit, since a short one must be the start of a long one.
func wantListed(t *testing.T, list func(limit int) (ledger.Page, error), amounts ...entry.Amount) {
	t.Helper()
	for limit := 1; limit <= len(amounts)+1; limit++ {
		page, err := list(limit)
		Must(t, err)
		var got []entry.Amount
		for _, row := range page.Rows {
			got = append(got, row.Amount)
		}
		if want := amounts[:min(limit, len(amounts))]; !slices.Equal(got, want) {
			t.Fatalf("%v are listed, want %v", got, want)
		}
	}
}

func TestIncomingPaymentsAreListedAsTheyFallDue(t *testing.T) {
	all := NewFoundedOutposts(t)
	earth, mars := all[Earth], all[Mars]
	payIn(earth, employer, worker, 6, 90*Day)
	payIn(mars, shop, worker, 5, 60*Day)
	payIn(earth, employer, worker, 3, 3*time.Hour)
	Converge(all)
	payIn(earth, employer, worker, 7, 120*Day) // these are not final
	payIn(earth, employer, worker, 4, 30*Day)
	earth.Pay(employer, worker, 1)
	payIn(mars, shop, worker, 2, 2*time.Hour)
	earth.Tick(time.Second)
	mars.Hear(earth)
	wantListed(t, func(limit int) (ledger.Page, error) { return mars.Incoming(worker, limit, true) }, 1, 2, 3, 4, 5, 6, 7)
}

func TestArrivalsAreListedAsTheyCouldBeSpent(t *testing.T) {
	all := NewFoundedOutposts(t)
	earth, mars := all[Earth], all[Mars]
	pass := func(d time.Duration) {
		for _, o := range all {
			o.Tick(d)
		}
		Converge(all)
	}
	arrivals := func(limit int) (ledger.Page, error) { return mars.Arrivals(worker, limit) }
	payIn(mars, shop, worker, 5, 4*time.Hour)
	payIn(earth, employer, worker, 4, 2*time.Hour)
	payIn(earth, employer, worker, 9, 9*Day)
	mars.Pay(shop, worker, 9)
	for amount := range entry.Amount(3) {
		earth.Pay(employer, worker, 1+amount)
	}
	pass(time.Hour)
	wantListed(t, arrivals, 3, 2, 1)
	pass(2 * time.Hour)
	wantListed(t, arrivals, 4, 3, 2, 1)

	// This one is sent before the release of the 5, and arrives after it.
	earth.Pay(employer, worker, 6)
	mars.Tick(2 * time.Hour)
	wantListed(t, arrivals, 5, 4, 3, 2, 1)
	pass(time.Hour)
	wantListed(t, arrivals, 6, 5, 4, 3, 2, 1)
}

// A credit has no time while the clock is in doubt, nor for a read that comes between a step's making it final and recording when.
func TestACreditThatHasNoTimeYetIsTheLatestArrival(t *testing.T) {
	all := NewFoundedOutposts(t)
	earth, mars := all[Earth], all[Mars]
	Converge(all)
	earth.Pay(employer, worker, 1)
	for _, o := range all {
		o.Tick(time.Minute)
	}
	mars.Tick(time.Hour) // the light time
	mars.Hear(all...)
	earth.Pay(employer, worker, 2)
	for _, o := range all {
		o.Tick(time.Minute)
	}
	before := mars.BalanceOf(worker).Final
	commit := func(s ledger.Step) {
		s.Limit = 700
		mars.Commit(ledger.WithDoubt(s.Command(mars.Writes, mars.Clock), true), nil)
	}
	commit(earth.Entries(mars.Summary().View.Count(Earth) + 1))
	for _, o := range all {
		if o != mars {
			commit(o.Watermark())
		}
	}
	for range 10 {
		commit(ledger.Step{})
	}
	Want(t, "the final balance", mars.BalanceOf(worker).Final, before+2)
	wantListed(t, func(limit int) (ledger.Page, error) { return mars.Arrivals(worker, limit) }, 2, 1)
}
