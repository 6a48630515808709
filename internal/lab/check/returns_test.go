package check

import (
	"slices"
	"testing"

	"meridian.example/meridian/internal/base/entry"
)

// withRows is a run that has only its openings, and then some rows.
func withRows(rows ...row) *run {
	r := goodRun()
	r.attempts, r.reads, r.rows = nil, nil, slices.Concat(r.rows[:3], rows)
	for i := 3; i < len(r.rows); i++ {
		r.rows[i].Stamp, r.rows[i].AcceptedAt = entry.Stamp(3*day)+entry.Stamp(i), 2*day
	}
	return r
}

func wantNoFinding(t *testing.T, c *Checker, rules ...Rule) {
	t.Helper()
	if found := c.Findings(); slices.ContainsFunc(found, func(f Finding) bool { return slices.Contains(rules, f.Rule) }) {
		t.Error(found)
	}
}

// Ann pays Cy 40, Cy is frozen, and some of it goes back.
func TestOnlyAReturnPassesAFreeze(t *testing.T) {
	judge := func(banksFreeze bool, amount entry.Amount, back entry.Extra) *Checker {
		back.Other = entry.ID{Number: 3}
		r := withRows(
			row{0, entry.Entry{From: ann, To: cy, Amount: 40}},
			row{1, entry.Entry{Kind: entry.Freeze, From: cy, Extras: entry.Extra{OfBank: banksFreeze}.Pack()}},
			row{1, entry.Entry{From: cy, To: ann, Amount: amount, Extras: back.Pack()}})
		r.judge(t)
		return r.Checker
	}
	const reason = 'A'<<24 | 'C'<<16 | '0'<<8 | '6'
	wantNoFinding(t, judge(true, 40, entry.Extra{Last: reason, OfBank: true}), RuleAuthority, RuleFreeze, RuleRefund)
	wantNoFinding(t, judge(false, 40, entry.Extra{Last: reason}), RuleAuthority, RuleFreeze, RuleRefund)
	wantFinding(t, judge(false, 40, entry.Extra{Last: reason, OfBank: true}), RuleFreeze, "an operator has frozen")
	wantFinding(t, judge(true, 40, entry.Extra{}), RuleAuthority, "is frozen")
	wantFinding(t, judge(true, 41, entry.Extra{Last: reason, OfBank: true}), RuleRefund, "refunds 41")
}
