package service

import (
	"cmp"
	"context"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/service/rpc"
)

// mostHoldsListed is below other pages' limit, since each hold may lie in a block of its own.
const mostHoldsListed = 1000

func (s *queries) ListHolds(ctx context.Context, in *api.ListHoldsRequest) (*api.HoldList, error) {
	account, at, limit, err := s.homeList(ctx, apiconnect.LedgerListHoldsProcedure, in)
	if err != nil {
		return nil, err
	}
	page, err := scan(ctx, s.reading, withDetails(ctx, func(l *ledger.Queries) (ledger.Page, error) { return l.OpenHolds(account, at.place, limit) }))
	if err != nil {
		return nil, s.aboutAccount(in.Account, err)
	}
	return &api.HoldList{Holds: s.entries(page.Rows), NextPage: cursor{label: at.label, place: page.Next}.encode(), FinalPosition: uint64(page.FinalPosition)}, nil
}

// listRequest asks for a page of a list that only an account's home keeps.
type listRequest interface {
	GetAccount() string
	GetLimit() uint32
	GetPage() string
}

func (s *queries) homeList(ctx context.Context, procedure string, in listRequest) (account entry.Account, at cursor, limit int, _ error) {
	account, accountErr := s.readable(ctx, in.GetAccount())
	limit, limitErr := pageSize(in.GetLimit(), statementPage, mostHoldsListed)
	asked := s.pageLabel(account)
	asked.search = xxh3.HashString(procedure)
	at, cursorErr := resume(in.GetPage(), asked)
	err := cmp.Or(accountErr, limitErr, cursorErr, at.labelled())
	if err == nil && account.Home() != s.home {
		err = rpc.Problemf(api.ReasonWrongOutpost, "only its home, %s, lists an account's holds and requests to pay", s.net().Name(account.Home()))
	}
	return account, at, limit, err
}
