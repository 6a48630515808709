package service

import (
	"cmp"
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/query"
	"meridian.example/meridian/internal/service/rpc"
)

// tokenCalls answers the calls that issue, list and revoke tokens, which include making a bank.
type tokenCalls struct {
	*local
	verifier *verifier
	*reading
	*writing
	*wording
	*auditLog
	// chartering is held while a bank's token is issued. It guards deposits, which is how far the last count of a new bank's has come.
	chartering    sync.Mutex
	deposits      query.DepositCount
	formerSenders formerSenders
}

const (
	defaultLifetime = 90 * 24 * time.Hour
	maxLifetime     = 3653 * 24 * time.Hour
	// maxTokensSearched keeps a page of one account's tokens to about a tenth of a second.
	maxTokensSearched = 1 << 20
)

var errEndedByRestore = rpc.Problemf(api.ReasonTokenRevoked, "the token was ended by a restore of this outpost; ask an operator for a new one, "+
	"or renew the admin folder's own with `meridian token revoke admin/OUTPOST.token`")

func (s *tokenCalls) IssueToken(ctx context.Context, in *api.IssueTokenRequest) (*api.IssueTokenResponse, error) {
	asked, _, err := s.newToken(ctx, in, origin{}) // only to check the request
	if err != nil {
		return nil, err
	}
	// The secret leaves only once its record is committed, so every token in use can be listed.
	const procedure = apiconnect.LedgerIssueTokenProcedure
	return write(ctx, s.writing, procedure, in, func() (*api.IssueTokenResponse, error) {
		from, err := s.prepareToIssue(ctx, asked.Account)
		if err != nil {
			return nil, err
		}
		claims, record, err := s.newToken(ctx, in, from)
		if err != nil {
			return nil, err
		}
		if claims.Role == token.Bank {
			s.chartering.Lock() // until the token is recorded, its bank looks like one whose accounts are free
			defer s.chartering.Unlock()
		}
		repeated := false
		if in.Key != "" {
			request := keyedText(in, &claims)
			if claims.ID, repeated, err = s.idOnce(ctx, func(by token.ID) token.ID { return s.verifier.tokens.IDFor(by, request) }); err != nil {
				return nil, err
			}
			record.ID = ledger.TokenID(claims.ID)
		}
		command := ledger.Control{IssueToken: record}
		if in.Key != "" {
			if command.Call, err = s.issueOnce(ctx, record); err != nil {
				return nil, err
			}
		}
		if claims.Role == token.Bank {
			chartered, err := s.charterOnce(ctx, in, claims, repeated)
			if err == nil && chartered != nil { // a command has one call, and a token that is known is not recorded twice
				_, err = s.commitTokens(ctx, procedure, record, ledger.Control{IssueToken: record, Call: chartered})
			}
			if err != nil {
				return nil, err
			}
		}
		l, err := s.commitTokens(ctx, procedure, record, command)
		if err != nil {
			return nil, err
		}
		if first, found := l.Token(record.ID); found { // after a repeat, the record is that of the first attempt
			record = &first
		}
		facts := bankFactsOf(l.Queries, callerOf(ctx))
		if bank := facts.banks.Of(record.Accounts.At(0)); bank != nil { // a bank loses accounts only once all its tokens have ended
			claims.Bank.ID = bank.ID
		}
		out, err := s.signRecorded(claims, record)
		if err != nil {
			return nil, err
		}
		if claims.Role == token.Bank { // only a copy of the outpost's own can bring a bank back
			s.node.AwaitVault(ctx)
		}
		facts.addTo(out.Token, record)
		return out, nil
	})
}

