package service

import (
	"context"
	"strconv"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/request"
	"meridian.example/meridian/internal/service/rpc"
)

// payments answers the calls that make an entry or cancel a key.
type payments struct {
	*local
	*reading
	*writing
	*wording
	*auditLog
	metrics *metrics
}

func (s *payments) Pay(ctx context.Context, payment *api.Payment) (*api.Answer, error) {
	request, problem := s.paymentRequest(ctx, callerOf(ctx), payment)
	return s.pay(ctx, apiconnect.LedgerPayProcedure, payment, request, problem)
}

// strictMessage is a request that is refused if it has a field from a later release.
type strictMessage interface {
	proto.Message
	HasUnknownFields() bool
}

// A field from a later release may be a condition on the payment, so binary protobuf is as strict here as JSON is everywhere.
var errUnknownField = malformed("the request has a field that this replica's release doesn't know")

func (s *payments) pay(ctx context.Context, procedure string, payment strictMessage, request ledger.Request, problem *rpc.Problem) (*api.Answer, error) {
	if payment.HasUnknownFields() {
		return nil, errUnknownField
	}
	if problem != nil {
		return nil, problem
	}
	return s.submitStrictly(ctx, procedure, payment, request)
}

func (s *payments) PayBatch(ctx context.Context, in *api.PayBatchRequest) (*api.PayBatchResponse, error) {
	return payBatch(ctx, s, apiconnect.LedgerPayBatchProcedure, in, batchRows[*api.Payment]{&in.Payments, s.paymentRequest, s.requestedPayment})
}

// batchTerms is what a batch says besides its rows, whether those are dated or not.
type batchTerms interface {
	strictMessage
	GetAtomic() bool
	GetKey() string
	GetNotAfter() *timestamppb.Timestamp
	GetIncarnation() string
	GetRunKeys() bool
	GetFingerprintMasks() []byte
}

// batchRows is a batch's field of rows, with their conversions to the ledger's requests and back.
type batchRows[Row any] struct {
	all     *[]Row
	request func(context.Context, *caller, Row) (ledger.Request, *rpc.Problem)
	row     func(*ledger.Request) Row
}

func payBatch[Row any](ctx context.Context, s *payments, procedure string, in batchTerms, rows batchRows[Row]) (*api.PayBatchResponse, error) {
	switch {
	case in.HasUnknownFields():
		return nil, errUnknownField
	case len(*rows.all) == 0:
		return nil, malformed("a batch needs at least one payment")
	case !in.GetAtomic() && in.GetKey() != "":
		return nil, malformed(`only an atomic batch has a key of its own; set "atomic", or give each payment a key`)
	}
	who := callerOf(ctx)
	who.ChargeRows(len(*rows.all))
	batch := &ledger.Batch{Token: who.tokenID(), Bank: who.Bank, AnyPayer: who.Role != token.Holder, RunKeys: in.GetRunKeys() && who.sharesReferences(), Atomic: in.GetAtomic(), Key: in.GetKey(), Requests: make([]ledger.Request, len(*rows.all))}
	batch.Masks = in.GetFingerprintMasks()
	if in.GetIncarnation() != "" {
		life, err := strconv.ParseUint(in.GetIncarnation(), 16, 64)
		if err != nil {
			return nil, malformed(`"incarnation" must be as GetStatus gives it`)
		}
		batch.Incarnation = new(entry.Incarnation(life))
	}
	if limit := in.GetNotAfter(); limit != nil { // Sub saturates, for a time that the ledger can't count to
		batch.NotAfter = entry.Time(max(limit.AsTime().Sub(entry.Time(0).UTC()), 1))
	}
	flaws, forbidden := map[int]*rpc.Problem{}, 0
	for i, payment := range *rows.all {
		// A flawed row goes to the ledger without its accounts. The ledger answers it
		// as invalid, and applies its own rule to the rest of an atomic batch.
		var problem *rpc.Problem
		if batch.Requests[i], problem = rows.request(ctx, who, payment); problem != nil {
			if flaws[i] = problem; problem.Reason == api.ReasonForbidden {
				forbidden++
			}
		}
	}
	if who.behind != nil {
		return nil, who.behind
	}
	if forbidden == len(*rows.all) {
		return nil, flaws[0]
	}
	response, err := write(ctx, s.writing, procedure, in, func() (*api.PayBatchResponse, error) {
		// The decoded rows are a third of a waiting batch's memory. Unless one has a flaw, the batch says all that they do.
		if len(flaws) == 0 {
			*rows.all = nil
		}
		parts, err := s.submit(ctx, batch)
		s.auditPayments(who, procedure, batch, parts, err)
		if err != nil {
			if *rows.all == nil && mayTryAgain(err) {
				*rows.all = each(batch.Requests, rows.row)
			}
			return nil, err
		}
		answers, err := s.batchAnswers(ctx, parts, flaws)
		if err != nil {
			return nil, err
		}
		last := parts[len(parts)-1]
		return &api.PayBatchResponse{
			Answers: answers, FinalPosition: uint64(last.FinalPosition),
			Outcome: outcomes[last.Batch.Outcome], Reason: last.Batch.Reason.String(), Replayed: last.Batch.Replayed,
		}, nil
	})
	who.WaiveRecorded(response.GetAnswers()...)
	return response, err
}

