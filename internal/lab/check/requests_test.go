package check

import (
	"slices"
	"testing"

	"meridian.example/meridian/internal/base/entry"
)

// Ann asks Cy for 40.
func TestARequestIsAnsweredOnceInTimeAndInFull(t *testing.T) {
	judge := func(rows ...row) *Checker {
		r := withRows(rows...)
		r.judge(t)
		return r.Checker
	}
	ask := func(to entry.Account, until entry.Time) row {
		return row{0, entry.Entry{Kind: entry.Ask, From: ann, To: to, Extras: entry.Extra{Sum: 40, Until: until}.Pack()}}
	}
	answer := func(kind entry.Kind, amount entry.Amount, until entry.Time) row {
		return row{1, entry.Entry{Kind: kind, From: cy, To: ann, Amount: amount, Extras: entry.Extra{Other: entry.ID{Number: 3}, Until: until}.Pack()}}
	}
	const until = 5 * day
	wantNoFinding(t, judge(ask(cy, until), answer(entry.Payment, 40, until)), RuleRequest, RuleRefund, RuleHold)
	wantNoFinding(t, judge(answer(entry.Decline, 0, until), ask(cy, until)), RuleRequest)
	wantFinding(t, judge(ask(cy, until), answer(entry.Decline, 0, until), answer(entry.Payment, 40, until)), RuleRequest, "a second time")
	wantFinding(t, judge(answer(entry.Payment, 39, until), ask(cy, until)), RuleRequest, "differ")
	wantFinding(t, judge(ask(cy, day), answer(entry.Payment, 40, day)), RuleRequest, "after its expiry")
	neighbour := entry.NewAccount(0, 2)
	wantNoFinding(t, judge(slices.Repeat([]row{ask(neighbour, day)}, 20)...), RuleRequest)
	wantFinding(t, judge(slices.Repeat([]row{ask(neighbour, day)}, 21)...), RuleRequest, "floods")
}
