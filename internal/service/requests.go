package service

import (
	"cmp"
	"context"
	"errors"
	"math"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/query"
	"meridian.example/meridian/internal/ledger/request"
	"meridian.example/meridian/internal/service/rpc"
)

// defaultRequestTime outlasts a conjunction.
const defaultRequestTime = 30 * 24 * time.Hour

func (s *payments) RequestPayment(ctx context.Context, in *api.PaymentRequest) (*api.Answer, error) {
	wait := durationOr(in.ExpiresAfter, defaultRequestTime)
	if wait <= 0 || wait > request.MaxReleaseAhead {
		return nil, malformed("a request to pay must expire in the future, and within five years")
	}
	r, problem := s.paymentRequest(ctx, callerOf(ctx), &api.Payment{
		Key: in.Key, From: in.Payee, To: in.Payer, AmountMinor: in.AmountMinor, Memo: in.Memo, PayeeName: in.PayerName,
		AllowDuplicate: in.AllowDuplicate, Uetr: in.Uetr, EndToEndId: in.EndToEndId, Remittance: in.Remittance,
	})
	switch {
	case problem == errNotYours:
		return nil, rpc.Problemf(api.ReasonForbidden, "this token may ask for money only for its own accounts")
	case problem != nil:
		return nil, problem
	case r.From == r.To:
		return nil, malformed("an account can't ask itself for money")
	}
	r.Kind, r.Release = entry.Ask, ledger.ReleaseAfter(wait)
	took, err := s.timeFloods(ctx, &r)
	if err != nil {
		return nil, err
	}
	return s.submitSequel(ctx, apiconnect.LedgerRequestPaymentProcedure, in, took, r)
}

// timeFloods gives the time of the look-ups that every replica will make for a request to pay. The request needs nothing
// that they find, so if long reads leave them no room, it counts as the costliest kind and is not turned away.
func (s *payments) timeFloods(ctx context.Context, r *ledger.Request) (time.Duration, error) {
	took, err := scan(ctx, s.reading, func(l *ledger.Queries) (time.Duration, error) {
		began := time.Now()
		_, err := l.Floods(r.From, r.To)
		return time.Since(began), err
	})
	if problem, ok := errors.AsType[*rpc.Problem](err); ok && (problem.Reason == api.ReasonOverloaded || problem.Reason == api.ReasonRateLimited) {
		return math.MaxInt64, nil
	}
	return took, err
}

func (s *payments) PayRequest(ctx context.Context, in *api.RequestAnswer) (*api.Answer, error) {
	ask, r, err := s.answering(ctx, in)
	if err != nil {
		return nil, err
	}
	r.Kind, r.Amount, r.Memo, r.Details = request.Honour, ask.Extras.Fields().Sum, cmp.Or(in.Memo, ask.Memo), ask.Details.OrNil()
	return s.submitSequel(ctx, apiconnect.LedgerPayRequestProcedure, in, ask.took, r)
}

func (s *payments) DeclineRequest(ctx context.Context, in *api.RequestAnswer) (*api.Answer, error) {
	ask, r, err := s.answering(ctx, in)
	if err != nil {
		return nil, err
	}
	return s.submitSequel(ctx, apiconnect.LedgerDeclineRequestProcedure, in, ask.took, r)
}

// answering finds a request to pay that the caller may answer, and drafts its decline.
func (s *payments) answering(ctx context.Context, in *api.RequestAnswer) (ask namedEntry, r ledger.Request, err error) {
	switch ask, err = s.namedAgain(ctx, in.Id, in.Key, entry.Ask); {
	case err != nil:
	case ask.Kind != entry.Ask:
		err = rpc.Problemf(request.UnknownRequest.String(), "%s is an entry of the kind %q, and not a request to pay", in.Id, ask.Kind)
	case !callerOf(ctx).May(token.Pay, ask.To):
		err = rpc.Problemf(api.ReasonForbidden, "only a token that may pay from %s can answer %s", s.net().FormatAccount(ask.To), in.Id)
	}
	return ask, ledger.Request{Kind: entry.Decline, From: ask.To, To: ask.From, Of: new(ask.ID()), Key: in.Key, Memo: in.Memo, AllowDuplicate: in.AllowDuplicate}, err
}

func (s *queries) ListRequests(ctx context.Context, in *api.ListRequestsRequest) (*api.RequestList, error) {
	account, at, limit, err := s.homeList(ctx, apiconnect.LedgerListRequestsProcedure, in)
	if err != nil {
		return nil, err
	}
	var found query.RequestPage
	page, err := scan(ctx, s.reading, withDetails(ctx, func(l *ledger.Queries) (_ ledger.Page, err error) {
		found, err = l.Requests(account, in.All, at.place, limit)
		return found.Page, err
	}))
	if err != nil {
		return nil, s.aboutAccount(in.Account, err)
	}
	out := &api.RequestList{NextPage: cursor{label: at.label, place: page.Next}.encode(), FinalPosition: uint64(page.FinalPosition)}
	for i, e := range s.entries(page.Rows) {
		listed := &api.RequestList_Request{Entry: e, PayeeName: found.Senders[i]}
		listed.RequestState, listed.EndedBy = s.outcome(found.Outcomes[i])
		out.Requests = append(out.Requests, listed)
	}
	return out, nil
}

func (s *wording) outcome(o query.Outcome) (state, endedBy string) {
	if o.Answer != (entry.ID{}) {
		endedBy = s.net().FormatID(o.Answer)
	}
	return o.State.String(), endedBy
}
