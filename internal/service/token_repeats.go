package service

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"strings"
	"sync"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/service/rpc"
)

// A keyed request for tokens acts once because their IDs are derived from it, and an ID is recorded once.
// The record of an expired token is forgotten in time, so each such request is also recorded as a call, which never is.

// keyedText is all of a request that tells it from another.
func keyedText(in *api.IssueTokenRequest, claims *token.Claims) []byte {
	request := fmt.Appendf(nil, "%q %q %d %t %q %d", in.Key, in.Role, claims.Account, in.ReadOnly, in.Label, durationOr(in.Lifetime, defaultLifetime))
	if in.Share != nil {
		request = fmt.Append(request, " ", claims.Share)
	}
	if claims.Role == token.Bank {
		request = fmt.Appendf(request, " %v %t %d", claims.Bank.Accounts, in.DepositLimitMinor != nil, in.GetDepositLimitMinor())
	}
	if in.UnusedAccounts != "" {
		request = fmt.Appendf(request, " unused %q", in.UnusedAccounts)
	}
	if in.Bank != "" {
		request = fmt.Appendf(request, " bank %q", in.Bank)
	}
	if claims.Person != "" {
		request = fmt.Appendf(request, " person %q", claims.Person)
	}
	if in.Link {
		request = append(request, " link"...)
	}
	if claims.Life != 0 { // or a repeat would record again a token that a restore has ended
		request = fmt.Appendf(request, " life %d", claims.Life)
	}
	return request
}

// idOnce gives the ID of a request's first token, and whether the request is known as a repeat. derive gives it for one sender, and its last call is for the one that counts.
//
// The sender is all of the admin folder's tokens together, or all of a bank's, since those are renewed between two runs of a script.
// Format 5 went by the caller's own token, and the tokens that it recorded are still found that way.
func (s *tokenCalls) idOnce(ctx context.Context, derive func(sender token.ID) token.ID) (id token.ID, repeated bool, _ error) {
	l, err := s.ledgerFrom(ctx, s.node.Inspect)
	if err != nil {
		return 0, false, err
	}
	who := callerOf(ctx)
	senders := []token.ID{who.ID}
	if s.net().Format < int(formats.V6) {
		senders = append(senders, s.formerSenders.like(who.Claims, l)...)
	}
	ended := false
	for _, sender := range senders {
		if first, found := l.Token(ledger.TokenID(derive(sender))); found && !s.verifier.rotatedAway(&first) {
			return token.ID(first.ID), true, who.mayRepeat(sender)
		} else if found {
			ended = true
		}
	}
	id = derive(s.verifier.tokens.Sender(who.Claims))
	first, recorded := l.Token(ledger.TokenID(id))
	return id, recorded || ended, unlessUnread(l, who.mayRepeat(cmp.Or(token.ID(first.Issuer), who.ID)))
}

// issueOnce gives the call under which to record a keyed request's first token. It makes sure that a repeat brings no new expiry.
func (s *tokenCalls) issueOnce(ctx context.Context, record *ledger.Token) (*ledger.Call, error) {
	l, err := s.ledgerFrom(ctx, s.node.Inspect)
	if err != nil {
		return nil, err
	}
	call, done := &ledger.Call{Fields: uint64(record.ID)}, false
	if err := s.node.WithCold(ctx, func() (err error) { done, err = l.CarriedOut(call); return err }); err != nil {
		return nil, s.node.Check(err)
	}
	if first, found := l.Token(record.ID); found { // it may be forgotten just ahead of the command
		record.Issued, record.Expires = first.Issued, first.Expires
	} else if done {
		return nil, unlessUnread(l, rpc.Problemf(api.ReasonRejected, "this key has been used for the same request, whose tokens have expired; for new ones, use another key"))
	}
	return call, nil
}