// newToken makes the token that a request asks for, with a random ID.
func (s *tokenCalls) newToken(ctx context.Context, in *api.IssueTokenRequest, from origin) (none token.Claims, _ *ledger.Token, _ error) {
	lifetime := durationOr(in.Lifetime, defaultLifetime)
	switch {
	case lifetime < time.Second || lifetime > maxLifetime:
		return none, nil, malformed("a token's lifetime is from a second to 10 years")
	case !entry.ValidText(in.Label):
		return none, nil, malformed("a label is up to %d characters of valid UTF-8", entry.MaxMemoRunes)
	case !(&ledger.Token{Label: in.Label}).IssuedHere(): // it would end at the next rotation
		return none, nil, malformed("the label %q is kept for tokens that the outpost has not issued; choose another", in.Label)
	}
	now := s.node.TokenTime()
	claims := token.Claims{Role: token.Role(in.Role), ReadOnly: in.ReadOnly, Expires: now.Add(lifetime + time.Second - 1)}
	claims.Recorded, claims.Life, claims.Link = true, from.life, in.Link
	switch who := callerOf(ctx); {
	case who.Direct:
		claims.Person = in.Person
	case in.Person != "" && in.Person != who.Person:
		return none, nil, rpc.Problemf(api.ReasonForbidden, "only the admin folder can name a person, since whoever issues a token sees its secret")
	case claims.Operates():
		claims.Person = who.Person
	}
	if in.Share != nil {
		claims.Share = token.Share{Burst: cmp.Or(in.Share.Burst, token.HolderShare.Burst), PerSecond: cmp.Or(in.Share.PerSecond, token.HolderShare.PerSecond)}
	}
	if in.Account != "" {
		var problem *rpc.Problem
		if claims.Account, problem = s.account(ctx, in.Account); problem != nil {
			return none, nil, problem
		}
	}
	var err error
	claims.Bank, err = askedBank(in)
	if err = cmp.Or(callerOf(ctx).mayIssue(&claims), err); err != nil {
		return none, nil, err
	}
	_, claims, err = s.verifier.tokens.Issue(claims)
	if err != nil {
		return none, nil, malformed("%v", err)
	}
	return claims, &ledger.Token{
		ID: ledger.TokenID(claims.ID), Role: in.Role, Account: claims.Account, ReadOnly: in.ReadOnly, Accounts: claims.Bank.Accounts, Issuer: from.issuer, Person: claims.Person,
		Label: in.Label, Issued: now, Expires: claims.Expires, Burst: claims.Share.Burst, PerSecond: claims.Share.PerSecond, Generation: claims.Generation,
	}, nil
}

var (
	errOnlyALink = rpc.Problemf(api.ReasonBadToken, "this is the code of a sign-in link, and no token; open the link, or give the code to SignIn")
	errNoLink    = rpc.Problemf(api.ReasonForbidden, "this call needs the code of a sign-in link in place of a token")
	errLinkUsed  = rpc.Problemf(api.ReasonLinkUsed, "this link has been used, and works only once; ask an operator for a new one")
)

// SignIn trades a link for its token. The link's ID revokes itself, and the ledger refuses any command
// by a revoked ID, so of all the calls with one link only the first in the log succeeds.
func (s *tokenCalls) SignIn(ctx context.Context, in *api.SignInRequest) (*api.SignInResponse, error) {
	who := callerOf(ctx)
	claims, link := *who.Claims, ledger.TokenID(who.ID.OfLink())
	claims.Link = false
	const procedure = apiconnect.LedgerSignInProcedure
	return write(ctx, s.writing, procedure, in, func() (*api.SignInResponse, error) {
		if s.node.Revoked(link) { // so that a used link can't fill the log
			return nil, errLinkUsed
		}
		if err := s.recordCaller(ctx); err != nil {
			return nil, err
		}
		err := s.node.Control(ctx, ledger.Control{By: link, RevokeToken: link})
		s.audit(who, procedure, in, "error", err)
		if errors.Is(err, ledger.ErrRevoked) {
			return nil, errLinkUsed
		} else if err != nil {
			return nil, err
		}
		secret, _, err := s.verifier.tokens.Issue(claims)
		return &api.SignInResponse{Secret: secret}, err
	})
}

// recordCaller commits a record of the caller's token if there is none, as for one that the
// admin folder signed. Whoever can list a token can then also list the one that issued it.
func (s *tokenCalls) recordCaller(ctx context.Context) error {
	who := callerOf(ctx)
	known, err := inspect(ctx, s.reading, func(l *ledger.Ledger) (bool, error) {
		_, found := l.Token(who.tokenID())
		return found, nil
	})
	if err != nil || known {
		return err
	}
	record := ledger.Token{ID: who.tokenID(), Role: string(who.Role), Label: token.AdminLabel, Issued: s.node.TokenTime(), Expires: who.Expires, Generation: who.Generation, ByAdmin: who.ByAdmin}
	if who.Link { // the outpost is about to sign the token that the link stands for
		_, record.Generation = s.verifier.tokens.Generations()
		record.ByAdmin = false
	}
	return s.unwatched.Control(ctx, ledger.Control{By: record.ID, IssueToken: &record})
}

