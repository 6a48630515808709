package service

import (
	"context"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/banking"
	"meridian.example/meridian/internal/ledger/positions"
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

// handovers gives none unless the caller is a bank, since only a bank can take a former bank's keys for its own.
func (c *caller) handovers(l *ledger.Queries) positions.Handovers {
	if c.Role != token.Bank {
		return nil
	}
	return l.Handovers()
}

// hideFormerKeys takes out of a bank's rows the keys from before their accounts came to it from another bank. It would match those against its own.
func (c *caller) hideFormerKeys(l *ledger.Queries, rows []ledger.Row) {
	handovers := c.handovers(l)
	for i := 0; i < len(rows) && len(handovers) > 0; i++ {
		row := &rows[i]
		maker := row.From
		if !c.Reads(maker) {
			maker = row.To
		}
		if handovers.Before(row.Number, maker) {
			row.Key = ""
		}
	}
}

// bankFacts is what a token's description says of its bank.
type bankFacts struct {
	banks    banking.State
	holdings positions.Holdings
	// amounts says whether it may give the bank's limit and net deposits.
	amounts bool
}

func bankFactsOf(l *ledger.Queries, who *caller) *bankFacts {
	return &bankFacts{l.Banks(), l.Holdings(), who.Role != token.Upkeep && !fromOldCopy(l)}
}

// addTo adds the name, the limit and the net deposits of a token's bank to its description.
func (f *bankFacts) addTo(out *api.Token, t *ledger.Token) *api.Token {
	if b := f.banks.Of(t.Accounts.At(0)); b != nil && !b.Remnant {
		if out.Bank = f.holdings.NameOf(t.Accounts); f.amounts {
			out.DepositLimitMinor, out.NetDepositsMinor = (*int64)(b.Limit), new(int64(b.Net))
		}
	}
	return out
}
