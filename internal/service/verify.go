package service

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/service/admission"
	"meridian.example/meridian/internal/service/rpc"
)

// verifier judges tokens.
type verifier struct {
	*local
	peers    *peers
	tokens   *token.Authority
	onRecord onRecord
	caughtUp atomic.Bool // the replica has, since it started, applied all that was committed
}

// authenticate checks a request's token, and notes how it was shown. watching says that the call asks about the replica.
func (s *verifier) authenticate(ctx context.Context, header http.Header, who *bearer, watching bool) (*token.Claims, *rpc.Problem) {
	who.early = !s.caughtUp.Load()
	scheme, secret, _ := strings.Cut(header.Get("Authorization"), " ")
	who.secret, who.forwarded = strings.TrimSpace(secret), header.Get(rpc.HeaderForwarded) != ""
	if who.secret == "" || !strings.EqualFold(scheme, "Bearer") {
		return nil, rpc.Problemf(api.ReasonNoToken, `every call needs the header "Authorization: Bearer <token>"`)
	}
	claims, problem := s.verify(who.secret, s.node)
	// Such a call is answered here, where a paused log hides revocations. With no leader to ask, it is still answered.
	if problem == nil && watching && !claims.Direct && s.node.LogPaused() {
		if who.forwarded && s.node.Leader() != s.slot { // any caller can claim that, and the leader would not be asked
			return claims, errNoLeader
		}
		if _, ended := s.verifyAtLeader(ctx, who); ended != nil && ended.Reason == api.ReasonTokenRevoked {
			return nil, ended
		}
	}
	if problem != errEndedByRestore && problem != errNotOnRecord {
		return claims, problem
	}
	// A token of a restore that this replica has yet to apply looks just like one that a restore has ended. Nor may it have a token's record yet.
	if s.node.LogPaused() {
		return s.verifyAtLeader(ctx, who)
	}
	if _, err := s.node.Inspect(ctx); err != nil {
		return nil, errNoLeader
	}
	return s.verify(who.secret, s.node)
}

var errTokenDisputed = rpc.Problemf(api.ReasonNoMajority, "the outpost's clock is in doubt, and its machines disagree on whether the token has expired; "+
	"try again once an operator has set their clocks, or has started a replica that is down")

var errRevoked = admission.ErrRevoked

// revocations knows which tokens have been ended. Both a Node and a ledger do.
type revocations interface {
	Revoked(ledger.TokenID) bool
	EndedByRestore(ledger.TokenID, entry.Incarnation) bool
	AdminLife() entry.Incarnation
	Token(ledger.TokenID) (ledger.Token, bool)
	TokensErr() error
}

// endedByRestore reports whether a restore has ended a token, since it may have been revoked.
func endedByRestore(claims *token.Claims, known revocations) bool {
	switch {
	case claims.Direct:
		return false
	case !claims.NeedsRecord():
		return token.Outlived(claims.Life, known.AdminLife())
	case claims.Link: // its own ID has no record until it is used, so no restore keeps it
		return known.EndedByRestore(ledger.TokenID(claims.ID.OfLink()), claims.Life)
	default:
		return known.EndedByRestore(ledger.TokenID(claims.ID), claims.Life)
	}
}

// verify checks a token's signature and expiry, and that known has not seen it ended.
func (s *verifier) verify(secret string, known revocations) (*token.Claims, *rpc.Problem) {
	claims, err := s.tokens.Verify(secret, s.node.TokenTime())
	switch {
	case errors.Is(err, token.ErrExpired):
		return nil, rpc.Problemf(api.ReasonTokenExpired, "%v", err)
	case errors.Is(err, token.ErrEnded):
		return nil, rpc.Problemf(api.ReasonTokenRevoked, "%v", err)
	case errors.Is(err, token.ErrLater):
		return nil, rpc.Problemf(api.ReasonNoMajority, "%v", token.ErrLater)
	case err != nil:
		return nil, rpc.Problemf(api.ReasonBadToken, "%v", err)
	case known.Revoked(ledger.TokenID(claims.ID)):
		return nil, errRevoked
	case endedByRestore(claims, known):
		return nil, errEndedByRestore
	case s.node.TokenDisputed(claims.Expires):
		return nil, errTokenDisputed
	case s.tokens.Superseded(claims):
		if problem := s.onRecord.check(claims, known); problem != nil {
			return nil, problem
		}
	}
	return claims, nil
}

// awaitCatchUp notes when the replica has applied all that was committed before it started.
func (s *verifier) awaitCatchUp(ctx context.Context) {
	for !s.caughtUp.Load() && rpc.Pause(ctx, 50*time.Millisecond) {
		_, err := s.node.Inspect(ctx)
		s.caughtUp.Store(err == nil)
	}
}

// recheck verifies a token again before a write, since the ledger itself checks only revocations. A restore or a rotation may have
// ended it while its request was on the way. If it was let in while the replica was starting, that may not have been applied yet.
func (s *verifier) recheck(ctx context.Context, who *caller) error {
	if !who.early {
		return s.endedMeanwhile(who.Claims, s.node)
	}
	if _, err := s.node.Inspect(ctx); err != nil {
		return replica.ErrNoMajority
	}
	if _, problem := s.verify(who.secret, s.node); problem != nil {
		return problem
	}
	return nil
}

// verifyAtLeader has the leader judge a token, since a replica whose log is paused lacks the newest records.
// It makes a small read that every token may make, and that needs a majority.
func (s *verifier) verifyAtLeader(ctx context.Context, who *bearer) (*token.Claims, *rpc.Problem) {
	leader := s.node.Leader()
	claims, err := s.tokens.Verify(who.secret, s.node.TokenTime())
	if err != nil || who.forwarded || leader < 0 || leader == s.slot {
		return nil, errNoLeader
	}
	_, problem := s.peers.peer(leader).Do(ctx, &rpc.Call{
		Procedure: apiconnect.LedgerListConjunctionsProcedure, Request: &api.ListConjunctionsRequest{}, Response: &api.ListConjunctionsResponse{},
		Token: who.secret, Forwarded: true, Deadline: time.Now().Add(rpc.ElectionWait),
	})
	switch {
	case problem == nil, claims.Link && problem.Message == errOnlyALink.Message: // a link's code gets that only once it has passed
		return claims, nil
	case problem.Code() == connect.CodeUnauthenticated, problem.Reason == api.ReasonOverloaded:
		return nil, problem
	}
	return nil, errNoLeader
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

// isGood reports whether a record's token still works.
func (s *verifier) isGood(t *ledger.Token) bool {
	return s.node.TokenTime().Before(t.Expires) && !s.hasEnded(t)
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
	if !issued || r.Role != string(c.Role) || r.Account != c.Account || r.ReadOnly != c.ReadOnly || r.Person != c.Person || !r.Expires.Equal(c.Expires) ||
		(token.Share{Burst: r.Burst, PerSecond: r.PerSecond}) != c.Share || r.Accounts.String() != c.Bank.Accounts.String() {
		return errNotOnRecord
	}
	slot.Store(c)
	return nil
}
