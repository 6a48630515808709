package service

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/request"
	"meridian.example/meridian/internal/service/rpc"
)

const defaultHoldTime = 7 * 24 * time.Hour

// submitStrictly is submitOne for a request whose unknown fields may be conditions.
func (s *payments) submitStrictly(ctx context.Context, procedure string, in proto.Message, r ledger.Request) (*api.Answer, error) {
	if len(in.ProtoReflect().GetUnknown()) > 0 {
		return nil, errUnknownField
	}
	answer, err := s.submitOne(ctx, procedure, in, r)
	if err == nil {
		callerOf(ctx).WaiveRecorded(answer)
	}
	return answer, err
}

func (s *payments) PlaceHold(ctx context.Context, in *api.PlaceHoldRequest) (*api.Answer, error) {
	wait := durationOr(in.ExpiresAfter, defaultHoldTime)
	switch {
	case in.Payment == nil:
		return nil, malformed(`a hold has its key, accounts and amount in the field "payment"`)
	case in.Payment.HasUnknownFields():
		return nil, errUnknownField
	case wait <= 0 || wait > request.MaxReleaseAhead:
		return nil, malformed("a hold must expire in the future, and within five years")
	}
	r, problem := s.paymentRequest(ctx, callerOf(ctx), in.Payment)
	if problem != nil {
		return nil, problem
	}
	r.Kind, r.Release = entry.Hold, ledger.ReleaseAfter(wait)
	return s.submitStrictly(ctx, apiconnect.LedgerPlaceHoldProcedure, in, r)
}

func (s *payments) CaptureHold(ctx context.Context, in *api.CaptureHoldRequest) (*api.Answer, error) {
	hold, r, err := s.ending(ctx, in.Id)
	if err = cmp.Or(err, checkPart(in.AmountMinor)); err != nil {
		return nil, err
	}
	var problem *rpc.Problem
	if r.Details, problem = detailsOf(in); problem != nil {
		return nil, problem
	}
	r.Kind, r.Key, r.AllowDuplicate = request.Capture, in.Key, in.AllowDuplicate
	r.Amount, r.Memo = cmp.Or(entry.Amount(in.GetAmountMinor()), hold.Reserves()), cmp.Or(in.Memo, hold.Memo)
	return s.submitSequel(ctx, apiconnect.LedgerCaptureHoldProcedure, in, hold.took, r)
}

func (s *payments) ReleaseHold(ctx context.Context, in *api.ReleaseHoldRequest) (*api.Answer, error) {
	hold, r, err := s.ending(ctx, in.Id)
	if err != nil {
		return nil, err
	}
	r.Kind, r.Key, r.AllowDuplicate = entry.Void, in.Key, in.AllowDuplicate
	return s.submitSequel(ctx, apiconnect.LedgerReleaseHoldProcedure, in, hold.took, r)
}

// checkPart keeps an amount that a till has worked out as 0 from meaning all.
func checkPart(amount *int64) error {
	if amount != nil && *amount <= 0 {
		return rpc.Problemf(ledger.InvalidAmount.String(), "%s; leave it out for the whole amount", advice[ledger.InvalidAmount])
	}
	return nil
}

// ending finds a hold that the caller may end, and begins the request to do so.
func (s *payments) ending(ctx context.Context, id string) (hold namedEntry, r ledger.Request, err error) {
	hold, err = s.named(ctx, id)
	who := callerOf(ctx)
	byPayee := !who.May(token.Pay, hold.From)
	switch {
	case err != nil:
	case hold.Kind != entry.Hold:
		err = rpc.Problemf(request.UnknownHold.String(), "%s is an entry of the kind %q, and not a hold", id, hold.Kind)
	case hold.Outpost != s.home:
		err = rpc.Problemf(api.ReasonWrongOutpost, "only its payer's home, %s, can end that hold", s.net().Name(hold.Outpost))
	case byPayee && !who.May(token.Pay, hold.To):
		err = errNotYours
	}
	return hold, ledger.Request{From: hold.From, To: hold.To, Of: new(hold.ID()), ByPayee: byPayee}, err
}

