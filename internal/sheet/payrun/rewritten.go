package payrun

import (
	"context"
	"fmt"
	"slices"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/sheet"
)

// findRewritten refuses the New rows whose references a spreadsheet may have turned into dates, however long ago they were paid.
// Such a reference is new to the run, and one that has left the sheet made the same payment. The memo may have become a date too.
func (r *Run) findRewritten(ctx context.Context, rows []*Row) error {
	if !slices.ContainsFunc(rows, (*Row).needsCheck) {
		return nil
	}
	gone := r.Payers.without(rows)
	if len(gone) == 0 {
		return nil
	}
	suspects, payers := map[likeness][]*Row{}, map[entry.Account]bool{}
	for _, row := range toCheck(rows) {
		if r.Payers.get(row.chain).None() && sheet.CouldBeDate(row.Identity) {
			like := likeness{from: row.From, to: row.To, amount: row.Amount}
			suspects[like], payers[row.From] = append(suspects[like], row), true
		}
	}
	gone = slices.DeleteFunc(gone, func(probe *Row) bool { return !payers[probe.From] })
	return r.byOutpost(gone, func(probes []*Row) error {
		return r.walk(ctx, probes, func(probe *Row, _ uint32, answer *api.LookUpKeysResponse_Result) {
			if e := answer.Entry; answer.Outcome == api.OutcomeAccepted {
				to, _ := r.Network.ParseAccount(e.GetTo()) // one that doesn't parse is like no row's
				r.refuseRewritten(suspects[likeness{from: probe.From, to: to, amount: entry.Amount(e.GetAmountMinor())}], e)
			}
		})
	})
}

func (r *Run) refuseRewritten(rows []*Row, e *api.Entry) {
	for _, row := range rows {
		if paid := textOf(e); row.Status == New && (paid.mayBe(row.Text()) || sheet.CouldHaveBecome(paid.text, row.Text())) {
			row.repeats(e.Id, fmt.Sprintf("this run paid %s to %s at %s, as %s, under a reference that is no longer in the sheet; a spreadsheet may have turned that into this one",
				words.Amount(row.Amount), e.To, words.Time(e.AcceptedAt.AsTime()), e.Id))
		}
	}
}
