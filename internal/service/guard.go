package service

import (
	"context"
	"net/http"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/internal/base/xdiag"
	"meridian.example/meridian/internal/service/admission"
	"meridian.example/meridian/internal/service/rpc"
)

var xreq = xdiag.On("req")
var sample = !xdiag.On("h")
var notrail, noreq = xdiag.On("notrail"), xdiag.On("noreq")

// guardedMux puts a guard in front of every handler that Connect mounts.
type guardedMux struct {
	s   *service
	mux *http.ServeMux
}

func (g guardedMux) Handle(pattern string, h http.Handler) {
	a := accessOf(pattern)
	if ofLedger(pattern) && a.class != admission.Stream {
		h = withLength(h)
	}
	if ofLedger(pattern) {
		h = withoutPinning(h)
	}
	if a.class.Reads() && !isLocal(pattern) {
		h = g.s.writing.relayIfPaused(h)
	}
	g.mux.Handle(pattern, g.s.guarded(pattern, a, h))
}

func ofLedger(pattern string) bool { return strings.HasPrefix(pattern, "/"+apiconnect.LedgerName) }

// guard stands before one procedure. It makes every check that needs no body, and has each call admitted.
type guard struct {
	access
	s       *service
	pattern string
	terms   admission.Terms
	timer   func() prometheus.Observer
	next    http.Handler

	ofLedger, looks bool
}

func (s *service) guarded(pattern string, a access, next http.Handler) *guard {
	return &guard{
		access: a, s: s, pattern: pattern, timer: s.metrics.timer(pattern), next: next, ofLedger: ofLedger(pattern), looks: onlyLooks(pattern, a),
		terms: admission.Terms{Class: a.class, Watching: watches(pattern), Stops: stops(pattern), Brief: ofLedger(pattern) && a.class == admission.Read},
	}
}

func (g *guard) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	who, began := new(caller), time.Now()
	claims, problem := g.s.verifier.authenticate(r.Context(), r.Header, &who.bearer, g.terms.Watching)
	ctx, entered := g.s.shares.Enter(w, r, g.terms, claims, began)
	who.Caller, r = entered, r.WithContext(context.WithValue(ctx, callerKey{}, who))
	if problem == nil {
		problem = g.admit(r, who)
	}
	if problem != nil {
		g.s.metrics.failed(g.pattern, problem.Reason)
		who.Reject(ctx, problem)
		refuse(w, r, problem)
		return
	}
	if g.looks {
		g.s.audits.auditUse(who, g.pattern)
	}
	g.next.ServeHTTP(w, r)
	who.Shrink()
	if g.pattern == apiconnect.LedgerPayProcedure && (!sample || began.UnixNano()>>10&15 == 0) {
		xdiag.Note(time.Since(began))
	}
	g.timer().Observe(time.Since(began).Seconds())
}

func (g *guard) admit(r *http.Request, who *caller) *rpc.Problem {
	most, badHeader := int64(rpc.MaxRequestBytes(g.pattern)), checkHeaders(r.Header, g.class == admission.Stream)
	switch signsIn := g.pattern == apiconnect.LedgerSignInProcedure; {
	case r.Method != http.MethodPost && g.ofLedger: // Connect would take a GET's request from its URL, unmetered
		return malformed("every call is a POST, with its request as the body")
	case who.Link && !signsIn:
		return errOnlyALink
	case signsIn && !who.Link:
		return errNoLink
	case !g.allows(who.Claims):
		return rpc.Problemf(api.ReasonForbidden, "this call needs %s", g.needs)
	case r.ContentLength > most:
		return rpc.TooLarge(g.pattern)
	case badHeader != nil && g.ofLedger:
		return badHeader
	case g.class == admission.Payment && g.s.node.Overloaded():
		return admission.ErrOverloaded
	}
	return who.Admit(r, g.pattern)
}
