package cli

import (
	"cmp"
	"fmt"
	"io"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/sheet/payrun"
)

// Refused rows beyond these are only counted, and listed by --results.
const (
	maxListedRows = 1000
	maxShownRows  = 20
)

// runReport is the result of paying a sheet. In a dry run, "new" rows are those that would be sent.
type runReport struct {
	Run            string `json:"run"`
	DryRun         bool   `json:"dry_run"`
	Rows           int    `json:"rows"`
	New            int    `json:"new"`
	Replayed       int    `json:"replayed"`
	Refused        int    `json:"refused"`
	Unsettled      int    `json:"unsettled"`
	NewMinor       string `json:"new_minor"`
	ReplayedMinor  string `json:"replayed_minor"`
	RefusedMinor   string `json:"refused_minor"`
	UnsettledMinor string `json:"unsettled_minor"`
	// Reason is why nothing was paid, if a row stopped the run.
	Reason   string       `json:"reason,omitempty"`
	Problems []rowProblem `json:"problems"`
	Warnings []string     `json:"warnings,omitempty"`

	conflicts, duplicates, reserved, newPayers, oldDates int
	keysLost, allowDuplicate                             bool
	lastPaid                                             time.Time
}

type rowProblem struct {
	Row         int    `json:"row"`
	Reference   string `json:"reference"`
	Reason      string `json:"reason"`
	Message     string `json:"message"`
	PaidAs      string `json:"paid_as,omitempty"`
	DuplicateOf string `json:"duplicate_of,omitempty"`
}

func newRunReport(run *payrun.Run, rows []*payrun.Row, dryRun bool) *runReport {
	r := &runReport{
		Run: run.Name, DryRun: dryRun, Rows: len(rows), Problems: []rowProblem{},
		Warnings: run.Warnings(), allowDuplicate: run.AllowDuplicate || run.AllowedReferences != nil, lastPaid: run.LastPaid(),
	}
	var counts [payrun.Refused + 1]int
	var sums [payrun.Refused + 1]entry.Total
	for _, row := range rows {
		counts[row.Status]++
		sums[row.Status].Add(row.Amount)
		switch {
		case row.Conflicts():
			r.conflicts, r.Reason = r.conflicts+1, row.Reason
		case row.DuplicateOf != "":
			r.duplicates, r.Reason = r.duplicates+1, cmp.Or(r.Reason, row.Reason)
			r.keysLost = r.keysLost || row.KeyLost
		case row.Reason == payrun.ReasonRecordMissing:
			r.newPayers, r.Reason = r.newPayers+1, cmp.Or(r.Reason, row.Reason)
		case row.Reason == payrun.ReasonOldPayDate:
			r.oldDates, r.Reason = r.oldDates+1, cmp.Or(r.Reason, row.Reason)
		case row.Stops():
			r.reserved, r.Reason = r.reserved+1, cmp.Or(r.Reason, row.Reason)
		}
	}
	// The rows that stop a run are listed first, or the many rows that were refused only because of them
	// would hide them.
	for _, stoppers := range []bool{true, false} {
		for _, row := range rows {
			if row.Status != payrun.Refused || row.Reason == ledger.BatchRefused.String() || row.Reason == payrun.ReasonRunStopped {
				continue
			}
			if row.Stops() == stoppers && len(r.Problems) < maxListedRows {
				r.Problems = append(r.Problems, rowProblem{row.Row, row.Reference, row.Reason, row.Message, row.ID, row.DuplicateOf})
			}
		}
	}
	r.New, r.NewMinor = counts[payrun.New], sums[payrun.New].String()
	r.Replayed, r.ReplayedMinor = counts[payrun.Replayed], sums[payrun.Replayed].String()
	r.Refused, r.RefusedMinor = counts[payrun.Refused], sums[payrun.Refused].String()
	r.Unsettled, r.UnsettledMinor = counts[payrun.Unsettled], sums[payrun.Unsettled].String()
	return r
}

