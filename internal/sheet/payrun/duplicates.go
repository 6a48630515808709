package payrun

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/sheet"
)

// allowDuplicates marks the rows that the caller has declared new.
func (r *Run) allowDuplicates(rows []*Row) error {
	matched := map[string]bool{}
	for _, reference := range r.AllowedReferences {
		matched[sheet.Identity(reference)] = false
	}
	for _, row := range rows {
		if _, row.allowed = matched[row.Identity]; row.allowed {
			matched[row.Identity] = true
		}
		row.allowed = row.allowed || r.AllowDuplicate
	}
	for _, reference := range r.AllowedReferences {
		if !matched[sheet.Identity(reference)] {
			return fmt.Errorf("no row has the reference %q, which --allow-duplicate-ref names", reference)
		}
	}
	return nil
}

// toCheck gives the New rows that have not been declared new.
func toCheck(rows []*Row) []*Row {
	return slices.DeleteFunc(having(New, rows), func(row *Row) bool { return row.allowed })
}

// findDuplicates refuses the New rows that repeat a recent payment: one with the same
// payer, payee, amount and memo. Rows that it could not check become Unsettled.
func (r *Run) findDuplicates(ctx context.Context, s *search, rows []*Row) (stuck error) {
	var suspects []*Row
	for _, row := range toCheck(rows) {
		if at := &s[row.From.Home()]; at.err != nil {
			row.Status, stuck = Unsettled, at.err
		} else if at.found[row.likeness()] != nil {
			row.Status, row.attempt = Unsettled, 0
			suspects = append(suspects, row)
		}
	}
	if len(suspects) == 0 {
		return stuck
	}
	// What the search found may be a row's own payment, which was still on its way when the row was looked up.
	stuck = cmp.Or(stuck, r.recall(ctx, suspects, uncounted))
	ownRows := map[string]*Row{}
	for _, row := range having(Replayed, rows) {
		ownRows[row.ID] = row
	}
	for _, row := range having(New, suspects) {
		found := s[row.From.Home()].found
		payments := found[row.likeness()]
		// Of the payments that this sheet's rows made, only the oldest is kept, so that many twins cost little.
		for len(payments) > 1 && ownRows[payments[len(payments)-1].id] != nil {
			payments = payments[:len(payments)-1]
			found[row.likeness()] = payments
		}
		p := payments[len(payments)-1]
		if twin := ownRows[p.id]; twin == nil || r.addedSince(row, twin) {
			row.repeats(p.id, fmt.Sprintf("%s paid %s to %s with the same memo at %s, as %s",
				r.Network.FormatAccount(row.From), words.Amount(row.Amount), r.Network.FormatAccount(row.To), words.Time(p.accepted.UTC()), p.id))
		}
	}
	return stuck
}

func (r *Row) repeats(id, message string) {
	r.settle(Refused, "", api.ReasonPossibleDuplicate, message)
	r.DuplicateOf = id
}

// addedSince reports whether a row is known to have joined the sheet after its twin was paid.
// Twins that were there from the start are two payments, also if a run stopped between them.
func (r *Run) addedSince(row, twin *Row) bool {
	return row.attempt == 0 && r.Payers.get(row.chain).None() && !r.Payers.get(twin.chain).None()
}