func (s *payments) Refund(ctx context.Context, in *api.RefundRequest) (*api.Answer, error) {
	details, problem := detailsOf(in)
	if problem != nil {
		return nil, problem
	}
	paid, r, err := s.payingBack(ctx, in, token.Pay)
	if err = cmp.Or(err, checkPart(in.AmountMinor)); err != nil {
		return nil, err
	}
	r.Kind, r.Details = request.Refund, details
	return s.submitSequel(ctx, apiconnect.LedgerRefundProcedure, in, paid.took, r)
}

// payback is a refund's or a return's request.
type payback interface {
	GetId() string
	GetKey() string
	GetAmountMinor() int64
	GetMemo() string
	GetAllowDuplicate() bool
}

// payingBack finds a payment on whose payee the caller is allowed an act, and begins the request to pay it back.
func (s *payments) payingBack(ctx context.Context, in payback, act token.Act) (paid namedEntry, r ledger.Request, err error) {
	switch paid, err = s.namedAgain(ctx, in.GetId(), in.GetKey(), entry.Payment); {
	case err != nil:
	case paid.Kind != entry.Payment:
		err = rpc.Problemf(request.NotRefundable.String(), "%s is an entry of the kind %q, and only a payment or a hold's capture can be paid back", in.GetId(), paid.Kind)
	case !callerOf(ctx).May(act, paid.To):
		err = rpc.Problemf(api.ReasonForbidden, "only a token that may %s %s can pay %s back", act, s.net().FormatAccount(paid.To), in.GetId())
	}
	return paid, ledger.Request{
		From: paid.To, To: paid.From, Of: new(paid.ID()), Amount: entry.Amount(in.GetAmountMinor()),
		Key: in.GetKey(), Memo: cmp.Or(in.GetMemo(), paid.Memo), AllowDuplicate: in.GetAllowDuplicate(),
	}, err
}

// describeTerms adds what an entry says of a hold, a refund, a request to pay or a limit.
func (s *wording) describeTerms(row *ledger.Row, out *api.Entry) *api.Entry {
	if row.Extras.None() && row.Kind != entry.Limit {
		return out
	}
	switch x := row.Extras.Fields(); {
	case row.Kind == entry.Limit && row.Memo != entry.NoLimit:
		out.PerDayMinor = new(int64(x.Sum))
	case row.Reserves() != 0:
		if out.HeldMinor, out.ExpiresAt = new(int64(x.Sum)), stamp(x.Until); row.Kind != entry.Hold {
			out.Hold = s.net().FormatID(x.Other)
		}
	case row.Kind == entry.Ask:
		out.RequestedMinor, out.ExpiresAt = new(int64(x.Sum)), stamp(x.Until)
	case row.RequestOf() != entry.ID{}:
		out.Request = s.net().FormatID(x.Other)
	case row.RefundOf() != entry.ID{}:
		out.RefundOf, out.ReturnReason = s.net().FormatID(x.Other), row.ReturnReason().String()
	}
	return out
}

// addSequels says what has become of an own hold, or how much of a payment to an own account has been refunded.
func (s *wording) addSequels(row *ledger.Row, later *ledger.Sequels, out *api.GetPaymentResponse) {
	switch {
	case later == nil:
		return
	case row.Kind == entry.Payment:
		out.RefundedMinor = new(int64(later.Amount))
		return
	case later.Amount > 0:
		out.HoldState = api.HoldCaptured
	case later.Last.Memo == entry.ExpiryMemo:
		out.HoldState = api.HoldExpired
	case later.Last.Number != 0:
		out.HoldState = api.HoldReleased
	default:
		out.HoldState = api.HoldOpen
		return
	}
	out.EndedBy = s.net().FormatID(later.Last.ID())
}
