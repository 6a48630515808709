package service

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/tokens"
	"meridian.example/meridian/internal/service/rpc"
)

func (s *tokenCalls) IssueTokens(ctx context.Context, in *api.IssueTokensRequest) (*api.IssueTokensResponse, error) {
	if len(in.Accounts) == 0 {
		return nil, malformed("a batch needs at least one account")
	} else if len(in.Accounts) > api.MaxTokenBatch {
		return nil, rpc.ErrTooManyTokens
	}
	accounts := make([]entry.Account, len(in.Accounts))
	for i, text := range in.Accounts {
		var problem *rpc.Problem
		if accounts[i], problem = s.account(ctx, text); problem != nil {
			return nil, problem
		} else if accounts[i].Home() != s.home {
			return nil, rpc.Problemf(api.ReasonWrongOutpost, "only the home of %s can issue its holder's token", text)
		} else if err := callerOf(ctx).mayIssue(&token.Claims{Role: token.Holder, Account: accounts[i]}); err != nil {
			return nil, err
		}
	}
	like := &api.IssueTokenRequest{Role: api.RoleHolder, Account: in.Accounts[0], ReadOnly: in.ReadOnly, Label: in.Label, Lifetime: in.Lifetime, Share: in.Share, Link: in.Link}
	if _, _, err := s.newToken(ctx, like, origin{}); err != nil {
		return nil, err
	}
	return write(ctx, s.writing, apiconnect.LedgerIssueTokensProcedure, in, func() (*api.IssueTokensResponse, error) {
		from, err := s.prepareToIssue(ctx, accounts...)
		if err != nil {
			return nil, err
		}
		claims, record, err := s.newToken(ctx, like, from)
		if err != nil {
			return nil, err
		}
		// With the life in it, a repeat doesn't record again the tokens that a restore has ended.
		request, err := proto.MarshalOptions{Deterministic: true}.MarshalAppend(fmt.Appendf(nil, "%d %q", from.life, cmp.Or(in.Key, rand.Text())), in)
		if err != nil {
			return nil, err
		}
		var ids []token.ID
		if _, _, err := s.idOnce(ctx, func(by token.ID) token.ID { ids = s.verifier.tokens.IDsFor(by, request, len(accounts)); return ids[0] }); err != nil {
			return nil, err
		}
		var call *ledger.Call
		if record.ID = ledger.TokenID(ids[0]); in.Key != "" {
			if call, err = s.issueOnce(ctx, record); err != nil {
				return nil, err
			}
		}
		var batch tokens.Batch
		for i, id := range ids {
			record.ID, record.Account = ledger.TokenID(id), accounts[i]
			batch = batch.With(record)
		}
		// The log gets the last token, whose id has the others' beginning.
		l, err := s.commitTokens(ctx, apiconnect.LedgerIssueTokensProcedure, record, ledger.Control{IssueTokens: batch, Call: call})
		if err != nil {
			return nil, err
		}
		out := &api.IssueTokensResponse{}
		for record := range l.Tokens(ledger.TokenID(ids[0] - 1)) { // after a repeat, the records are those of the first attempt
			i := len(out.Tokens)
			if i == len(ids) || record.ID > ledger.TokenID(ids[i]) {
				break
			} else if record.ID < ledger.TokenID(ids[i]) || record.Account != accounts[i] {
				continue
			}
			issued, err := s.signRecorded(claims, &record)
			if err != nil {
				return nil, err
			}
			out.Tokens = append(out.Tokens, issued)
		}
		if len(out.Tokens) < len(ids) {
			return nil, cmp.Or(l.TokensErr(), errors.New("one of the tokens' ids was taken by chance; send the call again with another key"))
		}
		return out, nil
	})
}

// origin is the outpost's life in which a token is issued, and the bank's token that issues it, if one does.
type origin struct {
	life   entry.Incarnation
	issuer ledger.TokenID
}

// prepareToIssue comes before tokens are made for some accounts. It gives what the ledger has to say about them.
func (s *tokenCalls) prepareToIssue(ctx context.Context, accounts ...entry.Account) (none origin, _ error) {
	if err := s.checkOpen(ctx, accounts); err != nil {
		return none, err
	}
	if err := s.recordCaller(ctx); err != nil {
		return none, err
	}
	// A replica that is starting has an earlier life and time until it has applied its log.
	l, err := s.ledgerFrom(ctx, s.node.Inspect)
	if err != nil {
		return none, err
	}
	from := origin{life: l.TokenLife()}
	if who := callerOf(ctx); who.Role == token.Bank {
		from.issuer = who.tokenID()
	}
	return from, nil
}

// commitTokens commits the records of new tokens, and gives a ledger that has them.
func (s *tokenCalls) commitTokens(ctx context.Context, procedure string, logged *ledger.Token, c ledger.Control) (*ledger.Ledger, error) {
	if err := s.control(ctx, procedure, s.tokenMessage(logged), c); err != nil {
		return nil, err
	}
	l, err := s.readBack(ctx)
	if err == nil { // the caller may have been ended just ahead of the command; a record is of no use without its secret
		err = s.verifier.endedMeanwhile(callerOf(ctx).Claims, s.node)
	}
	return l, err
}
