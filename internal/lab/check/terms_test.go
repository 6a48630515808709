package check

import (
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/closing"
)

// shopRun is a correct run in which Bob captures 45 of a hold of 60, and refunds 30. Ann then closes her account into Cy's.
func shopRun() *run {
	r := goodRun()
	hold, sale := entry.ID{Number: 4}, entry.ID{Number: 5}
	r.rows = append(r.rows[:3:3],
		row{0, entry.Entry{Kind: entry.Limit, From: ann, Extras: entry.Extra{Sum: 60}.Pack()}},
		row{0, entry.Entry{Kind: entry.Hold, From: ann, To: bob, Extras: entry.Extra{Sum: 60, Until: 3 * day}.Pack()}},
		row{0, entry.Entry{From: ann, To: bob, Amount: 45, Extras: entry.Extra{Other: hold, Sum: 60, Until: 3 * day}.Pack()}},
		row{0, entry.Entry{From: ann, To: bob, Amount: 15}},
		row{0, entry.Entry{From: bob, To: ann, Amount: 30, Extras: entry.Extra{Other: sale}.Pack()}},
		row{0, entry.Entry{Kind: entry.Close, From: ann, To: cy}},
		row{0, entry.Entry{From: ann, To: cy, Amount: 70}},
	)
	r.attempts, r.reads = []Attempt{{Key: "unused", Cancels: true, Fields: Fields{From: ann}, Answer: Answer{Reason: "cancelled"}}}, nil
	for i := 3; i < len(r.rows); i++ {
		e := &r.rows[i].Entry
		if e.Stamp, e.AcceptedAt = entry.Stamp(3*day)+entry.Stamp(i), 2*day; i < 9 {
			r.attempts = append(r.attempts, Attempt{Key: string(rune('0' + i)), Fields: *FieldsOf(e), Answer: Answer{Number: entry.Number(i), Final: 3}, Called: int64(2 * i), Returned: int64(2*i + 1)})
		}
	}
	return r
}

func restoreAfter(r *run, kept entry.Number) {
	r.Closings = closing.Closings{{ID: 7, Cuts: []closing.Cut{{Count: kept, Opens: reborn}}}}
}

func TestHoldsRefundsAndChangedAccounts(t *testing.T) {
	for name, c := range map[string]struct {
		spoil func(*run)
		want  Rule
		text  string
	}{
		"a correct run":                  {func(*run) {}, "", ""},
		"a hold is captured twice":       {func(r *run) { r.rows[6].Extras = r.rows[5].Extras }, RuleHold, "not an open hold"},
		"a capture passes its hold":      {func(r *run) { r.rows[5].Amount = 61 }, RuleHold, "doesn't fit"},
		"a capture goes to someone else": {func(r *run) { r.rows[5].To = cy }, RuleHold, "doesn't fit"},
		"a capture comes too late":       {func(r *run) { r.rows[5].AcceptedAt = 3 * day }, RuleHold, "expires"},
		"held money is spent":            {func(r *run) { r.rows[5].Extras = entry.Extras{} }, RuleHold, "on hold"},
		"a refund passes its payment":    {func(r *run) { r.rows[7].Amount = 46 }, RuleRefund, "refunds 46"},
		"a refund goes to someone else":  {func(r *run) { r.rows[7].To = cy }, RuleRefund, "refunds 30"},
		"a refund names no entry":        {func(r *run) { r.rows[7].Extras = entry.Extra{Other: entry.ID{Number: 99}}.Pack() }, RuleRefund, "not in the history"},
		"a limit is passed":              {func(r *run) { r.rows[6].Amount = 16 }, RuleLimit, "to 61"},
		"a closed account pays another":  {func(r *run) { r.rows[9].To = bob }, RuleClosed, "is closed"},
		"a closed account is paid":       {func(r *run) { r.rows[9].From, r.rows[9].To, r.rows[9].Amount = bob, ann, 1 }, RuleClosed, "had closed"},
		"a cancelled key pays":           {func(r *run) { r.attempts[0].Key = "6" }, RuleCancel, "key 6"},

		"a capture comes too late after a restore":      {func(r *run) { restoreAfter(r, 4); r.rows[5].AcceptedAt = 3 * day }, RuleHold, "expires"},
		"a limit is passed after a restore":             {func(r *run) { restoreAfter(r, 5); r.rows[6].Amount = 16 }, RuleLimit, "to 61"},
		"a refund names a lost entry of its own stream": {func(r *run) { restoreAfter(r, 4) }, RuleRefund, "not in the history"},
	} {
		t.Run(name, func(t *testing.T) {
			r := shopRun()
			c.spoil(r)
			if r.judge(t); c.want != "" {
				wantFinding(t, r.Checker, c.want, c.text)
			} else if found := r.Findings(); len(found) > 0 {
				t.Error(found)
			}
		})
	}
}

func TestOnlyForwardingPassesAFreeze(t *testing.T) {
	terms := entry.Extra{Sum: 5, Until: 3 * day}
	hold := entry.Entry{Kind: entry.Hold, From: ann, To: bob, Extras: terms.Pack()}
	terms.Other = entry.ID{Number: 3}
	for last, passes := range map[entry.Entry]bool{
		{From: ann, To: bob, Amount: 5}:                       true,
		{From: ann, To: bob, Amount: 5, Extras: terms.Pack()}: false,
		{From: ann, To: cy, Amount: 5}:                        false,
		{Kind: entry.Withdrawal, From: ann, Amount: 5}:        false,
	} {
		r := shopRun()
		r.rows, r.attempts = r.rows[:3], nil
		for i, e := range []entry.Entry{hold, {Kind: entry.Freeze, From: ann}, {Kind: entry.Close, From: ann, To: bob}, last} {
			e.Stamp, e.AcceptedAt = entry.Stamp(3*day)+entry.Stamp(i), 2*day
			if r.rows = append(r.rows, row{0, e}); i < 3 {
				r.attempts = append(r.attempts, Attempt{Key: e.Kind.String(), Fields: *FieldsOf(&e), Answer: Answer{Number: entry.Number(3 + i), Final: 3}, Called: int64(2 * i), Returned: int64(2*i + 1)})
			}
		}
		if r.judge(t); !passes {
			wantFinding(t, r.Checker, RuleAuthority, "which is frozen")
		} else if found := r.Findings(); len(found) > 0 {
			t.Error(found)
		}
	}
}
