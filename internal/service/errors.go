package service

import (
	"context"
	"errors"
	"net/http"
	"strings"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/oversight"
	"meridian.example/meridian/internal/ledger/request"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/service/rpc"
)

// failures gives errors their reasons, and counts them.
type failures struct {
	*local
	metrics *metrics
}

var errorWriter = connecthttp.NewErrorWriter()

// reasons is searched in order, so an error that may have taken effect comes first.
var reasons = []struct {
	err    error
	reason string
}{
	{replica.ErrUnknown, api.ReasonUnknown},
	{replica.ErrNotLeader, api.ReasonNotLeader},
	{replica.ErrNoMajority, api.ReasonNoMajority},
	{replica.ErrOverloaded, api.ReasonOverloaded},
	{replica.ErrDiskFull, api.ReasonDiskFull},
	{replica.ErrHalted, api.ReasonHalted},
	{ledger.ErrGuarding, api.ReasonHalted},
	{replica.ErrTooLate, api.ReasonTooLate},
	{replica.ErrRestored, api.ReasonTooLate},
	{replica.ErrUnavailable, api.ReasonNoMajority},
	{ledger.ErrRevoked, api.ReasonTokenRevoked},
	{oversight.ErrNeedsPerson, api.ReasonForbidden},
	{ledger.ErrBadBatch, api.ReasonMalformed},
	{ledger.ErrBadCursor, api.ReasonMalformed},
	{ledger.ErrBackwards, api.ReasonMalformed},
	{ledger.ErrNotFound, api.ReasonNotFound},
	{ledger.ErrNotFinal, api.ReasonNotFinal},
	{ledger.ErrRestored, api.ReasonHistoryChanged},
	{ledger.ErrLateCredit, api.ReasonLateCredit},
	{ledger.ErrKeyReused, api.ReasonKeyReused},
	{ledger.ErrNotUpgraded, api.ReasonRejected},
	{ledger.ErrControl, api.ReasonRejected},
}

// explain gives every failed call a stable reason.
func (s *failures) explain(next connect.ServerFunc) connect.ServerFunc {
	return func(ctx context.Context, spec connect.Spec, stream connect.ServerStream) error {
		err := callerOf(ctx).Conclude(ctx, next(ctx, spec, stream))
		if err == nil || connect.CodeOf(err) == connect.CodeUnimplemented {
			return err
		}
		problem := s.problemOf(spec.Procedure, err)
		s.metrics.failed(spec.Procedure, problem.Reason)
		if problem.Reason == api.ReasonMalformed {
			callerOf(ctx).ChargeAsMalformed()
		}
		return problem.Wire()
	}
}

func (s *failures) problemOf(procedure string, err error) *rpc.Problem {
	if problem, ok := errors.AsType[*rpc.Problem](err); ok {
		return problem
	}
	if wire, ok := errors.AsType[*connect.Error](err); ok { // from reading the request or writing the response
		switch wire.Code() {
		case connect.CodeResourceExhausted:
			return rpc.TooLarge(procedure)
		case connect.CodeInvalidArgument:
			return rpc.Problemf(api.ReasonMalformed, "%s", wire.Message())
		default:
			return rpc.Problemf(api.ReasonUnknown, "%v", wire)
		}
	}
	// A wait that its caller cut short returns the same error as one that lost its leader.
	// The cause is certain only for a read that has no majority to wait for.
	switch {
	case errors.Is(err, replica.ErrUnavailable) && !s.node.Standing().HasMajority:
	case errors.Is(err, context.DeadlineExceeded):
		return rpc.Problemf(api.ReasonUnknown, "the call's deadline passed before its answer was ready; allow it more time")
	case errors.Is(err, context.Canceled):
		return rpc.Problemf(api.ReasonUnknown, "the call was cancelled before its answer was ready; keep both halves of the connection open until then")
	}
	for _, r := range reasons {
		if errors.Is(err, r.err) {
			return rpc.Problemf(r.reason, "%s", strings.TrimPrefix(err.Error(), ledger.ErrControl.Error()+": "))
		}
	}
	s.log.Error("call failed", "procedure", procedure, "error", err)
	return rpc.Problemf(api.ReasonInternal, "this replica failed, and its log says why")
}

func malformed(format string, args ...any) *rpc.Problem {
	return rpc.Problemf(api.ReasonMalformed, format, args...)
}

