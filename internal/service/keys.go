package service

import (
	"context"
	"errors"
	"sync/atomic"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/service/rpc"
)

// RotateKeys needs no majority to check the caller's token, since only the admin key can sign a delivery.
func (s *controls) RotateKeys(ctx context.Context, in *api.RotateKeysRequest) (*api.Keys, error) {
	if len(in.Delivery) == 0 {
		return s.node.Status().Keys, nil
	}
	err := s.folder.Install(in.Delivery)
	keys := s.node.Status().Keys
	s.audit(callerOf(ctx), apiconnect.LedgerRotateKeysProcedure, keys, "error", err) // the request holds secrets
	switch {
	case errors.Is(err, folder.ErrKeysRefused):
		return nil, rpc.Problemf(api.ReasonRejected, "%v", err)
	case err != nil:
		return nil, rpc.Problemf(api.ReasonRejected, "the replica can't write the keys into its folder: %v", err)
	}
	return keys, nil
}

var errNotOnRecord = rpc.Problemf(api.ReasonTokenRevoked, "%v", token.ErrEnded)

// endedMeanwhile gives an error if a restore or a rotation has ended a token since its call was let in. The ledger itself checks only revocations.
func (s *verifier) endedMeanwhile(c *token.Claims, known revocations) error {
	switch {
	case endedByRestore(c, known):
		return errEndedByRestore
	case s.tokens.Ended(c):
		return errNotOnRecord
	case s.tokens.Superseded(c):
		if problem := s.onRecord.check(c, known); problem != nil {
			return problem
		}
	}
	return nil
}

// endedByRotation is the problem with a token whose keys have been ended, or nil.
func (s *verifier) endedByRotation(c *token.Claims) *rpc.Problem {
	if s.tokens.Ended(c) {
		return errNotOnRecord
	}
	return nil
}

// hasEnded reports whether a record's token has been revoked, or ended with its keys or its issuer.
func (s *verifier) hasEnded(t *ledger.Token) bool {
	if oldest, inUse := s.tokens.Generations(); !t.IssuedHere() {
		return t.Revoked || token.EndedUnissued(t.Generation, t.ByAdmin, oldest, inUse)
	}
	return t.Revoked || s.rotatedAway(t) || t.Issuer != 0 && s.node.Revoked(t.ID)
}

// rotatedAway reports whether a rotation has ended all the tokens of a record's generation.
func (s *verifier) rotatedAway(t *ledger.Token) bool {
	return s.tokens.Ended(&token.Claims{Generation: t.Generation})
}

// onRecord remembers some tokens of earlier generations that match their records, since records are on disk.
// The authority gives the same pointer for the same token, as long as it has the token in its own cache.
type onRecord [1 << 12]atomic.Pointer[token.Claims]

// check accepts a token under a superseded key only if the outpost issued just that token while it signed with that key.
func (o *onRecord) check(c *token.Claims, known revocations) *rpc.Problem {
	slot := &o[uint64(c.ID)>>1%uint64(len(o))]
	if slot.Load() == c {
		return nil
	}
	r, found := known.Token(ledger.TokenID(c.ID))
	if known.TokensErr() != nil {
		return errNoLeader
	}
	issued := found && r.Generation <= c.Generation && r.IssuedHere() && !c.Direct
	if !issued || r.Role != string(c.Role) || r.Account != c.Account || r.ReadOnly != c.ReadOnly || !r.Expires.Equal(c.Expires) ||
		(token.Share{Burst: r.Burst, PerSecond: r.PerSecond}) != c.Share || r.Accounts.String() != c.Bank.Accounts.String() {
		return errNotOnRecord
	}
	slot.Store(c)
	return nil
}
