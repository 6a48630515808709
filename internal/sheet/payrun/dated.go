package payrun

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/ledger"
)

// payRows sends rows of one outpost as a batch, which is a dated one if any of them has a release time.
func (s *sender) payRows(ctx context.Context, rows []*Row) (*api.PayBatchResponse, error) {
	home, request := s.Outposts[rows[0].From.Home()], s.request(rows)
	if !slices.ContainsFunc(rows, func(row *Row) bool { return row.Release != 0 }) {
		return WithTimeFor(len(rows), home.PayBatch)(ctx, request)
	}
	return WithTimeFor(len(rows), home.PayDatedBatch)(ctx, request.WithDates(func(i int, p *api.DatedPayment) {
		p.ReleaseAt, p.ReleaseAfter = rows[i].Release.Fields()
	}))
}

// TimeAt gives the time at a payer's home, which alone says whether a date of that payer's has come. MayPay must allow the payer.
func (r *Run) TimeAt(ctx context.Context, payer entry.Account) (time.Time, error) {
	status, err := r.currentStatus(ctx, payer, "clock")
	if err == nil && status.GetClock() == nil {
		err = errors.New("its clock is not set")
	}
	if err != nil {
		return time.Time{}, fmt.Errorf("its dates can't be checked without the time at %s: %w", r.Network.Name(payer.Home()), err)
	}
	return status.Clock.AsTime().Local(), nil
}

// date is the row's release time or execution date. Its passing is no edit, so it must not have a refusal tried again.
func (r *Row) date() ledger.ReleaseTime { return cmp.Or(r.Release, r.PastRelease) }

// otherRelease says how the release time of the entry that paid a row is not the row's, or gives "".
func otherRelease(row *Row, e *api.Entry) string {
	switch at := e.GetReleaseAt().AsTime(); {
	case row.hasSender(): // the sender's retry may have had a wait, or a time that the sheet left out as past
		return ""
	case e.GetReleaseAt() == nil && row.Release == 0:
		return ""
	case e.GetReleaseAt() == nil:
		return "with no release time"
	case row.Release == ledger.ReleaseAt(entry.TimeOf(at)), row.Release == ledger.ReleaseAfter(at.Sub(e.AcceptedAt.AsTime())):
		return ""
	case row.PastRelease == ledger.ReleaseAt(entry.TimeOf(at)):
		return ""
	default:
		return "for release at " + words.Time(at)
	}
}

// paidLater reports whether a row's release was as it is now, although its payment was accepted later than it was first sent.
// A restore remakes a payment with its first release time, and the sheet of lost payments gives that time, or none once it has passed.
func (r *Run) paidLater(row *Row, paid *api.LookUpKeysResponse_Result) bool {
	asPaid := Row{Payment: row.Payment}
	if asPaid.Memo, asPaid.Details = paid.Entry.GetMemo(), detailsOf(paid.Entry); asPaid.fingerprint() == paid.Fingerprint {
		return true
	}
	if row.Release == 0 || !r.terms[row.From.Home()].restored() {
		return false
	}
	latest, refusal := row.Release.From(entry.TimeOf(paid.Entry.GetAcceptedAt().AsTime()))
	if paid.Entry.GetReleaseAt() == nil {
		return refusal == ledger.ReleaseInPast
	}
	at := entry.TimeOf(paid.Entry.ReleaseAt.AsTime())
	asPaid.Release, asPaid.PayeeName = ledger.ReleaseAt(at), ""
	_, wait := row.Release.Fields()
	return wait != nil && at <= latest && asPaid.fingerprint() == paid.Fingerprint
}

// releaseWarnings names the rows whose release times their outposts would refuse now.
func (r *Run) releaseWarnings(statuses map[entry.Outpost]*api.Status, rows []*Row) (warnings []string) {
	for _, row := range rows {
		if row.Release == 0 {
			continue
		}
		home := row.From.Home()
		now := entry.TimeOf(statuses[home].GetClock().AsTime())
		switch _, refusal := row.Release.From(now); refusal {
		case ledger.ReleaseInPast:
			warnings = append(warnings, fmt.Sprintf("row %d: its release time has passed, since it is %s at %s", row.Row, words.Time(now.UTC()), r.Network.Name(home)))
		case ledger.ReleaseTooFar:
			warnings = append(warnings, fmt.Sprintf("row %d: its release time is over five years ahead", row.Row))
		}
	}
	return warnings
}
