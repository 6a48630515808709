package server

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/internal/rpc"
)

// Calls in progress are charged their body's size plus callCost, which stands for
// their connection and stack. A decoded batch takes about six times its body.
const (
	callCost       = 4 << 10
	writeBudget    = 24 << 20 // about 30 full batches, or 6,000 single payments
	readBudget     = 32 << 20 // about 8,000 reads and feeds
	pageBudget     = 96 << 20 // pages that have been read and not yet sent
	maxScans       = 8
	maxConnections = 10_000
)

// budget bounds the memory of calls in progress. The last call admitted may overdraw it.
type budget struct {
	limit int64
	used  atomic.Int64
}

// charge is one call's share of a budget. A body of unknown length, as gRPC
// sends, is charged as it is read.
type charge struct {
	io.ReadCloser
	budget *budget
	bytes  int64
}

func (c *charge) add(n int64) (before int64) {
	c.bytes += n
	return c.budget.used.Add(n) - n
}

func (c *charge) Read(p []byte) (int, error) {
	n, err := c.ReadCloser.Read(p)
	c.add(int64(n))
	return n, err
}

func (c *charge) release() { c.add(-c.bytes) }

// curlDefault is what curl sends unless told otherwise. Connect would answer it with no explanation.
const curlDefault = "application/x-www-form-urlencoded"

var errOverloaded = rpc.Problemf(api.ReasonOverloaded, "this replica has too much to do; try again shortly, with the same key")

// gatedMux puts the gate before every handler that Connect mounts.
type gatedMux struct {
	s   *service
	mux *http.ServeMux
}

func (g gatedMux) Handle(pattern string, h http.Handler) {
	a := accessOf(pattern)
	if _, known := accessByProcedure[pattern]; known && (a.class == classRead || a.class == classStream) && pattern != apiconnect.LedgerGetStatusProcedure {
		h = g.s.relayIfPaused(h)
	}
	g.mux.Handle(pattern, g.s.gate(pattern, a, h))
}

// gate makes every check of one procedure's calls that needs no body.
type gate struct {
	access
	s       *service
	pattern string
	budget  *budget
	timer   func() prometheus.Observer
	next    http.Handler
}

func (s *service) gate(pattern string, a access, next http.Handler) *gate {
	g := &gate{access: a, s: s, pattern: pattern, budget: &s.reads, timer: s.metrics.timer(pattern), next: next}
	if a.class == classPayment {
		g.budget = &s.writes
	}
	return g
}

// admit fills in who, and adds to cost, which the caller releases in any case.
func (g *gate) admit(r *http.Request, who *caller, cost *charge) *rpc.Problem {
	switch problem := g.s.authenticate(r.Header, who); {
	case problem != nil:
		return problem
	case !g.allows(who.Claims):
		return rpc.Problemf(api.ReasonForbidden, "this call needs %s", g.needs)
	case r.ContentLength > int64(rpc.MaxRequestBytes(g.pattern)):
		return rpc.TooLarge(g.pattern)
	case g.class == classPayment && g.s.node.Overloaded(),
		cost.add(callCost+max(r.ContentLength, 0)) >= g.class.limit(g.budget):
		return errOverloaded
	}
	return nil
}

func (g *gate) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	start := time.Now()
	who, cost := &caller{response: w.Header(), page: charge{budget: &g.s.pages}}, &charge{ReadCloser: r.Body, budget: g.budget}
	defer who.page.release()
	defer cost.release()
	switch problem := g.admit(r, who, cost); {
	case problem != nil:
		cost.release()
		g.s.turnAway(w, r, g.pattern, problem)
		return
	case r.Header.Get("Content-Type") == curlDefault && strings.HasPrefix(g.pattern, "/"+apiconnect.LedgerName):
		g.s.turnAway(w, r, g.pattern, malformed(`add the header "Content-Type: application/json"`))
		return
	case g.class == classStream:
		_ = http.NewResponseController(w).SetWriteDeadline(time.Time{}) // at worst the stream ends early, and is resumed
	}
	r = r.WithContext(context.WithValue(r.Context(), callerKey{}, who))
	if r.ContentLength < 0 {
		r.Body = cost
	}
	g.next.ServeHTTP(w, r)
	g.timer().Observe(time.Since(start).Seconds())
}

// limit leaves urgent calls room that others cannot take.
func (c class) limit(b *budget) int64 {
	if c == classUrgent {
		return b.limit + b.limit/4
	}
	return b.limit
}

func (s *service) turnAway(w http.ResponseWriter, r *http.Request, pattern string, problem *rpc.Problem) {
	s.metrics.failed(pattern, problem.Reason)
	// Over HTTP/1 an unread body resets the connection, and the caller would see
	// "unknown" in place of this answer. Discarding it costs far less than decoding.
	if r.ProtoMajor == 1 && r.ContentLength <= api.MaxBatchBytes && r.Header.Get("Expect") == "" {
		_, _ = io.CopyN(io.Discard, r.Body, api.MaxBatchBytes) // a caller that has gone needs no answer
	}
	_ = s.errors.Write(w, r, problem.Wire())
}
