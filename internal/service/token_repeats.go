package service

import (
	"context"
	"fmt"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/service/rpc"
)

// A keyed request for tokens acts once because their IDs are derived from it, and an ID is recorded once.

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
	if in.Link {
		request = append(request, " link"...)
	}
	if claims.Life != 0 { // or a repeat would record again a token that a restore has ended
		request = fmt.Appendf(request, " life %d", claims.Life)
	}
	return request
}

// idOnce gives the ID of a request's first token, and whether that is on record. derive gives it for one sender, and its last call is for the one that counts.
//
// The sender is all of the admin folder's tokens together, or all of a bank's, since those are renewed between two runs of a script.
// Format 5 went by the caller's own token, and the tokens that it recorded are still found that way.
func (s *service) idOnce(ctx context.Context, derive func(sender token.ID) token.ID) (id token.ID, recorded bool, _ error) {
	l, err := s.ledgerFrom(ctx, s.node.Inspect)
	if err != nil {
		return 0, false, err
	}
	who := callerOf(ctx)
	id = derive(who.ID)
	first, recorded := l.Token(ledger.TokenID(id))
	if recorded && s.rotatedAway(&first) || !recorded && l.Format() >= formats.V6 {
		id = derive(s.tokens.Sender(who.Claims))
		first, recorded = l.Token(ledger.TokenID(id))
	}
	if first.Issuer != 0 && first.Issuer != who.tokenID() { // revoking the caller would not end what it had been given
		return 0, false, rpc.Problemf(api.ReasonRejected, "the bank's token %v has issued this already, under the same key; repeat the call with that token, or use another key for new tokens", token.ID(first.Issuer))
	}
	return id, recorded, unlessUnread(l, nil)
}

// signRecorded gives the token that a record stands for. claims are those of the request for it.
func (s *service) signRecorded(claims token.Claims, record *ledger.Token) (*api.IssueTokenResponse, error) {
	claims.ID, claims.Account, claims.Expires = token.ID(record.ID), record.Account, record.Expires
	secret, _, err := s.tokens.Issue(claims)
	if err != nil {
		return nil, err
	}
	if s.rotatedAway(record) { // under a later key it would work, and be listed as ended
		return nil, rpc.Problemf(api.ReasonUnknown, "the outpost's keys changed meanwhile; repeat the call")
	}
	return &api.IssueTokenResponse{Secret: secret, Token: s.tokenMessage(record)}, nil
}
