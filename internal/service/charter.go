package service

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/banking"
	"meridian.example/meridian/internal/ledger/positions"
	"meridian.example/meridian/internal/service/admission"
	"meridian.example/meridian/internal/service/rpc"
)

// A bank is its name. A request for its token says that this name has exactly these accounts here, and is refused while another token says otherwise.

// charter comes before a bank's token is recorded. It makes sure that the outpost has that bank, with any limit and unused numbers that are asked for.
func (s *tokenCalls) charter(ctx context.Context, in *api.IssueTokenRequest, claims *token.Claims) error {
	l, err := s.ledgerFrom(ctx, s.node.Inspect)
	if err != nil {
		return err
	}
	banks, holdings, accounts := l.Banks(), l.Holdings(), claims.Bank.Accounts
	plan := banks.Plan(in.Bank, accounts, holdings, s.net().Name(s.home))
	if err := s.checkCharter(l, in, plan, &banks, holdings); err != nil {
		return err
	}
	if in.DepositLimitMinor == nil {
		lost := slices.ContainsFunc(banks.Banks, func(b banking.Bank) bool { return b.LimitLost && b.Accounts.Overlaps(accounts) })
		if lost || claims.Life != 0 && l.MayBeOfALostBank(accounts) {
			return errLimitLost
		} else if plan.Stays == nil {
			return errNeedsLimit
		}
	}
	bank := plan.Stays
	if bank == nil || bank.Accounts != accounts || plan.Name != "" && holdings[plan.Name] != accounts {
		if bank, err = s.redraw(ctx, in, plan); err != nil {
			return err
		}
	}
	if in.DepositLimitMinor != nil {
		// A late repeat of the call must not undo a later limit.
		limit := banking.Command{Limit: &banking.Limit{Bank: bank.Bank, Amount: entry.Amount(*in.DepositLimitMinor)}}
		_, err = s.changeBanks(ctx, in, ledger.Control{Part: banking.Part.Command(limit), Call: limitCall(claims.ID)})
	}
	if unused, _ := askedUnused(in, accounts); err == nil && !unused.Empty() { // askedBank has checked them
		numbers := banking.Command{Unused: &banking.Unused{Bank: bank.Bank, Numbers: unused}}
		_, err = s.changeBanks(ctx, in, ledger.Control{Part: banking.Part.Command(numbers), Call: &ledger.Call{Key: "numbers of " + claims.ID.String()}})
	}
	return err
}

// changeBanks commits one of a charter's commands, and gives a ledger that has it.
func (s *tokenCalls) changeBanks(ctx context.Context, in *api.IssueTokenRequest, c ledger.Control) (*ledger.Ledger, error) {
	if err := s.control(ctx, apiconnect.LedgerIssueTokenProcedure, in, c); err != nil {
		return nil, err
	}
	return s.readBack(ctx)
}

// redraw gives a charter's bank its accounts and its name.
func (s *tokenCalls) redraw(ctx context.Context, in *api.IssueTokenRequest, plan *banking.Charter) (*banking.Bank, error) {
	begin := ledger.Control{Part: banking.Part.Command(banking.Command{Begin: plan.Accounts})}
	if plan.Ends != nil || !plan.Leaving.Empty() {
		begin.Needs = ledger.Format8 // format 7 could give the accounts that are left over to the wrong party
	}
	l, err := s.changeBanks(ctx, in, begin)
	if err != nil {
		return nil, err
	}
	draft := l.Banks().Draft
	if draft == nil || draft.Accounts != plan.Accounts {
		return nil, errBanksChanged
	}
	earlier, err := s.depositsBefore(ctx, l, draft)
	if err != nil {
		return nil, err
	}
	finish := ledger.Control{Part: banking.Part.Command(banking.Command{Finish: &banking.Finish{Index: draft.Index, Earlier: earlier}})}
	if entry.ValidBankName(plan.Name) {
		finish.NameBank = &ledger.BankName{Name: plan.Name, Accounts: plan.Accounts}
	}
	if l, err = s.changeBanks(ctx, in, finish); err != nil {
		return nil, err
	}
	if bank := new(l.Banks()).With(plan.Accounts); bank != nil {
		return bank, nil
	}
	return nil, errBanksChanged
}

