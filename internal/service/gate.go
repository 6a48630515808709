package service

import (
	"context"
	"errors"
	"io"
	"math"
	"net/http"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect/v2"
	"github.com/prometheus/client_golang/prometheus"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/internal/service/rpc"
)

// curlDefault is what curl sends unless told otherwise. Connect would answer it with no explanation.
const curlDefault = "application/x-www-form-urlencoded"

// gatedMux puts the gate before every handler that Connect mounts.
type gatedMux struct {
	s   *service
	mux *http.ServeMux
}

func (g gatedMux) Handle(pattern string, h http.Handler) {
	a := accessOf(pattern)
	if _, known := accessByProcedure[pattern]; known && a.class.reads() && pattern != apiconnect.LedgerGetStatusProcedure {
		h = g.s.relayIfPaused(h)
	}
	g.mux.Handle(pattern, g.s.gate(pattern, a, h))
}

// gate makes every check of one procedure's calls that needs no body, and holds each call to its token's share.
type gate struct {
	access
	s        *service
	pattern  string
	timer    func() prometheus.Observer
	next     http.Handler
	watching bool
}

func (s *service) gate(pattern string, a access, next http.Handler) *gate {
	return &gate{access: a, s: s, pattern: pattern, timer: s.metrics.timer(pattern), next: next, watching: watches(pattern)}
}

func (g *gate) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	start, ctx := time.Now(), r.Context()
	who := &caller{response: w.Header(), writer: w, class: g.class, watching: g.watching, shares: &g.s.shares, connection: ctx.Value(connectionKey{}).(*connection)}
	if g.class.reads() {
		ctx, who.cancel = context.WithCancel(ctx)
		defer who.cancel()
	}
	problem := g.s.authenticate(r.Header, who)
	who.enter()
	defer who.leave()
	wire, response := &upload{body: r.Body, who: who, finished: r.ContentLength == 0}, &download{w, who}
	if problem == nil {
		problem = g.admit(ctx, r, who)
	}
	if problem != nil {
		g.s.metrics.failed(g.pattern, problem.Reason)
		who.note(problem)
		who.beforeRejection(r, wire)
		_ = g.s.errors.Write(response, r, problem.Wire()) // a caller that has gone needs no answer
		return
	}
	if g.class == classStream {
		_ = http.NewResponseController(w).SetWriteDeadline(time.Time{}) // at worst the stream ends early, and is resumed
	}
	metered := r.WithContext(context.WithValue(ctx, callerKey{}, who))
	meterBody(metered, wire, g.pattern)
	g.next.ServeHTTP(response, metered)
	g.timer().Observe(time.Since(start).Seconds())
	if who.rejected {
		who.beforeRejection(r, wire) // net/http is still holding the short answer
	}
}

func (g *gate) admit(ctx context.Context, r *http.Request, who *caller) *rpc.Problem {
	switch {
	case !g.allows(who.Claims):
		return rpc.Problemf(api.ReasonForbidden, "this call needs %s", g.needs)
	case r.ContentLength > int64(rpc.MaxRequestBytes(g.pattern)):
		return rpc.TooLarge(g.pattern)
	case r.Header.Get("Content-Type") == curlDefault && strings.HasPrefix(g.pattern, "/"+apiconnect.LedgerName):
		return malformed(`add the header "Content-Type: application/json"`)
	case g.class == classPayment && g.s.node.Overloaded():
		return errOverloaded
	}
	if problem := who.take(bodyCopies*r.ContentLength, 0); problem != nil {
		return problem
	}
	if problem := who.awaitAdmission(ctx); problem != nil {
		return problem
	}
	if (g.class != classUrgent || !who.Operates()) && who.mustYield(turnCallCost) {
		who.queue(ctx, turnCallCost)
	}
	return who.ended.Load()
}

// noteFailures tells the gate of the problems that a call meets after it.
func noteFailures(next connect.ServerFunc) connect.ServerFunc {
	return func(ctx context.Context, spec connect.Spec, stream connect.ServerStream) error {
		err := next(ctx, spec, stream)
		who := callerOf(ctx)
		if err == nil {
			who.waste.neededBytes += api.MaxRequestBytes
			return nil
		}
		if why := who.ended.Load(); why != nil && who.class.reads() { // a write says for itself whether it may have taken effect
			err = why
		}
		if problem, ok := errors.AsType[*rpc.Problem](err); ok {
			who.note(problem)
		}
		return err
	}
}

// note counts a call that is turned away for its size or for lack of room, and gives plain HTTP the time to retry.
func (c *caller) note(problem *rpc.Problem) {
	switch problem.Reason {
	case api.ReasonRateLimited:
		c.response.Set("Retry-After", strconv.Itoa(max(int(math.Ceil(problem.RetryAfter.Seconds())), 1)))
		fallthrough
	case api.ReasonOverloaded, api.ReasonTooLarge:
		c.rejected, c.overloaded = true, problem.Reason == api.ReasonOverloaded
		if c.overloaded && problem != errStaffBusy {
			return // the whole replica is full, which may be any token's doing
		}
		c.shares.mu.Lock()
		defer c.shares.mu.Unlock()
		c.share.trouble.turnedAway++
	}
}

// beforeRejection readies a call that is being turned away for its answer.
//
// It holds back a caller that is turned away too often, since a client that
// retries at once would otherwise take whole cores. And it discards the rest of an
// HTTP/1 request, which would reset the connection and leave the caller with no answer.
// Overload is how a busy gateway finds the outpost's speed, so staff hear of it at once, unless they are yielding to others.
func (c *caller) beforeRejection(r *http.Request, wire *upload) {
	c.releaseMemory()
	c.shares.mu.Lock()
	c.spend(uptime()) // before the hold, during which the token's other calls would get in free
	c.shares.mu.Unlock()
	// A caller that asked whether to continue, and has not been told to, has sent no body.
	unread := r.ProtoMajor == 1 && !wire.finished && (wire.bytes > 0 || r.Header.Get("Expect") == "")
	if r.ProtoMajor > 1 {
		r.Body.Close() // frees what has been buffered
	}
	if c.share.limits.public || !c.overloaded || c.indebted || c.yielding {
		size := int64(0)
		if unread {
			size = r.ContentLength - wire.bytes
			if r.ContentLength < 0 {
				size = api.MaxBatchBytes
			}
		}
		wait, crowded := c.shares.holdRejection(c.share, size)
		if c.pause(r.Context(), min(wait, maxHold)); wait > 0 && !crowded {
			c.shares.releaseRejection(c.share)
		}
		if crowded || wait > maxHold && size > api.MaxRequestBytes {
			c.hangUp(r)
			return
		}
	}
	if unread {
		if _, err := io.Copy(io.Discard, wire); err != nil {
			c.hangUp(r)
		}
	}
}

// hangUp closes the connection after the answer, and reads no more of the request.
func (c *caller) hangUp(r *http.Request) {
	c.response.Set("Connection", "close")
	if r.ProtoMajor == 1 {
		_ = http.NewResponseController(c.writer).SetReadDeadline(longAgo) // fails only if it has closed already
	}
}
