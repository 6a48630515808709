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

// curlDefault is what curl sends unless told otherwise. Connect would answer it with no explanation.
const curlDefault = "application/x-www-form-urlencoded"

// admissionMux puts admission in front of every handler that Connect mounts.
type admissionMux struct {
	s   *service
	mux *http.ServeMux
}

func (g admissionMux) Handle(pattern string, h http.Handler) {
	a := accessOf(pattern)
	if _, known := accessByProcedure[pattern]; known && a.class.reads() && pattern != apiconnect.LedgerGetStatusProcedure {
		h = g.s.relayIfPaused(h)
	}
	g.mux.Handle(pattern, g.s.withAdmission(pattern, a, h))
}

// admission guards one procedure. It makes every check that needs no body, and holds each call to its token's share.
type admission struct {
	access
	s        *service
	pattern  string
	timer    func() prometheus.Observer
	next     http.Handler
	watching bool
	stops    bool
	looks    bool
	largest  int64
}

func (s *service) withAdmission(pattern string, a access, next http.Handler) *admission {
	return &admission{
		access: a, s: s, pattern: pattern, timer: s.metrics.timer(pattern), next: next, watching: watches(pattern), stops: stops(pattern), looks: onlyLooks(pattern, a),
		largest: bodyCopies*int64(rpc.MaxRequestBytes(pattern)) + gate.Large,
	}
}

func (g *admission) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	start, ctx := time.Now(), r.Context()
	call, ok := claimCall(w, r)
	if !ok {
		return
	}
	who := &caller{began: start, request: r.Header, response: w.Header(), writer: w, class: g.class, watching: g.watching, stops: g.stops, shares: g.s.shares, connection: connectionOf(r), call: call, largest: g.largest, headerBytes: headerBytes(r)}
	if g.class.reads() {
		ctx, who.cancel = context.WithCancel(ctx)
		defer who.cancel()
	}
	problem := g.s.authenticate(ctx, r.Header, who)
	who.enter()
	defer who.finish()
	wire, response := &upload{body: r.Body, who: who, finished: r.ContentLength == 0, chunked: len(r.TransferEncoding) > 0}, &download{w, who}
	if problem == nil {
		problem = g.admit(ctx, r, wire)
	}
	if problem != nil {
		g.s.metrics.failed(g.pattern, problem.Reason)
		who.recordProblem(problem)
		if !who.beforeRejection(r, wire) && r.ProtoMajor > 1 {
			refuseBare(w, r, g.s.errors, problem)
			return
		}
		_ = g.s.errors.Write(response, r, problem.Wire()) // a caller that has gone needs no answer
		return
	}
	if g.looks {
		g.s.auditUse(who, g.pattern)
	}
	if large := r.ContentLength > api.MaxRequestBytes || r.ContentLength < 0 && rpc.MaxRequestBytes(g.pattern) > api.MaxRequestBytes; large || g.class == classStream {
		liftWriteDeadline(w)
		if large {
			_ = http.NewResponseController(w).SetReadDeadline(time.Time{}) // likewise
		}
	}
	metered := r.WithContext(context.WithValue(ctx, callerKey{}, who))
	meterBody(metered, wire, g.pattern)
	g.next.ServeHTTP(response, metered)
	g.timer().Observe(time.Since(start).Seconds())
	if who.answered = true; who.rejected {
		who.beforeRejection(r, wire) // net/http is still holding the short answer
	}
}

// forever stands in for no deadline. With none, net/http would start a timer for a later deadline even on a stream that has ended.
const forever = 10 * 365 * 24 * time.Hour

// liftWriteDeadline lets a response take as long as it keeps moving. If that fails, the connection has closed already.
func liftWriteDeadline(w http.ResponseWriter) {
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(forever))
}

func (g *admission) ofLedger() bool { return strings.HasPrefix(g.pattern, "/"+apiconnect.LedgerName) }

var errConnectionEnded = rpc.Problemf(api.ReasonOverloaded, "this connection was being closed; send the call again, with the same key")

func (g *admission) admit(ctx context.Context, r *http.Request, wire *upload) *rpc.Problem {
	who := wire.who
	switch signsIn := g.pattern == apiconnect.LedgerSignInProcedure; {
	case r.ProtoMajor == 1 && r.Context().Err() != nil: // net/http ends a connection's context for good if one of its reads is interrupted
		who.response.Set("Connection", "close")
		return errConnectionEnded
	case r.Method != http.MethodPost && g.ofLedger(): // Connect would take a GET's request from its URL, unmetered
		return malformed("every call is a POST, with its request as the body")
	case who.Link && !signsIn:
		return errOnlyALink
	case signsIn && !who.Link:
		return errNoLink
	case !g.allows(who.Claims):
		return rpc.Problemf(api.ReasonForbidden, "this call needs %s", g.needs)
	case r.ContentLength > int64(rpc.MaxRequestBytes(g.pattern)):
		return rpc.TooLarge(g.pattern)
	case r.Header.Get("Content-Type") == curlDefault && g.ofLedger():
		return malformed(`add the header "Content-Type: application/json"`)
	case who.unwelcome, g.class == classPayment && g.s.node.Overloaded():
		return errOverloaded
	}
	var buffered int64
	if r.ProtoMajor > 1 {
		buffered = min(max(r.ContentLength, 0), http2Window)
	}
	if problem := who.take(ctx, bodyCopies*r.ContentLength, buffered); problem != nil {
		return problem
	}
	if g.class == classStream && !who.mayWait() { // its first page would be wasted
		return errNoWaiting
	}
	if r.ContentLength > 0 {
		who.largest = 0 // its charge says how large it will be
	}
	who.call.Cover()
	// HTTP/2 goes on buffering a request while its call waits for a turn. Most are short, which reading on shows.
	mayWait := who.share.limits.public || who.indebted || who.yielding
	if r.ProtoMajor > 1 && r.ContentLength < 0 && mayWait && g.ofLedger() && !wire.endsSoon() {
		if problem := who.take(ctx, 0, http2Window); problem != nil {
			return problem
		}
	}
	if problem := who.awaitAdmission(ctx); problem != nil {
		return problem
	}
	if !who.privileged() && who.mustYield(turnCallCost) {
		who.queue(ctx, turnCallCost)
	}
	return who.ended.Load()
}