// charterOnce is charter, unless the request is a repeat. It gives the call under which to record the token, if the request has a key.
//
// A restore or a rotation that ends every token gives the request a new ID. The call outlasts both, so the repeat still changes no bank.
func (s *tokenCalls) charterOnce(ctx context.Context, in *api.IssueTokenRequest, claims token.Claims, repeated bool) (*ledger.Call, error) {
	if in.Key == "" {
		return nil, s.charter(ctx, in, &claims)
	}
	l, err := s.ledgerFrom(ctx, s.node.Inspect)
	if err != nil {
		return nil, err
	}
	ofAnyLife := claims
	ofAnyLife.Life = 0
	call := &ledger.Call{Fields: xxh3.Hash(keyedText(in, &ofAnyLife))}
	if _, recorded := l.Token(ledger.TokenID(claims.ID)); recorded {
		return call, nil
	}
	done, err := l.CarriedOut(call)
	if !done && err == nil {
		done, err = s.limitedBeforeRestore(l, in, claims)
	}
	banks := l.Banks()
	switch bank := banks.With(claims.Bank.Accounts); {
	case err != nil:
		return nil, s.node.Check(err)
	case !done && !repeated:
		return call, s.charter(ctx, in, &claims)
	case bank == nil:
		return nil, rpc.Problemf(api.ReasonRejected, "this key has been used for the same request, and the bank's accounts have changed since; check them, and use a new key")
	case in.Bank != "" && l.Holdings().NameOf(bank.Accounts) != in.Bank, in.Bank == "" && l.Handovers().Overlap(bank.Accounts):
		return nil, rpc.Problemf(api.ReasonRejected, "this key has been used for the same request, and the accounts may have gone to another bank since; check them, and use a new key")
	case bank.LimitLost:
		return nil, rpc.Problemf(api.ReasonRejected, "this key has been used for the same request, and a restore may have lost later changes to the bank; "+
			"give its present deposit limit and unused accounts, with a new key")
	}
	return call, nil
}

// limitedBeforeRestore reports whether format 5 set a bank's limit for this request, under a token that a restore has since ended.
func (s *tokenCalls) limitedBeforeRestore(l *ledger.Ledger, in *api.IssueTokenRequest, claims token.Claims) (done bool, err error) {
	if len(in.FormerSenders) > api.MaxFormerSenders {
		return false, malformed("a request names at most %d former senders", api.MaxFormerSenders)
	}
	senders := make([]token.Claims, len(in.FormerSenders))
	for i, text := range in.FormerSenders {
		id, life, _ := strings.Cut(text, ".")
		number, badLife := strconv.ParseUint(life, 16, 64)
		if senders[i].ID, err = token.ParseID(id); err != nil || badLife != nil {
			return false, malformed("the former sender %.40q is not a token's id, a dot and a life in hex", text)
		}
		senders[i].Life = entry.Incarnation(number)
	}
	remembered, life := l.FormerOperators()
	for _, id := range remembered {
		senders = append(senders, token.Claims{ID: token.ID(id), Life: life})
	}
	for i := 0; i < len(senders) && !done && err == nil; i++ {
		claims.Life = senders[i].Life
		done, err = l.CarriedOut(limitCall(s.verifier.tokens.IDFor(senders[i].ID, keyedText(in, &claims))))
	}
	return done, err
}

// limitCall is that which sets a bank's limit as a token is issued.
func limitCall(issued token.ID) *ledger.Call { return &ledger.Call{Key: "limit of " + issued.String()} }

// mayRepeat keeps a bank's token from fetching what another has issued, since revoking the caller would not end that.
func (c *caller) mayRepeat(issuer token.ID) error {
	if c.Role == token.Bank && issuer != c.ID {
		return rpc.Problemf(api.ReasonRejected, "the bank's token %v has issued this already, under the same key; repeat the call with that token, or use another key for new tokens", issuer)
	}
	return nil
}

// formerSenders has the admin folders' and banks' tokens that may have issued others in format 5.
// Finding them takes a pass over all records. Format 6 adds none, so one pass serves until the process ends.
type formerSenders struct {
	mu    sync.Mutex
	found bool
	all   []ledger.Token
}

// like gives those that are now one sender with c.
func (f *formerSenders) like(c *token.Claims, l *ledger.Ledger) (ids []token.ID) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.found {
		f.all = nil
		for t := range l.Tokens(0) {
			if t.Role == api.RoleBank || t.Role == api.RoleOperator && !t.IssuedHere() {
				f.all = append(f.all, t)
			}
		}
		f.found = l.TokensErr() == nil
	}
	for i := range f.all {
		if t := &f.all[i]; t.Accounts.Overlaps(c.Bank.Accounts) || t.Role == api.RoleOperator && c.Operates() && !c.Recorded {
			ids = append(ids, token.ID(t.ID))
		}
	}
	return ids
}

// signRecorded gives the token that a record stands for. claims are those of the request for it.
func (s *tokenCalls) signRecorded(claims token.Claims, record *ledger.Token) (*api.IssueTokenResponse, error) {
	claims.ID, claims.Account, claims.Expires = token.ID(record.ID), record.Account, record.Expires
	secret, _, err := s.verifier.tokens.Issue(claims)
	if err != nil {
		return nil, err
	}
	if s.verifier.rotatedAway(record) { // under a later key it would work, and be listed as ended
		return nil, rpc.Problemf(api.ReasonUnknown, "the outpost's keys changed meanwhile; repeat the call")
	}
	return &api.IssueTokenResponse{Secret: secret, Token: s.tokenMessage(record)}, nil
}
