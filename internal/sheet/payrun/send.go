package payrun

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"strconv"

	"google.golang.org/protobuf/types/known/timestamppb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/ledger"
)

const batchRefused = "another row of this atomic run was refused"

var (
	// These leave their rows unsettled, as an outage does: the same command pays them.
	errStale = &client.Error{
		Outcome: api.OutcomeUnavailable, Reason: api.ReasonTooLate,
		Message: "since the rows were checked, the outpost has been restored or days have passed by its clock, so they must be checked again",
	}
	errOvertaken = &client.Error{
		Outcome: api.OutcomeUnavailable, Reason: api.ReasonKeyReused,
		Message: "another attempt at this run has used a row's key since the rows were checked, so they must be checked again",
	}

	reasonBatchRefused = ledger.BatchRefused.String()
	reasonInvalidBatch = ledger.InvalidBatch.String()
)

// sender takes one batch of rows at one outpost to the ends of their chains.
type sender struct {
	*Run
	atomic, retry bool
	paying        bool // the rows are the sheet's
	closing       bool // the rows only use keys up
	advance       func(rows int)
	until         *timestamppb.Timestamp // the end of the run's reservations, if these rows need them
	// batchAttempt gives an atomic batch that was refused a new key. Its rows'
	// own keys are what keeps them from being paid twice.
	batchAttempt int
}

func (s *sender) send(ctx context.Context, rows []*Row) error {
	for unsettled := len(rows); len(rows) > 0; unsettled = len(rows) {
		settleAll(rows, Unsettled, "", "")
		response, err := s.payRows(ctx, rows)
		switch wait := client.RetryAfter(err); {
		case wait > longestShareWait && len(rows) > 1 && !s.atomic:
			// A batch is admitted whole, and smaller ones keep the money moving.
			if err := s.send(ctx, rows[:len(rows)/2]); err != nil {
				return err
			}
			rows = rows[len(rows)/2:]
			continue
		case waitForShare(ctx, err):
			continue
		case client.Reason(err) == api.ReasonTooLate:
			return errStale
		case err != nil:
			return err
		case s.atomic && s.retry && response.Reason == api.ReasonKeyReused: // it was refused before an execution date had come
			s.batchAttempt++
			continue
		}
		if len(response.Answers) != len(rows) {
			return errShort
		}
		stuck := putOff(response.Answers)
		if stuck != nil && s.atomic {
			return stuck
		}
		var doubtful []*Row
		for i, answer := range response.Answers {
			rows[i].outstanding = answer.Outcome != api.OutcomeRefused
			if !s.take(rows[i], answer) {
				doubtful = append(doubtful, rows[i])
			}
		}
		if err := cmp.Or(s.examine(ctx, doubtful), stuck); err != nil {
			return err
		}
		rows = s.remaining(rows, response.Answers)
		s.advance(unsettled - len(rows))
	}
	return nil
}

// putOff gives an error if the outpost could not decide a row yet. That passes, as an outage does.
func putOff(answers []*api.Answer) error {
	for _, a := range answers {
		if api.PutOff(a.Reason) {
			return &client.Error{Outcome: api.OutcomeUnavailable, Reason: a.Reason, Message: a.Message}
		}
	}
	return nil
}

func (s *sender) request(rows []*Row) *api.PayBatchRequest {
	request := &api.PayBatchRequest{Payments: make([]*api.Payment, len(rows)), Atomic: s.atomic, NotAfter: s.until}
	request.Incarnation = s.terms[rows[0].From.Home()].incarnation
	request.RunKeys = s.paying && !slices.ContainsFunc(rows, func(row *Row) bool { return !row.claimsReference() })
	slab := make([]api.Payment, len(rows))
	eachOf(len(rows), func(i int) {
		p, row := &slab[i], rows[i]
		p.Key, p.From, p.To = row.Key(), s.Network.FormatAccount(row.From), s.Network.FormatAccount(row.To)
		p.AmountMinor, p.Memo, p.PayeeName = int64(row.Amount), row.Memo, row.PayeeName
		if p.AllowDuplicate = row.allowed; row.Details != nil {
			p.Uetr, p.EndToEndId, p.Remittance = row.Details.UETR.String(), row.Details.EndToEndID, row.Details.Remittance
		}
		request.Payments[i] = p
	})
	if s.atomic && slices.ContainsFunc(rows, func(row *Row) bool { return row.Mask != 0 }) {
		for _, row := range rows {
			request.FingerprintMasks = binary.BigEndian.AppendUint64(request.FingerprintMasks, row.Mask)
		}
	}
	if s.atomic {
		request.Key = batchKeyStem(request.Payments, func(i int) ledger.ReleaseTime { return rows[i].date() }) + strconv.Itoa(s.batchAttempt)
	}
	return request
}

