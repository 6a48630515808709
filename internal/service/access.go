package service

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/service/admission"
	"meridian.example/meridian/internal/service/rpc"
)

// access is who may make a call, and how it is admitted. Whether a token may
// touch a given account is for the handler, which has the body.
type access struct {
	allows func(*token.Claims) bool
	needs  string // who that is, in words
	class  admission.Class
}

func anyone(*token.Claims) bool { return true }

var (
	linkBearer     = access{anyone, "", admission.Payment}
	payer          = access{(*token.Claims).Pays, "a token that may pay", admission.Payment}
	reader         = access{anyone, "", admission.Read}
	readerStream   = access{anyone, "", admission.Stream}
	anyoneUrgent   = access{anyone, "", admission.Urgent}
	auditor        = access{(*token.Claims).Audits, "an auditor's or operator's token", admission.Read}
	auditorStream  = access{auditor.allows, auditor.needs, admission.Stream}
	operator       = access{(*token.Claims).Operates, "an operator's token", admission.Urgent}
	operatorRead   = access{operator.allows, operator.needs, admission.Read}
	manager        = access{(*token.Claims).Manages, "an operator's or bank's token", admission.Urgent}
	managerPayment = access{manager.allows, manager.needs, admission.Payment}
)

var accessByProcedure = map[string]access{
	apiconnect.LedgerPayProcedure:               payer,
	apiconnect.LedgerPayBatchProcedure:          payer,
	apiconnect.LedgerPayDatedProcedure:          payer,
	apiconnect.LedgerPayDatedBatchProcedure:     payer,
	apiconnect.LedgerPlaceHoldProcedure:         payer,
	apiconnect.LedgerCaptureHoldProcedure:       payer,
	apiconnect.LedgerReleaseHoldProcedure:       payer,
	apiconnect.LedgerRefundProcedure:            payer,
	apiconnect.LedgerCancelPaymentProcedure:     payer,
	apiconnect.LedgerGetPaymentProcedure:        reader,
	apiconnect.LedgerLookUpKeysProcedure:        reader,
	apiconnect.LedgerFindPaymentsProcedure:      reader,
	apiconnect.LedgerGetBalanceProcedure:        reader,
	apiconnect.LedgerListHoldsProcedure:         reader,
	apiconnect.LedgerGetStatementProcedure:      reader,
	apiconnect.LedgerListAccountsProcedure:      reader,
	apiconnect.LedgerGetBooksProcedure:          reader,
	apiconnect.LedgerGetAccountFeedProcedure:    reader,
	apiconnect.LedgerFollowAccountProcedure:     readerStream,
	apiconnect.LedgerGetHistoryProcedure:        auditor,
	apiconnect.LedgerFollowHistoryProcedure:     auditorStream,
	apiconnect.LedgerGetHashProcedure:           auditor,
	apiconnect.LedgerGetSettlementProcedure:     auditor,
	apiconnect.LedgerOpenAccountProcedure:       managerPayment,
	apiconnect.LedgerOpenAccountsProcedure:      managerPayment,
	apiconnect.LedgerDepositProcedure:           managerPayment,
	apiconnect.LedgerWithdrawProcedure:          managerPayment,
	apiconnect.LedgerCloseAccountProcedure:      managerPayment,
	apiconnect.LedgerRenameAccountProcedure:     managerPayment,
	apiconnect.LedgerLimitAccountProcedure:      managerPayment,
	apiconnect.LedgerFreezeProcedure:            manager,
	apiconnect.LedgerUnfreezeProcedure:          manager,
	apiconnect.LedgerIssueTokenProcedure:        manager,
	apiconnect.LedgerIssueTokensProcedure:       managerPayment,
	apiconnect.LedgerListTokensProcedure:        manager,
	apiconnect.LedgerRevokeTokenProcedure:       manager,
	apiconnect.LedgerSignInProcedure:            linkBearer,
	apiconnect.LedgerPlanConjunctionProcedure:   operator,
	apiconnect.LedgerListConjunctionsProcedure:  reader,
	apiconnect.LedgerCancelConjunctionProcedure: operator,
	apiconnect.LedgerLoadContactsProcedure:      operator,
	apiconnect.LedgerPreviewContactsProcedure:   operator,
	apiconnect.LedgerClearContactsProcedure:     operator,
	apiconnect.LedgerGetContactsProcedure:       auditor,
	apiconnect.LedgerSetCreditProcedure:         operator,
	apiconnect.LedgerGetCreditProcedure:         reader,
	apiconnect.LedgerSetLeadProcedure:           operator,
	apiconnect.LedgerAcceptClockProcedure:       operator,
	apiconnect.LedgerGetRosterProcedure:         operator,
	apiconnect.LedgerAddOutpostProcedure:        operator,
	apiconnect.LedgerMoveOutpostProcedure:       operator,
	apiconnect.LedgerExcuseOutpostProcedure:     operator,
	apiconnect.LedgerRetireOutpostProcedure:     operator,
	apiconnect.LedgerRotateKeysProcedure:        operator,
	apiconnect.LedgerSetReplicasProcedure:       operator,
	apiconnect.LedgerVouchProcedure:             operator,
	apiconnect.LedgerGetStatusProcedure:         reader,
	apiconnect.LedgerLocateProcedure:            anyoneUrgent,
}