// advice puts the reasons of answers in words.
var advice = map[ledger.Reason]string{
	ledger.InsufficientFunds: "the account has too little available; credits from other outposts count once they are final",
	ledger.UnknownPayee:      "this outpost knows of no such payee; one opened elsewhere takes light time to be known",
	ledger.UnknownAccount:    "there is no such account at this outpost",
	ledger.Frozen:            "the account is frozen",
	ledger.PayeeNameMismatch: "the payee's account has another name; check its number",
	ledger.AccountExists:     "that account is open already",
	ledger.DepositLimit:      "this would pass the bank's limit on net deposits, or the outpost's on all deposits; after a restore, an operator must give the bank its limit again",
	ledger.NoAccountNumbers:  "this outpost or bank has no account numbers left; after a restore, a bank must name the account, or be issued a token with --unused-accounts",
	ledger.BatchRefused:      "another payment of the atomic batch was refused, so the batch did not pay this one, or use its own key",
	ledger.InvalidDetails:    "a UETR is a UUID of version 4, an end-to-end id has up to 35 characters, and remittance text up to 140",
	ledger.ReleaseInPast:     "the release time has passed, by the outpost's clock; give a later one, or none to pay at once",
	ledger.ReleaseTooFar:     "the release time is over five years ahead",
	request.ClockInDoubt:     "the outpost's clock may be behind, so it can't count a wait or tell whether a hold has expired until it hears another outpost or an operator runs `meridian clock accept`; a dated payment can give a time instead",
	request.PayeeInDoubt:     "the payee's outpost is being restored, and whether it has that account is not known yet; send this again with the same key once the restore is over",
	request.Cancelled:        "the key was cancelled, so it pays nothing",
	request.UnknownHold:      "this outpost has no such hold",
	request.HoldEnded:        "the hold has been captured or released already",
	request.HoldExpired:      "the hold has expired, and its money is free again",
	request.ExceedsHold:      "that is more than the hold reserves",
	request.NotRefundable:    "only a payment can be refunded or returned, and not a refund or a return",
	request.NotSpendable:     "the payment can be paid back only once its payee can spend it, and any backlog that it came ahead of has arrived",
	request.ExceedsPayment:   "that is more than is left of the payment after its earlier refunds and returns",
	request.TooManyRefunds:   "a payment can have at most 1,000 refunds, and 1,000 returns beyond those",
	request.UnknownRequest:   "this account has had no such request to pay",
	request.RequestAnswered:  "the request has been paid or declined already",
	request.RequestExpired:   "the request has expired; its payee can send a new one",
	request.TooManyRequests:  "one account can have 20 unpaid requests with another, and 100 in all; each counts until it has expired and is a day old",
	request.RequestInDoubt:   "the request came ahead of a backlog, or its outpost is being restored; send this again later with the same key",
	request.AccountClosed:    "the account is closed",
	request.PayeeClosed:      "the payee's account is closed",
	request.OutpostLeaving:   "this outpost is leaving the network, so it opens no more accounts",
	request.DailyLimit:       "this would pass the account's daily limit, which starts afresh at midnight UTC",
	request.FrozenByOperator: "an operator has frozen the account, so only an operator can unfreeze it, close it or return its credits",
	request.SetByOperator:    "an operator has limited or closed the account, so only an operator can loosen the limit or close it",
	ledger.WrongOutpost:      "the account's home is another outpost; send the request there",
	ledger.InvalidKey:        "a key is 1 to 64 printable ASCII characters",
	ledger.InvalidAmount:     "an amount is a positive whole number of minor units",
	ledger.InvalidMemo:       `a memo or name is up to 140 characters of valid UTF-8, and only a restore may name an account "` + entry.UnclaimedName + `"`,
	ledger.InvalidAccount:    "an account is <outpost>:<number>",
	ledger.PayerChanged:      "this run's reference has been paid from another account; if that was another payment, give the row a new reference",
	ledger.InvalidBatch:      "another payment of the atomic batch is invalid",
}

// refuse answers a call that reaches no handler. On HTTP/2 the body may be left out, so a header has the reason too.
func refuse(w http.ResponseWriter, r *http.Request, problem *rpc.Problem) {
	w.Header().Set(rpc.HeaderReason, problem.Reason)
	_ = errorWriter.Write(w, r, problem.Wire()) // a caller that has gone needs no answer
}
