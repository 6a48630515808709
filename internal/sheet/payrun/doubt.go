package payrun

import (
	"cmp"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
)

// NoteAttempt must be the OnAttempt of the run's clients. When an answer is lost, the client's retry
// gets a replay. The run found those rows unpaid just before, so they still count as new.
func (r *Run) NoteAttempt(a client.Attempt) {
	if !a.InDoubt() {
		return
	}
	switch batch := a.Request.(type) {
	case *api.PayBatchRequest:
		for _, p := range batch.Payments {
			r.unanswered.Store(p.Key, nil)
		}
	case *api.PayDatedBatchRequest:
		for _, p := range batch.Payments {
			r.unanswered.Store(p.Payment.Key, nil)
		}
	}
}

// paidByAnother reports whether an accepted answer replays a payment that this run can't have made.
func (r *Run) paidByAnother(row *Row, a *api.Answer) bool {
	return a.Replayed && !r.mayHaveUsed(row)
}

// mayHaveUsed reports whether this run has sent the row's key in an attempt that got no answer.
func (r *Run) mayHaveUsed(row *Row) bool {
	_, own := r.unanswered.Load(row.Key())
	return own
}

// isRefused reports whether a key has a refusal. One that a restore has left in doubt counts, since it too keeps the key from being used.
// If that request was paid on a disk that is gone, its entry is lost or has no key, and the next attempt is checked against those that have none.
func isRefused(earlier *api.LookUpKeysResponse_Result) bool {
	return earlier.Outcome == api.OutcomeRefused || earlier.InDoubt
}

func isUsed(earlier *api.LookUpKeysResponse_Result) bool {
	return earlier.Outcome != "" || earlier.InDoubt
}

// refusalReason is that of a key which isRefused.
func refusalReason(earlier *api.LookUpKeysResponse_Result) string {
	return cmp.Or(earlier.Reason, ReasonInDoubt)
}

// answersInDoubt reports whether an answer stands in for a refusal that is in doubt.
func answersInDoubt(a *api.Answer) bool {
	return a.Reason == api.ReasonPossibleDuplicate && a.DuplicateOf == ""
}

const unconfirmedRefusal = "a restore has left its refusal in doubt, and the outpost has no such payment; it is tried again only with --retry-refused"

// weighDoubt refuses a New row whose last refusal is in doubt, unless it is asked for again and can't have been paid.
func (r *Run) weighDoubt(row *Row, retry bool) {
	switch {
	case row.edited && !row.allowed && r.lostKeys(row.From.Home()):
		row.settle(Refused, "", ReasonInDoubt,
			"it may have been paid before a restore, and has been edited since; if the payer's statement doesn't have it, name it with --allow-duplicate-ref")
	case !row.surelyEdited() && !retry:
		row.settle(Refused, "", ReasonInDoubt, unconfirmedRefusal)
	default:
		return
	}
	row.backToRefusal()
}