// take settles a row by its answer, unless that needs a closer look.
func (s *sender) take(row *Row, a *api.Answer) bool {
	switch {
	case a.Outcome == api.OutcomeAccepted && s.paidByAnother(row, a):
		row.settle(Replayed, a.Id, "", "")
	case a.Outcome == api.OutcomeAccepted:
		row.settle(New, a.Id, "", "")
	case a.Reason == reasonBatchRefused || a.Reason == reasonInvalidBatch:
		row.settle(Refused, "", reasonBatchRefused, batchRefused)
	case api.PutOff(a.Reason): // it stays unsettled
	case answersInDoubt(a):
		row.settle(Unsettled, "", ReasonInDoubt, unconfirmedRefusal)
		return false
	case a.Reason == api.ReasonPossibleDuplicate:
		row.repeatsLostKey(a.DuplicateOf, a.Matches)
	case a.Replayed || a.Reason == api.ReasonKeyReused:
		row.settle(Unsettled, "", a.Reason, a.Message)
		return false
	case a.Outcome == api.OutcomeRefused && !s.atomic, a.Reason == api.ReasonPayerChanged: // an atomic batch's refusal leaves its rows' keys unused
		row.refuse(a.Reason, a.Message)
	default:
		row.settle(Refused, "", a.Reason, a.Message)
	}
	return true
}

// examine deals with rows whose keys were used before, and didn't pay them as
// they stand. It settles each, or moves it on to its next attempt.
//
// Only a closer moves on. A payment's key was unused at the check, and whoever has had
// it refused since may have given up its reservation, or paid it from another payer.
func (s *sender) examine(ctx context.Context, rows []*Row) error {
	// An answer is not enough to move on: a reused key may have paid, and an
	// atomic batch's refusal may be that of its own key, with the row's still unused.
	earlier, err := s.lookUp(ctx, rows, 0)
	if err != nil {
		return err
	}
	var standing, passed []*Row
	for i, row := range rows {
		switch edited := row.Reason == api.ReasonKeyReused; {
		case earlier[i].Outcome == api.OutcomeAccepted:
			s.paidBefore(row, earlier[i])
		case !isRefused(earlier[i]):
			row.Status = Refused
		case !edited && s.paying && !s.atomic && s.mayHaveUsed(row): // the refusal may answer this very retry
			standing = append(standing, row)
		case edited || s.retry:
			passed = append(passed, row)
		default:
			standing = append(standing, row)
		}
	}
	// An earlier run may have retried a refusal, and then the next attempt has the last word.
	later, err := s.lookUp(ctx, standing, 1)
	if err != nil {
		return err
	}
	for i, row := range standing {
		if !isUsed(later[i]) {
			row.Status = Refused
		} else {
			passed = append(passed, row)
		}
	}
	if len(passed) > 0 && !s.closing {
		settleAll(passed, Unsettled, "", "")
		return errOvertaken
	}
	for _, row := range passed {
		row.attempt++
	}
	return nil
}

// remaining gives the rows to send next.
func (s *sender) remaining(rows []*Row, answers []*api.Answer) []*Row {
	var next []*Row
	again, refusedBefore := false, false
	for i, row := range rows {
		// A row whose payee_name was edited after it was paid makes an atomic batch invalid, and must leave it.
		leaves := row.Status == Replayed && answers[i].Outcome != api.OutcomeAccepted
		if row.Status == Unsettled || s.atomic && !leaves {
			next = append(next, row)
		}
		again = again || row.Status == Unsettled || leaves
		refusedBefore = refusedBefore || row.Status == Refused && (answers[i].Replayed || answersInDoubt(answers[i]))
	}
	switch {
	case again:
		return next
	case s.atomic && s.retry && refusedBefore && !slices.ContainsFunc(rows, (*Row).Conflicts):
		s.batchAttempt++
		return next
	}
	return nil
}
