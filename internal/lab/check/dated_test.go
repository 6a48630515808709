package check

import (
	"slices"
	"testing"

	"meridian.example/meridian/internal/base/entry"
)

// datedRun is a correct run in which Cy pays Bob 50 for the time 100. It is released then, and Bob spends 40 of it.
func datedRun() *run {
	r := goodRun()
	r.rows = append(r.rows[:3:3],
		row{1, entry.Entry{Stamp: 10, From: cy, To: bob, Amount: 50, Extras: entry.Extra{Release: 100}.Pack()}},
		row{0, entry.Entry{Stamp: 100, AcceptedAt: 100, Kind: entry.Release, Extras: entry.Reach{Time: 100, Last: 10, Final: 10}.Extras()}},
		row{0, entry.Entry{Stamp: 120, From: bob, To: ann, Amount: 40}},
	)
	r.attempts = []Attempt{
		{Key: "a", Fields: Fields{From: cy, To: bob, Amount: 50, Release: 100}, Answer: Answer{Number: 2, Final: 3}, Called: 10, Returned: 15},
		{Key: "b", Fields: Fields{From: bob, To: ann, Amount: 40}, Answer: Answer{Number: 4, Final: 4}, Called: 30, Returned: 35},
	}
	r.reads = []BalanceRead{{Available: 0, Final: 4, Called: 20, Returned: 21}, {Available: 10, Final: 4, Called: 50, Returned: 51}}
	return r
}

func TestDatedPayments(t *testing.T) {
	reaching := func(at entry.Time, last, final entry.Stamp) func(*run) {
		return func(r *run) { r.rows[4].Extras = entry.Reach{Time: at, Last: last, Final: final}.Extras() }
	}
	for name, c := range map[string]struct {
		spoil func(*run)
		want  Rule
		text  string
	}{
		"a correct run":                            {func(*run) {}, "", ""},
		"the release stops before its time":        {reaching(99, entry.AnyStamp, 10), RuleRelease, "spends 40"},
		"the release stops before its stamp":       {reaching(100, 9, 10), RuleRelease, "spends 40"},
		"the release doesn't take it for final":    {reaching(100, 10, 9), RuleRelease, "spends 40"},
		"the release is ahead of the clock":        {reaching(101, 10, 10), RuleRelease, "clock showed"},
		"the release takes its own time for final": {reaching(100, 10, 100), RuleRelease, "for final"},
		"it was released before it was final":      {func(r *run) { r.attempts[1].Final = 3 }, RuleRelease, "no more than 3 were final"},
		"a release takes back another": {func(r *run) {
			r.rows = append(r.rows, row{0, entry.Entry{Stamp: 130, AcceptedAt: 130, Kind: entry.Release, Extras: entry.Reach{Time: 99, Final: 10}.Extras()}})
		}, RuleRelease, "takes back"},
		"it is spent before the release":  {func(r *run) { r.rows[5].Stamp = 90; slices.Reverse(r.rows[4:]) }, RuleRelease, "spends 40"},
		"a release brings in money":       {func(r *run) { r.rows[4].To, r.rows[4].Amount = bob, 50 }, RuleFormat, ""},
		"the entry has lost its time":     {func(r *run) { r.rows[3].Extras = entry.Extras{} }, RuleExactlyOnce, "not what was acknowledged"},
		"it counts when final, and again": {func(r *run) { r.reads[1].Available = 60 }, RuleLinearizable, ""},
		"released money is refused": {func(r *run) {
			r.attempts = append(r.attempts, Attempt{Key: "c", Fields: Fields{From: bob, To: ann, Amount: 10}, Answer: Answer{Reason: reasonNoFunds, Final: 4}, Called: 60, Returned: 65})
		}, RuleLinearizable, ""},
	} {
		t.Run(name, func(t *testing.T) {
			r := datedRun()
			c.spoil(r)
			if r.judge(t); c.want != "" {
				wantFinding(t, r.Checker, c.want, c.text)
			} else if found := r.Findings(); len(found) > 0 {
				t.Error(found)
			}
		})
	}
}
