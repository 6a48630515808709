package service

import (
	"context"
	"errors"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/service/rpc"
)

// paidReferences answers the references of a look-up. A caller learns who paid one only if it may read that payer's account.
func (s *service) paidReferences(ctx context.Context, reader *ledger.KeyReader, references []*api.LookUpKeysRequest_Reference) (paid []*api.LookUpKeysResponse_Paid, _ error) {
	who := callerOf(ctx)
	if len(references) > 0 && !who.Pays() {
		return nil, errOnlyPayers
	}
	for i, r := range references {
		payee, problem := s.account(r.To)
		if problem != nil {
			return nil, problem
		}
		switch row, err := reader.FindReference(r.Key, payee, who.tokenID()); {
		case errors.Is(err, ledger.ErrNotFound):
		case err != nil:
			return nil, err
		case who.Reads(row.From):
			paid = append(paid, &api.LookUpKeysResponse_Paid{Index: uint32(i), Entry: s.entry(&row)})
		default:
			paid = append(paid, &api.LookUpKeysResponse_Paid{Index: uint32(i)})
		}
	}
	return paid, nil
}

var errOnlyPayers = rpc.Problemf(api.ReasonForbidden, "only a token that may pay can look references up")
