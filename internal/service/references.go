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
func (s *queries) paidReferences(ctx context.Context, l *ledger.Queries, references []*api.LookUpKeysRequest_Reference) (paid []*api.LookUpKeysResponse_Paid, _ error) {
	if !callerOf(ctx).sharesReferences() {
		return nil, nil
	}
	requests := make([]ledger.Request, len(references))
	for i, r := range references {
		payee, problem := s.account(ctx, r.To)
		if problem != nil {
			return nil, problem
		}
		requests[i] = ledger.Request{Key: r.Key, To: payee}
	}
	reader, bank := l.KeyReader(), callerOf(ctx).Bank
	for i, unused := range l.UnusedReferences(requests, bank) {
		if unused {
			continue
		}
		switch row, err := reader.FindReference(requests[i].Key, requests[i].To, bank); {
		case errors.Is(err, ledger.ErrNotFound):
		case err != nil:
			return nil, err
		case callerOf(ctx).Reads(row.From): // a bank from format 5 may have the references of one that it replaced
			paid = append(paid, &api.LookUpKeysResponse_Paid{Index: uint32(i), Entry: s.entry(&row)})
		}
	}
	return paid, nil
}
