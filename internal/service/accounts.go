package service

import (
	"context"

	"google.golang.org/protobuf/proto"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/ledger"
)

func (s *service) Deposit(ctx context.Context, in *api.CashRequest) (*api.Answer, error) {
	return s.actOn(ctx, apiconnect.LedgerDepositProcedure, in, cashRequest(entry.Deposit, in))
}

func (s *service) Withdraw(ctx context.Context, in *api.CashRequest) (*api.Answer, error) {
	return s.actOn(ctx, apiconnect.LedgerWithdrawProcedure, in, cashRequest(entry.Withdrawal, in))
}

func cashRequest(kind entry.Kind, in *api.CashRequest) ledger.Request {
	return ledger.Request{Kind: kind, Amount: entry.Amount(in.AmountMinor), Key: in.Key, Memo: in.Memo, AllowDuplicate: in.AllowDuplicate}
}

func (s *service) Freeze(ctx context.Context, in *api.FreezeRequest) (*api.Answer, error) {
	return s.actOn(ctx, apiconnect.LedgerFreezeProcedure, in, ledger.Request{Kind: entry.Freeze, Key: in.Key, Memo: in.Memo, AllowDuplicate: in.AllowDuplicate})
}

func (s *service) Unfreeze(ctx context.Context, in *api.FreezeRequest) (*api.Answer, error) {
	return s.actOn(ctx, apiconnect.LedgerUnfreezeProcedure, in, ledger.Request{Kind: entry.Unfreeze, Key: in.Key, Memo: in.Memo, AllowDuplicate: in.AllowDuplicate})
}

type accountRequest interface {
	proto.Message
	GetAccount() string
}

// actOn submits a request about the one account that the call names.
func (s *service) actOn(ctx context.Context, procedure string, in accountRequest, request ledger.Request) (*api.Answer, error) {
	account, err := s.permitted(ctx, token.Manage, in.GetAccount())
	if err != nil {
		return nil, err
	}
	if request.Kind == entry.Deposit {
		request.To = account
	} else {
		request.From = account
	}
	return s.submitOne(ctx, procedure, in, request)
}
