package service

import (
	"context"
	"net/http"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/internal/service/gate"
	"meridian.example/meridian/internal/service/rpc"
)

// admissionMux puts admission in front of every handler that Connect mounts.
type admissionMux struct {
	s   *service
	mux *http.ServeMux
}

func (g admissionMux) Handle(pattern string, h http.Handler) {
	a := accessOf(pattern)
	if ofLedger(pattern) && a.class != classStream {
		h = withLength(h)
	}
	if ofLedger(pattern) {
		h = withoutPinning(h)
	}
	if a.class.reads() && !isLocal(pattern) {
		h = g.s.relayIfPaused(h)
	}
	g.mux.Handle(pattern, g.s.withAdmission(pattern, a, h))
}

func ofLedger(pattern string) bool { return strings.HasPrefix(pattern, "/"+apiconnect.LedgerName) }

// admission guards one procedure. It makes every check that needs no body, and holds each call to its token's share.
type admission struct {
	access
	s       *service
	pattern string
	timer   func() prometheus.Observer
	next    http.Handler

	ofLedger, watching, stops, looks bool
}

func (s *service) withAdmission(pattern string, a access, next http.Handler) *admission {
	return &admission{
		access: a, s: s, pattern: pattern, timer: s.metrics.timer(pattern), next: next,
		ofLedger: ofLedger(pattern), watching: watches(pattern), stops: stops(pattern), looks: onlyLooks(pattern, a),
	}
}

func (g *admission) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	call := w.(exchange)
	who := &caller{
		began: time.Now(), request: r.Header, response: w.Header(), class: g.class, watching: g.watching, stops: g.stops,
		shares: g.s.shares, connection: call.Connection(), call: call, headerBytes: call.HeaderBytes(),
	}
	ctx := r.Context()
	switch {
	case g.ofLedger && g.class == classRead:
		ctx, who.cancel, who.halfClosed = call.OutlastHalfClose()
		defer who.cancel()
	case g.class.reads():
		ctx, who.cancel = context.WithCancel(ctx)
		defer who.cancel()
	}
	problem := g.s.authenticate(ctx, r.Header, who)
	ctx = context.WithValue(ctx, callerKey{}, who)
	who.enter()
	if call.Then(who.leave); problem == nil {
		problem = g.admit(ctx, r, who)
	}
	if problem != nil {
		g.s.metrics.failed(g.pattern, problem.Reason)
		who.recordProblem(problem)
		who.beforeRejection(ctx)
		g.s.refuse(w, r, problem)
		return
	}
	call.Paced()
	metered := r.WithContext(ctx)
	if meterBody(metered, who, g.pattern); g.looks {
		g.s.auditUse(who, g.pattern)
	}
	g.next.ServeHTTP(w, metered)
	who.shrink()
	g.timer().Observe(time.Since(who.began).Seconds())
}

func (g *admission) admit(ctx context.Context, r *http.Request, who *caller) *rpc.Problem {
	most, badHeader := int64(rpc.MaxRequestBytes(g.pattern)), checkHeaders(r.Header, g.class == classStream)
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
	case who.unwelcome, g.class == classPayment && g.s.node.Overloaded():
		return errOverloaded
	}
	if problem := who.take(ctx, bodyCopies*r.ContentLength, 0); problem != nil {
		return problem
	}
	if g.class == classStream { // its first page would be wasted
		if problem := who.mayWait(); problem != nil {
			return problem
		}
	}
	if who.call.Cover(); r.ContentLength < 0 {
		who.largest = bodyCopies*most + gate.Large
	}
	if problem := who.awaitAdmission(ctx); problem != nil {
		return problem
	}
	who.yield(ctx)
	return who.ended.Load()
}

// withoutToken gives a handler that needs no token a slot. A short answer is sent even with none, so no caller can take another's room.
// The connection counts as idle meanwhile, and a full replica keeps only the few that have asked last.
func (s *service) withoutToken(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		call, slot := w.(exchange), new(gate.Slot)
		call.Connection().Ask()
		if call.Then(slot.Release); slot.Take(s.shares.room.tokenless, callBytes+call.HeaderBytes()) {
			call.Cover()
		}
		next.ServeHTTP(w, r)
	})
}
