package service

import (
	"context"
	"slices"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/banking"
	"meridian.example/meridian/internal/ledger/positions"
	"meridian.example/meridian/internal/service/admission"
	"meridian.example/meridian/internal/service/rpc"
)

// mayIssue says why the caller may not issue a token, if it may not.
func (c *caller) mayIssue(claims *token.Claims) error {
	switch {
	case c.Operates():
	case claims.Role != token.Holder || !c.May(token.Manage, claims.Account):
		return rpc.Problemf(api.ReasonForbidden, "a bank's token may issue only holders' tokens for its own accounts")
	case claims.Share.Burst > token.HolderShare.Burst || claims.Share.PerSecond > token.HolderShare.PerSecond:
		return rpc.Problemf(api.ReasonForbidden, "only an operator may raise a holder's share")
	}
	return nil
}

// oversees reports whether the caller may list and revoke a token.
func (c *caller) oversees(t *ledger.Token) bool {
	return c.Maintains() || t.ID == c.tokenID() || t.Role == api.RoleHolder && c.May(token.Manage, t.Account)
}

// checkOverseen gives the same error for another bank's token as for none.
func (s *tokenCalls) checkOverseen(ctx context.Context, id token.ID) error {
	who := callerOf(ctx)
	if who.Maintains() {
		return nil
	}
	_, err := inspect(ctx, s.reading, func(l *ledger.Ledger) (none struct{}, _ error) {
		if t, found := l.Token(ledger.TokenID(id)); !found || !who.oversees(&t) {
			return none, unlessUnread(l, rpc.Problemf(api.ReasonForbidden, "a bank's token may revoke only itself, and the tokens of its own accounts' holders"))
		}
		return none, nil
	})
	return err
}

// askedBank reads the bank of a request for a token. Its ID is a stand-in for the one that the ledger gives.
func askedBank(in *api.IssueTokenRequest) (entry.Bank, error) {
	if in.Role != api.RoleBank {
		if in.Accounts != "" || in.UnusedAccounts != "" || in.DepositLimitMinor != nil || in.Bank != "" {
			return entry.Bank{}, malformed("only a bank's token has accounts, a bank's name or a deposit limit")
		}
		return entry.Bank{}, nil
	}
	accounts, err := entry.ParseAccountRanges(in.Accounts)
	switch {
	case err != nil:
		return entry.Bank{}, malformed("a bank's token needs its accounts: %v", err)
	case in.Bank != "" && !entry.ValidBankName(in.Bank):
		return entry.Bank{}, malformed("a bank's name is a lower-case letter and up to 31 more lower-case letters, digits and hyphens, and %.40q is not", in.Bank)
	case in.GetDepositLimitMinor() < 0:
		return entry.Bank{}, malformed("a deposit limit can't be negative")
	}
	_, err = askedUnused(in, accounts)
	return entry.Bank{ID: accounts.At(0), Accounts: accounts}, err
}

func askedUnused(in *api.IssueTokenRequest, accounts entry.AccountRanges) (unused entry.AccountRanges, err error) {
	if in.UnusedAccounts == "" {
		return unused, nil
	}
	if unused, err = entry.ParseAccountRanges(in.UnusedAccounts); err != nil {
		return unused, malformed("the unused accounts: %v", err)
	}
	if !accounts.Includes(unused) {
		return unused, malformed("the unused accounts must be among the bank's, and %v are not", unused.Without(accounts))
	}
	return unused, nil
}