// depositsBefore waits for cold files as long as it gets any further. If the caller gives up, its next call goes on from there.
func (s *tokenCalls) depositsBefore(ctx context.Context, l *ledger.Ledger, draft *banking.Draft) (entry.Amount, error) {
	for {
		had := s.deposits.Entries
		err := s.node.WithCold(ctx, func() error { return admission.Uncharged(ctx, l).CountDeposits(draft, &s.deposits) })
		if !errors.Is(err, disk.ErrCold) || s.deposits.Entries == had || ctx.Err() != nil {
			return s.deposits.Net, s.node.Check(err)
		}
	}
}

var errLimitLost = rpc.Problemf(api.ReasonRejected, "a restore of this outpost may have lost this bank's deposit limit and its newest accounts; "+
	"give the limit with --deposit-limit, and the numbers that the bank has never given out with --unused-accounts")

var errNeedsLimit = rpc.Problemf(api.ReasonRejected, "a new bank needs a limit on the money that it may bring in, and so does a bank when accounts change hands; "+
	"give --deposit-limit, or deposit_limit_minor, which may be 0")

var errBanksChanged = rpc.Problemf(api.ReasonUnknown, "the outpost's banks changed meanwhile; repeat the call")

// checkCharter refuses a charter that has two readings, or that some token contradicts.
func (s *tokenCalls) checkCharter(l *ledger.Ledger, in *api.IssueTokenRequest, plan *banking.Charter, banks *banking.State, holdings positions.Holdings) error {
	if in.Bank != "" && holdings[in.Bank] != plan.Accounts && !l.Summary().EveryOutpostReads(ledger.Format7) {
		return rpc.Problemf(api.ReasonRejected, "%v", ledger.ErrBooksNotUpgraded)
	}
	if i := slices.IndexFunc(plan.Losers, entry.ValidBankName); i >= 0 && in.Bank == "" {
		return rpc.Problemf(api.ReasonRejected, "the bank %s has the accounts %v here; say with --bank which bank is to have %v", plan.Losers[i], holdings[plan.Losers[i]], plan.Accounts)
	}
	// Whoever lists none of what a bank has may mean to add to it.
	had := holdings[plan.Was]
	if !had.Empty() && !had.Overlaps(plan.Accounts) || slices.ContainsFunc(banks.Banks, func(b banking.Bank) bool { return had.Includes(b.Accounts) && !b.Accounts.Overlaps(plan.Accounts) }) {
		return rpc.Problemf(api.ReasonRejected, "the bank %s has the accounts %v here, and its token lists all of its accounts; to add to them, give --accounts %v", plan.Was, had, had.With(plan.Accounts))
	}
	return unlessUnread(l, s.checkTokensOf(l, plan, holdings))
}

// checkTokensOf refuses a charter while a bank could still act on an account that it would lose. A holder's token counts for the bank's token
// that issued it, even if that has expired, since the bank has seen its secret. An operator who has revoked the issuer with --keep-issued has chosen to trust it.
func (s *tokenCalls) checkTokensOf(l *ledger.Ledger, plan *banking.Charter, holdings positions.Holdings) error {
	redrawn, leaving := plan.Leaving, plan.Leaving
	for _, b := range plan.Ends {
		if plan.Continues(&b) {
			continue
		} else if redrawn = redrawn.With(b.Accounts); holdings.NameOf(b.Accounts) == "" { // the stream can't say who loses these
			leaving = leaving.With(b.Accounts)
		}
	}
	if redrawn.Empty() {
		return nil
	}
	for t := range l.Tokens(0) {
		switch {
		case t.Role == api.RoleBank && t.Accounts.Overlaps(redrawn) && s.verifier.isGood(&t):
			return rpc.Problemf(api.ReasonRejected, "the accounts %v are %s's, and its token %v is still good; "+
				"give that bank's name and all of its accounts to add to them, or first revoke its tokens", t.Accounts, cmp.Or(holdings.NameOf(t.Accounts), "a bank"), token.ID(t.ID))
		case t.Issuer != 0 && leaving.Has(t.Account.Number()) && s.verifier.isGood(&t) && !l.Revoked(t.Issuer):
			return rpc.Problemf(api.ReasonRejected, "the bank that would lose %s has issued its holder a token that is still good; first revoke the bank's token %v, "+
				"even if it has expired, which ends the holders' tokens that it has issued", s.net().FormatAccount(t.Account), token.ID(t.Issuer))
		}
	}
	return nil
}
