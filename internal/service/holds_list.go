package service

import (
	"cmp"
	"context"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/service/rpc"
)

// mostHoldsListed is below other pages' limit, since each hold may lie in a block of its own.
const mostHoldsListed = 1000

func (s *queries) ListHolds(ctx context.Context, in *api.ListHoldsRequest) (*api.HoldList, error) {
	account, accountErr := s.readable(ctx, in.Account)
	limit, limitErr := pageSize(in.Limit, statementPage, mostHoldsListed)
	asked := s.pageLabel(account)
	asked.search = xxh3.HashString(apiconnect.LedgerListHoldsProcedure)
	at, cursorErr := resume(in.Page, asked)
	if err := cmp.Or(accountErr, limitErr, cursorErr, at.labelled()); err != nil {
		return nil, err
	}
	if account.Home() != s.home {
		return nil, rpc.Problemf(api.ReasonWrongOutpost, "only its home, %s, lists an account's holds", s.net().Name(account.Home()))
	}
	page, err := scan(ctx, s.reading, withDetails(ctx, func(l *ledger.Queries) (ledger.Page, error) { return l.OpenHolds(account, at.place, limit) }))
	if err != nil {
		return nil, s.aboutAccount(in.Account, err)
	}
	return &api.HoldList{Holds: s.entries(page.Rows), NextPage: cursor{label: at.label, place: page.Next}.encode(), FinalPosition: uint64(page.FinalPosition)}, nil
}
