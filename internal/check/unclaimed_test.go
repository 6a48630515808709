package check

import (
	"testing"

	"meridian.example/meridian/internal/closing"
	"meridian.example/meridian/internal/entry"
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
			checker.Lineage = closing.Lineage{{Cuts: []closing.Cut{{Stream: 0, Count: c.cutAt, Opens: 9}}}}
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
