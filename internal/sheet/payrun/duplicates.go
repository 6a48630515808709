package payrun

import (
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

// needsCheck reports whether a row is New, and has not been declared new.
func (r *Row) needsCheck() bool { return r.Status == New && !r.allowed }

func toCheck(rows []*Row) []*Row {
	return slices.DeleteFunc(slices.Clone(rows), func(row *Row) bool { return !row.needsCheck() })
}

// findDuplicates refuses the New rows that repeat a recent payment: one with the same
// payer, payee, amount and text, or one that their own reference made from another payer.
func (r *Run) findDuplicates(ctx context.Context, s *search, rows []*Row) error {
	found := false
	for home := range s {
		if s[home].err != nil {
			return s[home].err
		}
		found = found || len(s[home].found) > 0
	}
	if !found {
		return nil
	}
	var suspects []*Row
	for _, row := range toCheck(rows) {
		if orUnknown(s[row.From.Home()].found, row.likeness()) != nil {
			row.Status = Unsettled
			suspects = append(suspects, row)
		}
	}
	// What the search found may be a row's own payment, which was still on its way when the row was looked up.
	if err := r.recall(ctx, suspects, uncounted); err != nil {
		return err
	}
	ownRows := map[string]*Row{}
	for _, row := range having(Replayed, rows) {
		ownRows[row.ID] = row
	}
	for _, row := range having(New, suspects) {
		for _, spelt := range orUnknown(s[row.From.Home()].found, row.likeness()) {
			if spelt.memo.mayBe(row.Text()) && r.refuseRepeat(row, spelt, ownRows) {
				break
			}
		}
	}
	return r.findOtherPayers(ctx, s, rows, ownRows)
}

// refuseRepeat refuses a row that repeats one of some payments, and reports whether it did.
func (r *Run) refuseRepeat(row *Row, s *spelling, ownRows map[string]*Row) bool {
	// Of the payments that this sheet's rows made, only the oldest is kept, so that many twins cost little.
	for len(s.payments) > 1 && ownRows[s.payments[len(s.payments)-1].id] != nil {
		s.payments = s.payments[:len(s.payments)-1]
	}
	p := s.payments[len(s.payments)-1]
	if twin := ownRows[p.id]; twin != nil && !r.addedSince(row, twin) {
		return false
	}
	with := "the same memo"
	switch {
	case s.memo.unknown:
		with = "remittance text that a restore has lost"
	case row.Text() != row.Memo:
		with = "the same text"
	case row.Text() == "" && row.Details != nil:
		with = "no memo or text"
	}
	message := fmt.Sprintf("%s paid %s to %s with %s at %s, as %s",
		r.Network.FormatAccount(row.From), words.Amount(row.Amount), r.Network.FormatAccount(row.To), with, words.Time(p.accepted.UTC()), p.id)
	if row.Details != nil && row.Details.EndToEndID != "" {
		message += "; another end-to-end id doesn't tell them apart, since a file that is made again may have new ones"
	}
	row.repeats(p.id, message)
	return true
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
