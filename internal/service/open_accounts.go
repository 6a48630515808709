package service

import (
	"context"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/service/rpc"
)

func (s *payments) OpenAccount(ctx context.Context, in *api.OpenAccountRequest) (*api.Answer, error) {
	request, problem := s.openingRequest(ctx, callerOf(ctx), in)
	if problem != nil {
		return nil, problem
	}
	return s.submitOne(ctx, apiconnect.LedgerOpenAccountProcedure, in, request)
}

func (s *payments) OpenAccounts(ctx context.Context, in *api.OpenAccountsRequest) (*api.OpenAccountsResponse, error) {
	if len(in.Accounts) == 0 {
		return nil, malformed("a batch needs at least one account")
	}
	const procedure = apiconnect.LedgerOpenAccountsProcedure
	who := callerOf(ctx)
	who.ChargeRows(len(in.Accounts))
	batch, flaws := &ledger.Batch{Token: who.tokenID(), Bank: who.Bank, Requests: make([]ledger.Request, len(in.Accounts))}, map[int]*rpc.Problem{}
	for i, opening := range in.Accounts {
		var problem *rpc.Problem
		if batch.Requests[i], problem = s.openingRequest(ctx, who, opening); problem != nil {
			flaws[i] = problem
		}
	}
	if who.behind != nil {
		return nil, who.behind
	}
	response, err := write(ctx, s.writing, procedure, in, func() (*api.OpenAccountsResponse, error) {
		parts, err := s.submit(ctx, batch)
		s.auditOpenings(who, batch, parts, err)
		if err != nil {
			return nil, err
		}
		answers, err := s.batchAnswers(ctx, parts, flaws)
		if err != nil {
			return nil, err
		}
		return &api.OpenAccountsResponse{Answers: answers, FinalPosition: uint64(parts[len(parts)-1].FinalPosition)}, nil
	})
	who.WaiveRecorded(response.GetAnswers()...)
	return response, err
}

// openingRequest converts an opening. With a problem it gives an empty request, which the ledger answers as invalid.
func (s *payments) openingRequest(ctx context.Context, who *caller, in *api.OpenAccountRequest) (_ ledger.Request, problem *rpc.Problem) {
	account := entry.NewAccount(s.home, 0)
	if in.Account != "" {
		if account, problem = s.account(ctx, in.Account); problem != nil {
			return ledger.Request{}, problem
		}
		if !who.May(token.Manage, account) {
			return ledger.Request{}, rpc.Problemf(api.ReasonForbidden, "this token may open only the accounts %v at %s", who.Bank.Accounts, s.net().Name(s.home))
		}
	}
	return ledger.Request{Kind: entry.Open, To: account, Amount: entry.Amount(in.BalanceMinor), Key: in.Key, Memo: in.Name, AllowDuplicate: in.AllowDuplicate}, nil
}