// checkOpen insists that a token's account, if it has one, is open. A token for
// a mistyped number would be good for whoever is given that number later.
// Accounts are never closed, so the answer holds until the token is committed.
func (s *tokenCalls) checkOpen(ctx context.Context, accounts []entry.Account) error {
	if accounts[0].None() {
		return nil
	}
	missing, err := read(ctx, s.reading, func(l *ledger.Ledger) (entry.Account, error) { return l.FirstUnopened(accounts), nil })
	if err == nil && !missing.None() {
		return rpc.Problemf(api.ReasonNotFound, "there is no account %s; check the number, or open the account first", s.net().FormatAccount(missing))
	}
	return err
}

// unlessUnread gives a verdict on a token, unless the ledger could not read its records. Another replica may.
func unlessUnread(l *ledger.Ledger, verdict error) error {
	if l != nil && l.TokensErr() != nil {
		return rpc.Problemf(api.ReasonHalted, "this replica can't read its records of tokens; try another")
	}
	return verdict
}

func (s *tokenCalls) tokenMessage(t *ledger.Token) *api.Token {
	out := &api.Token{
		Id: token.ID(t.ID).String(), Role: t.Role, Account: s.net().FormatAccount(t.Account), ReadOnly: t.ReadOnly, Accounts: t.Accounts.String(),
		Label: t.Label, IssuedAt: entry.WallTimestamp(t.Issued), ExpiresAt: entry.WallTimestamp(t.Expires), Revoked: s.verifier.hasEnded(t), Person: t.Person,
	}
	claims := token.Claims{Role: token.Role(t.Role), Share: token.Share{Burst: t.Burst, PerSecond: t.PerSecond}}
	if share := claims.Answers(); share != (token.Share{}) {
		out.Share = &api.Share{Burst: share.Burst, PerSecond: share.PerSecond}
	}
	return out
}

func (s *tokenCalls) ListTokens(ctx context.Context, in *api.ListTokensRequest) (*api.ListTokensResponse, error) {
	after, err := s.tokenBeforePage(in.Page)
	if err != nil {
		return nil, err
	}
	var account entry.Account
	if in.Account != "" {
		if account, err = s.readable(ctx, in.Account); err != nil {
			return nil, err
		}
	}
	last := token.ID(math.MaxUint64)
	if in.Id != "" {
		if last, err = token.ParseID(in.Id); err != nil {
			return nil, malformed("%v", err)
		}
		after = last - 1
	}
	return inspect(ctx, s.reading, gated(ctx, func(l *ledger.Queries) (*api.ListTokensResponse, error) {
		out, seen := &api.ListTokensResponse{FinalPosition: shownPosition(l), AdminLife: uint64(l.AdminLife())}, 0
		oldest, inUse := s.verifier.tokens.Generations()
		out.OldestTokens, out.KeyGeneration = uint32(oldest), uint32(inUse)
		who, banks := callerOf(ctx), bankFactsOf(l, callerOf(ctx))
		for t := range l.Tokens(ledger.TokenID(after)) {
			id := token.ID(t.ID)
			if seen++; id > last {
				break
			} else if len(out.Tokens) == api.MaxPage || seen > maxTokensSearched {
				out.NextPage = s.pageAfterToken((id - 1).String())
				break
			}
			if usedLink := id == id.OfLink() && t.Role == ""; !usedLink && who.oversees(&t) && (account.None() || t.Account == account) {
				out.Tokens = append(out.Tokens, banks.addTo(s.tokenMessage(&t), &t))
			}
		}
		return out, l.TokensErr()
	}))
}

func (s *tokenCalls) RevokeToken(ctx context.Context, in *api.RevokeTokenRequest) (*api.Done, error) {
	id, err := token.ParseID(in.Id)
	if err != nil {
		return nil, malformed("%v", err)
	}
	if in.KeepIssued && !callerOf(ctx).Operates() { // a thief could make a stolen token look dealt with
		return nil, rpc.Problemf(api.ReasonForbidden, "only an operator may keep the tokens that a revoked one has issued")
	}
	const procedure = apiconnect.LedgerRevokeTokenProcedure
	return write(ctx, s.writing, procedure, in, func() (*api.Done, error) {
		if err := s.checkOverseen(ctx, id); err != nil {
			return nil, err
		}
		command := ledger.Control{RevokeToken: ledger.TokenID(id), KeepIssued: in.KeepIssued}
		if err := s.control(ctx, procedure, in, command); err != nil {
			return nil, err
		}
		return &api.Done{Vault: s.node.AwaitVault(ctx)}, nil
	})
}
