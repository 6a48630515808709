package check

import (
	"slices"
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/closing"
)

// Ann pays Cy 40, and gets 30 back. A restore then makes her payment again under a new id, which Cy refunds too.
func TestRefundsUnderAPaymentsOldAndNewIDsAddUp(t *testing.T) {
	for covers := range entry.Number(2) {
		for second, tooMuch := range map[entry.Amount]bool{10: false, 11: true} {
			r := goodRun()
			r.Closings = closing.Closings{{ID: 7, Cuts: []closing.Cut{{Count: 2, Opens: reborn, Remade: 1, Covers: covers}}}}
			refund := func(amount entry.Amount, of entry.ID) row {
				return row{1, entry.Entry{From: cy, To: ann, Amount: amount, Extras: entry.Extra{Other: of}.Pack()}}
			}
			r.attempts, r.reads, r.rows = nil, nil, slices.Concat(r.rows[:3], []row{{0, entry.Entry{Kind: entry.Cover, To: ann, Amount: 1}}}[:covers], []row{
				{0, entry.Entry{From: ann, To: cy, Amount: 40}},
				refund(30, entry.ID{Number: 3}),
				refund(second, entry.ID{Number: 3 + covers, Incarnation: reborn}),
			})
			for i := 3; i < len(r.rows); i++ {
				r.rows[i].Stamp, r.rows[i].AcceptedAt = entry.Stamp(3*day)+entry.Stamp(i), 2*day
			}
			if r.judge(t); tooMuch {
				wantFinding(t, r.Checker, RuleRefund, "refunds 41")
			} else if found := r.Findings(); slices.ContainsFunc(found, func(f Finding) bool { return f.Rule == RuleRefund }) {
				t.Error(found)
			}
		}
	}
}