// accessOf leaves a procedure that is missing from the table to operators.
func accessOf(pattern string) access {
	if a, ok := accessByProcedure[pattern]; ok {
		return a
	}
	// Reflection, and the handler that tells a caller that it has misspelt a method.
	if strings.HasPrefix(pattern, "/grpc.reflection.") || strings.HasSuffix(pattern, "/") {
		return reader
	}
	return operatorRead
}

// watches reports whether calls to a pattern ask about the replica, and not about money.
func watches(pattern string) bool {
	switch pattern {
	case apiconnect.LedgerGetStatusProcedure, apiconnect.LedgerLocateProcedure, apiconnect.LedgerListConjunctionsProcedure:
		return true
	}
	_, ofLedger := accessByProcedure[pattern]
	return !ofLedger
}

// isLocal reports whether a procedure is about the replica that is called, so that no other can answer for it.
func isLocal(procedure string) bool {
	switch procedure {
	case apiconnect.LedgerGetStatusProcedure, apiconnect.LedgerLocateProcedure,
		apiconnect.LedgerVouchProcedure, apiconnect.LedgerRotateKeysProcedure, apiconnect.LedgerSetReplicasProcedure:
		return true
	}
	_, ofLedger := accessByProcedure[procedure]
	return !ofLedger
}

// stops reports whether calls to a pattern are how an operator stops an account or a token.
func stops(pattern string) bool {
	return pattern == apiconnect.LedgerFreezeProcedure || pattern == apiconnect.LedgerRevokeTokenProcedure
}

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

// ConfirmToken is for a console's handler that is about to do harm. Admission goes by what this replica knows,
// which may lack a revocation. This asks a majority, and fails if the token has ended or none answers.
func ConfirmToken(r *http.Request) error {
	if callerOf(r.Context()).Direct {
		return nil
	}
	return serviceOf(r).reading.confirmToken(r.Context())
}

// confirmingToken runs next only if ConfirmToken passes.
func (s *reading) confirmingToken(next http.HandlerFunc) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := ConfirmToken(r); err != nil {
			_ = errorWriter.Write(w, r, s.failures.problemOf(r.Pattern, err).Wire()) // a caller that has gone needs no answer
			return
		}
		next(w, r)
	})
}

// readable parses an account that the caller must be allowed to see.
func (s *reading) readable(ctx context.Context, text string) (entry.Account, error) {
	return s.permitted(ctx, token.Read, text)
}

// permitted parses an account on which the caller must be allowed an act.
func (s *reading) permitted(ctx context.Context, act token.Act, text string) (entry.Account, error) {
	account, problem := s.account(ctx, text)
	if problem != nil {
		return 0, problem
	}
	if !callerOf(ctx).May(act, account) {
		return 0, rpc.Problemf(api.ReasonForbidden, "this token may not %s %s", act, text)
	}
	return account, nil
}
