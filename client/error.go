package client

import (
	"context"
	"errors"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/service/rpc"
)

// Error is a call that got no answer. A refusal is an answer, not an Error.
type Error struct {
	// Outcome is api.OutcomeInvalid, api.OutcomeUnavailable or, if any attempt
	// at a write may have taken effect, api.OutcomeUnknown.
	Outcome string
	// Reason is stable, such as api.ReasonNoMajority or api.ReasonKeyReused.
	Reason  string
	Message string
	// RetryAfter comes with api.ReasonRateLimited: how long to wait before sending the call again.
	RetryAfter time.Duration
	// Matches comes with api.ReasonPossibleDuplicate, and DuplicateOf is the id of the newest. None is known to be this request's.
	Matches     *api.Matches
	DuplicateOf string
	// FirstAnswer comes with api.ReasonKeyReused, unless it is not known.
	FirstAnswer *api.FirstAnswer
	// KeyMayBeLost can come with api.ReasonNotFound: the outpost has been restored, so the key may have had an answer, and may even have been paid.
	KeyMayBeLost bool
	// Approval comes with api.ReasonApprovalNeeded. Once it is approved, make the same call with its key.
	Approval *api.Approval
	cause    error  // the context's error, if that ended the call
	earlier  *Error // the last answer that was heard, if this is none
}

func errorOf(p *rpc.Problem) *Error {
	return &Error{
		Outcome: p.Outcome(), Reason: p.Reason, Message: p.Message, RetryAfter: p.RetryAfter,
		Matches: p.Matches, DuplicateOf: p.DuplicateOf, FirstAnswer: p.FirstAnswer, KeyMayBeLost: p.KeyMayBeLost, Approval: p.Approval,
	}
}

func notSent(ctx context.Context) *Error {
	return &Error{Outcome: api.OutcomeUnavailable, Reason: api.ReasonUnreachable, Message: whyEnded(ctx) + " before it was sent", cause: ctx.Err()}
}

// whyEnded says what ended a call on the caller's side.
func whyEnded(ctx context.Context) string {
	switch {
	case errors.Is(ctx.Err(), context.DeadlineExceeded):
		return "the call's deadline passed"
	case ctx.Err() != nil:
		return "the call was cancelled"
	}
	return "the client was closed"
}

// endedBy gives a copy of e whose call was ended by cause, which may be nil.
func (e *Error) endedBy(cause error) *Error {
	ended := *e
	ended.cause = cause
	return &ended
}

// silent reports whether e tells nothing of the outpost's state.
func (e *Error) silent() bool {
	return e.Reason == api.ReasonUnknown || e.Reason == api.ReasonUnreachable
}

// after gives e as it follows an earlier failure, which may be nil. A deadline can cut any retry
// short, so a silent error repeats the last answer. Its outcome and reason stay its own.
func (e *Error) after(earlier *Error) *Error {
	if earlier != nil && earlier.silent() {
		earlier = earlier.earlier
	}
	if earlier == nil || !e.silent() || e.earlier != nil {
		return e
	}
	told := *e
	told.Message, told.earlier = e.Message+"; an earlier attempt got "+earlier.Error(), earlier
	return &told
}

func (e *Error) Error() string { return e.Reason + ": " + e.Message }

// Unwrap gives the context's error, if that is what ended the call.
func (e *Error) Unwrap() error { return e.cause }

// Unsettled reports whether err calls for another try with the same key.
func Unsettled(err error) bool {
	e, ok := errors.AsType[*Error](err)
	return ok && e.Outcome != api.OutcomeInvalid
}

// Reason gives the stable reason of a call's error, or "" if it has none.
func Reason(err error) string {
	if e, ok := errors.AsType[*Error](err); ok {
		return e.Reason
	}
	return ""
}

// RetryAfter gives how long a call that failed as rate_limited should wait, or 0 for any other error.
func RetryAfter(err error) time.Duration {
	if e, ok := errors.AsType[*Error](err); ok {
		return e.RetryAfter
	}
	return 0
}