// charter comes before a bank's token is recorded. It makes sure that the outpost has that bank, with any name, limit and unused numbers that are asked for.
func (s *tokenCalls) charter(ctx context.Context, in *api.IssueTokenRequest, claims *token.Claims) error {
	var naming *ledger.BankName
	commit := func(c banking.Command, call *ledger.Call) (banking.State, *ledger.Ledger, error) {
		command := ledger.Control{Part: banking.Part.Command(c), Call: call}
		if c.Finish != nil {
			command.NameBank, naming = naming, nil
		}
		err := s.control(ctx, apiconnect.LedgerIssueTokenProcedure, in, command)
		if err != nil {
			return banking.State{}, nil, err
		}
		l, err := s.readBack(ctx)
		if err != nil {
			return banking.State{}, nil, err
		}
		return l.Banks(), l, nil
	}
	l, err := s.ledgerFrom(ctx, s.node.Inspect)
	if err != nil {
		return err
	}
	banks, accounts := l.Banks(), claims.Bank.Accounts
	if in.DepositLimitMinor == nil && slices.ContainsFunc(banks.Banks, func(b banking.Bank) bool { return b.LimitLost && b.Accounts.Overlaps(accounts) }) {
		return errLimitLost
	}
	if in.Bank != "" && l.Holdings().NameOf(accounts) != in.Bank {
		if naming = (&ledger.BankName{Name: in.Bank, Accounts: accounts}); !l.Summary().EveryOutpostReads(ledger.Format7) {
			return rpc.Problemf(api.ReasonRejected, "%v", ledger.ErrBooksNotUpgraded)
		} else if err := s.checkRenaming(l, banks.GrownBy(accounts), in.Bank); err != nil {
			return err
		}
	}
	if banks.With(accounts) == nil {
		if err := s.checkRivals(l, banks.Rivals(accounts)); err != nil {
			return err
		}
		if in.DepositLimitMinor == nil && claims.Life != 0 && l.MayBeOfALostBank(accounts) {
			return errLimitLost
		}
		if in.DepositLimitMinor == nil && banks.GrownBy(accounts) == nil {
			return errNeedsLimit
		}
		if banks, l, err = commit(banking.Command{Begin: accounts}, nil); err != nil {
			return err
		}
		if banks.Draft == nil || banks.Draft.Accounts != accounts {
			return errBanksChanged
		}
		earlier, err := admission.Uncharged(ctx, l).DepositsBefore(banks.Draft)
		if err != nil {
			return s.node.Check(err)
		}
		if banks, _, err = commit(banking.Command{Finish: &banking.Finish{Index: banks.Draft.Index, Earlier: earlier}}, nil); err != nil {
			return err
		}
	}
	bank := banks.With(accounts)
	if bank == nil {
		return errBanksChanged
	}
	if naming != nil {
		err = s.control(ctx, apiconnect.LedgerIssueTokenProcedure, in, ledger.Control{NameBank: naming, Call: &ledger.Call{Key: "name of " + claims.ID.String()}})
	}
	if err == nil && in.DepositLimitMinor != nil {
		// A late repeat of the call must not undo a later limit.
		limit := &banking.Limit{Bank: bank.Bank, Amount: entry.Amount(*in.DepositLimitMinor)}
		_, _, err = commit(banking.Command{Limit: limit}, limitCall(claims.ID))
	}
	if unused, _ := askedUnused(in, accounts); err == nil && !unused.Empty() { // askedBank has checked them
		_, _, err = commit(banking.Command{Unused: &banking.Unused{Bank: bank.Bank, Numbers: unused}}, &ledger.Call{Key: "numbers of " + claims.ID.String()})
	}
	return err
}

var errLimitLost = rpc.Problemf(api.ReasonRejected, "a restore of this outpost may have lost this bank's deposit limit and its newest accounts; "+
	"give the limit with --deposit-limit, and the numbers that the bank has never given out with --unused-accounts")

var errNeedsLimit = rpc.Problemf(api.ReasonRejected, "a new bank needs a limit on the money that it may bring in; give --deposit-limit, or deposit_limit_minor, which may be 0")

var errBanksChanged = rpc.Problemf(api.ReasonUnknown, "the outpost's banks changed meanwhile; repeat the call")

// goodToken finds a token that one of some banks can still use, and that bank.
func (s *tokenCalls) goodToken(l *ledger.Ledger, banks []banking.Bank) (token.ID, *banking.Bank) {
	if len(banks) == 0 {
		return 0, nil
	}
	for t := range l.Tokens(0) {
		if t.Accounts.Empty() || s.verifier.hasEnded(&t) || !s.node.TokenTime().Before(t.Expires) {
			continue
		}
		if i := slices.IndexFunc(banks, func(b banking.Bank) bool { return b.Accounts.Overlaps(t.Accounts) }); i >= 0 {
			return token.ID(t.ID), &banks[i]
		}
	}
	return 0, nil
}

// checkRivals refuses to take accounts from a bank that still has a good token.
func (s *tokenCalls) checkRivals(l *ledger.Ledger, rivals []banking.Bank) error {
	if id, rival := s.goodToken(l, rivals); rival != nil {
		return rpc.Problemf(api.ReasonRejected, "another bank has the accounts %v, and its token %v is still good; "+
			"give all of that bank's accounts to add to them, or first revoke its tokens", rival.Accounts, id)
	}
	return unlessUnread(l, nil)
}

// checkRenaming refuses another name to a bank that has been named, and has a good token. That token would read the other bank's figures.
func (s *tokenCalls) checkRenaming(l *ledger.Ledger, bank *banking.Bank, name string) error {
	if bank == nil {
		return nil
	}
	if was := l.Holdings().NameOf(bank.Accounts); entry.ValidBankName(was) && was != name {
		if id, found := s.goodToken(l, []banking.Bank{*bank}); found != nil {
			return rpc.Problemf(api.ReasonRejected, "the accounts %v are %s's, and its token %v is still good; to give them to %s, first revoke its tokens", bank.Accounts, was, id, name)
		}
	}
	return unlessUnread(l, nil)
}

// bankFacts is what a token's description says of its bank.
type bankFacts struct {
	banks    banking.State
	holdings positions.Holdings
}

func bankFactsOf(l *ledger.Queries) *bankFacts { return &bankFacts{l.Banks(), l.Holdings()} }

// addTo adds the name, the limit and the net deposits of a token's bank to its description.
func (f *bankFacts) addTo(out *api.Token, t *ledger.Token) *api.Token {
	if b := f.banks.Of(t.Accounts.At(0)); b != nil {
		out.Bank, out.DepositLimitMinor, out.NetDepositsMinor = f.holdings.NameOf(t.Accounts), (*int64)(b.Limit), new(int64(b.Net))
	}
	return out
}
