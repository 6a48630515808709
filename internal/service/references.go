package service

import (
	"context"
	"errors"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/ledger"
)

// sharesReferences reports whether a caller's sheets use up references, and are stopped by those that others have used up.
// Holders' tokens don't. Otherwise one holder could stop another's payroll, or learn of it.
func (c *caller) sharesReferences() bool { return c.Pays() && c.Role != token.Holder }

// paidReferences answers the references of a look-up.
func (s *service) paidReferences(ctx context.Context, reader *ledger.KeyReader, references []*api.LookUpKeysRequest_Reference) (paid []*api.LookUpKeysResponse_Paid, _ error) {
	if !callerOf(ctx).sharesReferences() {
		return nil, nil
	}
	for i, r := range references {
		payee, problem := s.account(r.To)
		if problem != nil {
			return nil, problem
		}
		switch row, err := reader.FindReference(r.Key, payee, callerOf(ctx).Bank); {
		case errors.Is(err, ledger.ErrNotFound):
		case err != nil:
			return nil, err
		default:
			paid = append(paid, &api.LookUpKeysResponse_Paid{Index: uint32(i), Entry: s.entry(&row)})
		}
	}
	return paid, nil
}
