package check

import (
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/closing"
)

func TestOnlyACutExcusesAPaymentToAnAccountThatIsNotOpen(t *testing.T) {
	for name, c := range map[string]struct {
		cutAt   entry.Number
		reopens string
		finding string
	}{
		"opened again as unclaimed": {1, entry.UnclaimedName, ""},
		"opened for somebody else":  {1, "Dee", "gives away the 5"},
		"paid before any cut":       {2, entry.UnclaimedName, "which is not open"},
	} {
		t.Run(name, func(t *testing.T) {
			checker := goodRun().Checker
			checker.Closings = closing.Closings{{Cuts: []closing.Cut{{Stream: 0, Count: c.cutAt, Opens: 9}}}}
			rows := []row{
				{0, entry.Entry{Stamp: 1, Kind: entry.Open, To: ann}},
				{1, entry.Entry{Stamp: 1, Kind: entry.Open, To: cy, Amount: 100}},
				{1, entry.Entry{Stamp: 2, From: cy, To: bob, Amount: 5}},
				{0, entry.Entry{Stamp: 3, Kind: entry.Open, To: bob, Memo: c.reopens}},
			}
			if _, err := checker.Histories(t.Context(), []History{historyOf(0, len(rows), pack(rows))}); err != nil {
				t.Fatal(err)
			}
			if c.finding != "" {
				wantFinding(t, checker, RuleAuthority, c.finding)
			} else if found := checker.Findings(); len(found) > 0 {
				t.Error(found)
			}
		})
	}
}

func TestAReopeningNeedsALostOpeningThatWasPaid(t *testing.T) {
	for name, c := range map[string]struct{ lost, paid bool }{"both": {true, true}, "never paid": {lost: true}, "never opened": {paid: true}} {
		t.Run(name, func(t *testing.T) {
			r := newLossRun(3)
			r.Closings = closing.Closings{{Cuts: []closing.Cut{{Stream: 0, Count: 3, Opens: reborn}}}}
			if c.lost {
				r.Sent(r.before, "open", Fields{Kind: entry.Open, Memo: "Bob"}, 1)
				r.Answered(r.before, "open", Reply{ID: firstID(5), Opened: bob, Final: 2, Called: 1, Returned: 2})
			}
			if c.paid {
				r.Sent(r.Life(1), "pay", Fields{From: cy, To: bob, Amount: 5}, 3)
				r.Answered(r.Life(1), "pay", Reply{ID: entry.ID{Stream: 1, Number: 2}, Final: 4, Called: 3, Returned: 4})
				r.rows = append(r.rows, row{1, entry.Entry{Stamp: 20, From: cy, To: bob, Amount: 5}})
			}
			r.rows = append(r.rows, row{0, entry.Entry{Stamp: 21, Kind: entry.Open, To: bob, Memo: entry.UnclaimedName}})
			if got := r.judge(t); !c.lost || !c.paid {
				wantFinding(t, r.Checker, RuleExactlyOnce, "earth-1-4")
			} else if got.Reopened != 1 || len(r.Findings()) > 0 {
				t.Errorf("got %+v and %v", got, r.Findings())
			}
		})
	}
}

func TestAPaidAccountMustBeOpenOnceTheRunHasSettled(t *testing.T) {
	r := newLossRun(3)
	r.Closings = closing.Closings{{Cuts: []closing.Cut{{Stream: 0, Count: 3, Opens: reborn}}}}
	r.Sent(r.Life(1), "pay", Fields{From: cy, To: bob, Amount: 5}, 3)
	r.Answered(r.Life(1), "pay", Reply{ID: entry.ID{Stream: 1, Number: 2}, Final: 4, Called: 3, Returned: 4})
	r.rows = append(r.rows, row{1, entry.Entry{Stamp: 20, From: cy, To: bob, Amount: 5}})
	r.judge(t)
	wantFinding(t, r.Checker, RuleAuthority, "is not open")
}

func TestAReopenedAccountStartsWithoutItsLostDeposit(t *testing.T) {
	for shown, legal := range map[entry.Amount]bool{5: true, 505: false} {
		r := newLossRun(3)
		r.Closings = closing.Closings{{Cuts: []closing.Cut{{Stream: 0, Count: 3, Opens: reborn}}}}
		r.Watch(bob, 500)
		r.Sent(r.before, "open", Fields{Kind: entry.Open, Amount: 500, Memo: "Bob"}, 1)
		r.Answered(r.before, "open", Reply{ID: firstID(5), Opened: bob, Final: 2, Called: 1, Returned: 2})
		r.Sent(r.Life(1), "pay", Fields{From: cy, To: bob, Amount: 5}, 3)
		r.Answered(r.Life(1), "pay", Reply{ID: entry.ID{Stream: 1, Number: 2}, Final: 4, Called: 3, Returned: 4})
		r.rows = append(r.rows, row{1, entry.Entry{Stamp: 20, From: cy, To: bob, Amount: 5}},
			row{0, entry.Entry{Stamp: 21, Kind: entry.Open, To: bob, Memo: entry.UnclaimedName}})
		r.ReadBalance(bob, BalanceRead{Available: shown, Final: 6, Called: r.tick(), Returned: r.tick()})
		if r.judge(t); !legal {
			wantFinding(t, r.Checker, RuleLinearizable, "no order explains")
		} else if found := r.Findings(); len(found) > 0 {
			t.Error(found)
		}
	}
}