// batchAnswers converts the receipts of a batch's parts. The flaws, by row, say why some rows reached the ledger empty.
func (s *payments) batchAnswers(ctx context.Context, parts []ledger.Receipt, flaws map[int]*rpc.Problem) ([]*api.Answer, error) {
	if err := callerOf(ctx).AwaitRoomToExplain(ctx, parts); err != nil {
		return nil, err
	}
	answers := s.answers(parts[0])
	for _, part := range parts[1:] {
		answers = append(answers, s.answers(part)...)
	}
	for i, problem := range flaws {
		answers[i].Reason, answers[i].Message = problem.Reason, problem.Message
	}
	return answers, nil
}

var errNotYours = rpc.Problemf(api.ReasonForbidden, "this token may pay only from its own accounts")

// paymentRequest converts a payment. With a problem, the request names no accounts.
func (s *payments) paymentRequest(ctx context.Context, who *caller, p *api.Payment) (ledger.Request, *rpc.Problem) {
	request := ledger.Request{Kind: entry.Payment, Amount: entry.Amount(p.AmountMinor), Key: p.Key, Memo: p.Memo, PayeeName: p.PayeeName, AllowDuplicate: p.AllowDuplicate}
	from, problem := s.account(ctx, p.From)
	if problem != nil {
		return request, problem
	}
	if !who.May(token.Pay, from) {
		return request, errNotYours
	}
	to, problem := s.account(ctx, p.To)
	if problem == nil {
		request.Details, problem = detailsOf(p)
	}
	if problem == nil {
		request.From, request.To = from, to
	}
	return request, problem
}

// requestedPayment undoes paymentRequest.
func (s *local) requestedPayment(r *ledger.Request) *api.Payment {
	p := &api.Payment{
		From: s.net().FormatAccount(r.From), To: s.net().FormatAccount(r.To), AmountMinor: int64(r.Amount),
		Key: r.Key, Memo: r.Memo, PayeeName: r.PayeeName, AllowDuplicate: r.AllowDuplicate,
	}
	if d := r.Details; d != nil {
		p.Uetr, p.EndToEndId, p.Remittance = d.UETR.String(), d.EndToEndID, d.Remittance
	}
	return p
}

// submitOne makes one request, for which "invalid" is the call's error.
func (s *payments) submitOne(ctx context.Context, procedure string, in proto.Message, request ledger.Request) (*api.Answer, error) {
	return write(ctx, s.writing, procedure, in, func() (*api.Answer, error) {
		who := callerOf(ctx)
		batch := &ledger.Batch{Token: who.tokenID(), Bank: who.Bank, Requests: []ledger.Request{request}}
		parts, err := s.submit(ctx, batch)
		if pays(request.Kind) {
			s.auditPayments(who, procedure, batch, parts, err)
		}
		if err != nil {
			if !pays(request.Kind) {
				s.audit(who, procedure, in, "error", err)
			}
			return nil, err
		}
		answer := s.answers(parts[0])[0]
		if !pays(request.Kind) {
			s.audit(who, procedure, in, "outcome", answer.Outcome, "reason", answer.Reason, "id", answer.Id, "replayed", answer.Replayed)
		}
		if answer.Outcome == api.OutcomeInvalid {
			return nil, &rpc.Problem{Reason: answer.Reason, Message: answer.Message, DuplicateOf: answer.DuplicateOf, Matches: answer.Matches, FirstAnswer: answer.FirstAnswer}
		}
		if request.Kind == entry.Freeze && answer.Outcome == api.OutcomeAccepted {
			answer.Vault = s.node.AwaitVault(ctx)
		}
		return answer, nil
	})
}

// pays reports whether any token that may pay can make requests of a kind. The others are staff's, and each is logged.
func pays(kind entry.Kind) bool {
	return kind == entry.Payment || kind == entry.Hold || kind == entry.Void || kind == entry.Ask || kind == entry.Decline || !kind.Valid() && kind != request.Return
}
