package payrun

import (
	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
)

// NoteAttempt must be the OnAttempt of the run's clients. When an answer is lost, the client's retry
// gets a replay. The run found those rows unpaid just before, so they still count as new.
func (r *Run) NoteAttempt(a client.Attempt) {
	if batch, ok := a.Request.(*api.PayBatchRequest); ok && a.InDoubt() {
		for _, p := range batch.Payments {
			r.unanswered.Store(p.Key, nil)
		}
	}
}

// paidByAnother reports whether an accepted answer replays a payment that this run can't have made.
func (r *Run) paidByAnother(row *Row, a *api.Answer) bool {
	if !a.Replayed {
		return false
	}
	_, own := r.unanswered.Load(row.Key())
	return !own
}