func (r *runReport) write(w io.Writer) {
	title := "Run"
	if r.DryRun {
		title = "Nothing was paid in this dry run of"
	}
	fmt.Fprintf(w, "%s %s: %d rows.\n\n", title, words.Printable(r.Run), r.Rows)
	line := func(label string, count int, sum string) {
		fmt.Fprintf(w, "%-10s%9d%20s\n", label, count, words.Sum(sum))
	}
	line("new", r.New, r.NewMinor)
	line("replayed", r.Replayed, r.ReplayedMinor)
	line("refused", r.Refused, r.RefusedMinor)
	line("unsettled", r.Unsettled, r.UnsettledMinor)
	if r.Replayed == r.Rows {
		when := "just now" // another command paid them after this one's check
		if !r.lastPaid.IsZero() {
			when = "at " + words.Time(r.lastPaid)
		}
		fmt.Fprintf(w, "\nNothing is left to pay: this run paid its last row %s. New payments need a new run name.\n", when)
	}
	if len(r.Problems)+len(r.Warnings) > 0 {
		fmt.Fprintln(w)
	}
	for _, p := range r.Problems[:min(len(r.Problems), maxShownRows)] {
		fmt.Fprintf(w, "row %d, %s: %s: %s\n", p.Row, words.Printable(p.Reference), p.Reason, words.Printable(p.Message))
	}
	if len(r.Problems) > maxShownRows {
		fmt.Fprintln(w, "There are more; --results FILE lists every row.")
	}
	for _, warning := range r.Warnings {
		fmt.Fprintf(w, "Warning: %s.\n", words.Printable(warning))
	}
}

// verdict gives the command's error. stuck is why rows are unsettled, if any are.
func (r *runReport) verdict(stuck error) error {
	const override = "name it with --allow-duplicate-ref REFERENCE; --allow-duplicate covers every row"
	outcome := "Nothing was paid"
	if r.New > 0 && !r.DryRun { // only if an outpost was restored in the middle of the run
		outcome = "They were not paid"
	}
	switch {
	case r.conflicts > 0:
		return fmt.Errorf("the sheet conflicts with the run %s: %d of %d rows have a reference that it has used for another payment. %s.\n"+
			"If these are new payments, such as another month's, give the run a new name. If not, put those rows and their references back as they were, "+
			"and give anything that is still owed a new reference", words.ShellQuote(r.Run), r.conflicts, r.Rows, outcome)
	case r.duplicates > 0:
		advice := "If they are those payments, delete the rows, or go back to the run name and references that they were paid with"
		if r.keysLost {
			advice = "A restore has lost the record of which rows were paid. Delete one row for each of those payments, and run the sheet again to pay the rest"
		}
		return fmt.Errorf("%s: %d of %d rows repeat payments that were already made. %s.\n%s. If a row is meant to be paid as well, %s",
			api.ReasonPossibleDuplicate, r.duplicates, r.Rows, outcome, advice, override)
	case r.reserved > 0:
		return fmt.Errorf("%s: another run has started to pay %d of the same rows. %s by this one.\n"+
			"Ask who else has this sheet. If that run was interrupted, repeat it with its own name and references. If a row is meant to be paid twice, %s",
			api.ReasonPossibleDuplicate, r.reserved, outcome, override)
	case r.newPayers > 0:
		return fmt.Errorf("%s: the run %s began with another --runs-dir, which knows whether %d rows have changed their payer. %s.\n"+
			"Run it with that folder. If no other account has paid a row, %s", payrun.ReasonRecordMissing, words.ShellQuote(r.Run), r.newPayers, outcome, override)
	case r.oldDates > 0:
		return fmt.Errorf("%s: %d of %d rows have a pay date that is read as over a year ago, and so may be misread. %s.\n"+
			"Write such dates like 2027-03-31. If they really are that old, name their column with --ignore-column", payrun.ReasonOldPayDate, r.oldDates, r.Rows, outcome)
	case stuck != nil:
		promise := "what has been paid is not paid again"
		if r.allowDuplicate {
			promise = "if their outpost has been restored from a backup by then, leave out --allow-duplicate and --allow-duplicate-ref, or rows can be paid twice"
		}
		err := fmt.Errorf("%w\n%d rows are not settled. Run the same command again, with --run %s and the sheet unchanged, until they are; %s", stuck, r.Unsettled, words.ShellQuote(r.Run), promise)
		// A proxy's refusal is a bad value, and a token may expire on the way. Their own codes would say that nothing was paid.
		if badValue(client.Reason(stuck)) || r.New > 0 && !r.DryRun {
			return &exitError{exitUnsettled, err}
		}
		return err
	case r.Refused > 0:
		return fmt.Errorf("%d of %d rows are refused. Fix them and run the same command again, with --retry-refused if the fix was outside the sheet, such as a deposit, or the row has a UETR", r.Refused, r.Rows)
	}
	return nil
}
