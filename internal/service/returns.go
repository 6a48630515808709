package service

import (
	"cmp"
	"context"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/ledger/request"
)

func (s *payments) ReturnPayment(ctx context.Context, in *api.ReturnPaymentRequest) (*api.Answer, error) {
	why, err := entry.ParseReturnReason(in.Reason)
	if err != nil {
		return nil, malformed("%v", err)
	}
	paid, r, err := s.payingBack(ctx, in, token.Manage)
	if err = cmp.Or(err, checkPart(in.AmountMinor)); err != nil {
		return nil, err
	}
	r.Kind, r.Why, r.Details = request.Return, why, paid.Details.OrNil()
	return s.submitSequel(ctx, apiconnect.LedgerReturnPaymentProcedure, in, paid.took, r)
}
