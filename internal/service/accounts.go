package service

import (
	"context"

	"google.golang.org/protobuf/proto"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/service/rpc"
)

func (s *payments) Deposit(ctx context.Context, in *api.CashRequest) (*api.Answer, error) {
	return s.actOn(ctx, apiconnect.LedgerDepositProcedure, in, cashRequest(entry.Deposit, in))
}

func (s *payments) Withdraw(ctx context.Context, in *api.CashRequest) (*api.Answer, error) {
	if in.Memo == entry.SettlementMemo {
		if err := s.checkSettlement(ctx, in); err != nil {
			return nil, err
		}
	}
	return s.actOn(ctx, apiconnect.LedgerWithdrawProcedure, in, cashRequest(entry.Withdrawal, in))
}

// checkSettlement keeps a cover's settlement away from the banks. It would lower a bank's net deposits, which lets the bank create the sum again.
func (s *payments) checkSettlement(ctx context.Context, in *api.CashRequest) error {
	if !callerOf(ctx).Operates() {
		return rpc.Problemf(api.ReasonForbidden, "only an operator may settle a cover; give the withdrawal another memo")
	}
	account, err := s.permitted(ctx, token.Manage, in.Account)
	if err != nil {
		return err
	}
	l, err := s.ledgerFrom(ctx, s.node.Inspect)
	if err == nil && account.Home() == s.home && new(l.Banks()).Of(account.Number()) != nil {
		return rpc.Problemf(api.ReasonRejected, "%s is a bank's account, and the bank could deposit the sum again; pay it to an account of no bank, and settle the cover from there", in.Account)
	}
	return err
}

func cashRequest(kind entry.Kind, in *api.CashRequest) ledger.Request {
	return ledger.Request{Kind: kind, Amount: entry.Amount(in.AmountMinor), Key: in.Key, Memo: in.Memo, AllowDuplicate: in.AllowDuplicate}
}

func (s *payments) Freeze(ctx context.Context, in *api.FreezeRequest) (*api.Answer, error) {
	return s.actOn(ctx, apiconnect.LedgerFreezeProcedure, in, ledger.Request{Kind: entry.Freeze, Key: in.Key, Memo: in.Memo, AllowDuplicate: in.AllowDuplicate})
}

func (s *payments) Unfreeze(ctx context.Context, in *api.FreezeRequest) (*api.Answer, error) {
	return s.actOn(ctx, apiconnect.LedgerUnfreezeProcedure, in, ledger.Request{Kind: entry.Unfreeze, Key: in.Key, Memo: in.Memo, AllowDuplicate: in.AllowDuplicate})
}

func (s *payments) CloseAccount(ctx context.Context, in *api.CloseAccountRequest) (*api.Answer, error) {
	into, problem := s.account(ctx, in.ForwardTo)
	if problem != nil && problem.Reason != invalidAccount {
		return nil, problem
	}
	if problem != nil || in.ForwardTo == in.Account {
		return nil, rpc.Problemf(ledger.InvalidAccount.String(), "forward_to must be another account, such as mars:42")
	}
	request := ledger.Request{Kind: entry.Close, To: into, Key: in.Key, Memo: in.Memo, PayeeName: in.PayeeName, AllowDuplicate: in.AllowDuplicate}
	return s.actOn(ctx, apiconnect.LedgerCloseAccountProcedure, in, request)
}

func (s *payments) RenameAccount(ctx context.Context, in *api.RenameAccountRequest) (*api.Answer, error) {
	if in.Name == "" {
		return nil, malformed("give the account's new name")
	}
	return s.actOn(ctx, apiconnect.LedgerRenameAccountProcedure, in, ledger.Request{Kind: entry.Rename, Key: in.Key, Memo: in.Name, AllowDuplicate: in.AllowDuplicate})
}

func (s *payments) LimitAccount(ctx context.Context, in *api.LimitAccountRequest) (*api.Answer, error) {
	request := ledger.Request{Kind: entry.Limit, Amount: entry.Amount(in.GetPerDayMinor()), Key: in.Key, AllowDuplicate: in.AllowDuplicate}
	if _, given := in.Limit.(*api.LimitAccountRequest_PerDayMinor); in.GetNone() {
		request.Memo = entry.NoLimit
	} else if !given {
		return nil, malformed("give per_day_minor, or set none to lift the limit")
	}
	return s.actOn(ctx, apiconnect.LedgerLimitAccountProcedure, in, request)
}

type accountRequest interface {
	proto.Message
	GetAccount() string
}

// actOn submits a request about the one account that the call names.
func (s *payments) actOn(ctx context.Context, procedure string, in accountRequest, request ledger.Request) (*api.Answer, error) {
	account, err := s.permitted(ctx, token.Manage, in.GetAccount())
	if err != nil {
		return nil, err
	}
	if request.Kind == entry.Deposit {
		request.To = account
	} else {
		request.From = account
	}
	if !request.Plain() {
		return s.submitStrictly(ctx, procedure, in, request)
	}
	return s.submitOne(ctx, procedure, in, request)
}
