package service

import (
	"context"
	"errors"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/request"
)

func (s *payments) CancelPayment(ctx context.Context, in *api.CancelPaymentRequest) (*api.CancelPaymentResponse, error) {
	if _, err := s.permitted(ctx, token.Pay, in.Payer); err != nil {
		return nil, err
	}
	payer, err := s.keyScope(ctx, in.Payer, in.Key)
	if err != nil {
		return nil, err
	}
	// Only a look-up finds the key of an atomic batch that format 2 recorded.
	found, err := scan(ctx, s.reading, func(l *ledger.Queries) (ledger.Found, error) { return l.PaymentByKey(payer, in.Key) })
	if err == nil && found.Refusal == 0 {
		return tooLateToCancel(s.net().FormatID(found.Row.ID()), uint64(found.FinalPosition)), nil
	} else if err != nil && !errors.Is(err, ledger.ErrNotFound) {
		return nil, err
	}
	return write(ctx, s.writing, apiconnect.LedgerCancelPaymentProcedure, in, func() (*api.CancelPaymentResponse, error) {
		who := callerOf(ctx)
		requests := []ledger.Request{{Kind: request.Cancel, From: payer, Key: in.Key}}
		if row, ok := request.RowCancellation(in.Key); ok {
			requests = append(requests, ledger.Request{Kind: request.Cancel, From: payer, Key: row})
		}
		parts, err := s.submit(ctx, &ledger.Batch{Token: who.tokenID(), Bank: who.Bank, Requests: requests})
		if err != nil {
			return nil, err
		}
		out, err := s.cancellation(ctx, &parts[0])
		if who.Operates() {
			s.audit(who, apiconnect.LedgerCancelPaymentProcedure, in, "outcome", out.GetOutcome())
		}
		return out, err
	})
}

func tooLateToCancel(id string, finalPosition uint64) *api.CancelPaymentResponse {
	return &api.CancelPaymentResponse{Outcome: api.OutcomeAccepted, Id: id, FinalPosition: finalPosition, Message: "the key had been accepted as " + id + ", so nothing was cancelled"}
}

func (s *payments) cancellation(ctx context.Context, receipt *ledger.Receipt) (*api.CancelPaymentResponse, error) {
	answer := receipt.Answers[0]
	if answer.Outcome == ledger.Accepted {
		return tooLateToCancel(s.net().FormatID(answer.ID(s.home)), uint64(receipt.FinalPosition)), nil
	}
	out := &api.CancelPaymentResponse{Vault: s.node.AwaitVault(ctx), FinalPosition: uint64(receipt.FinalPosition)}
	if answer.Reason == request.Cancelled {
		out.Outcome, out.Message = api.OutcomeCancelled, "the key has not paid, and never will"
		if out.Vault == api.VaultPending {
			out.Message = "the key has not paid, but it could if the outpost lost its disks, since the vault lacks this cancellation; repeat the call until it is stored"
		}
		return out, nil
	}
	until, err := scan(ctx, s.reading, (*ledger.Queries).KeysLostUntil)
	out.Outcome, out.KeysLostUntil = api.OutcomeUnknown, stamp(until)
	out.Message = "the key pays nothing from now on. A restore lost some of the payer's keys, so if it was first sent by " +
		words.Time(until.UTC()) + " it may have paid; look in the payer's statement"
	return out, err
}
