// Package admission holds each call to its token's share of a replica: of its memory, of its time, and of the answers that it records.
// It knows nothing of what a call asks for, and judges no token.
//
// A server makes one Shares, and runs its Sweep. For each call it has Enter make a Caller, and Admit let that in. The handler then does
// what is dear through the Caller: Scan, AwaitNews and Submit. docs/api.md states the shares, and journal/shares.md has the measurements.
package admission

import (
	"context"
	"net/http"
	"time"

	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/service/gate"
	"meridian.example/meridian/internal/service/rpc"
)

// Class is how a call is admitted.
type Class uint8

// The classes.
const (
	Read Class = iota
	Stream
	Payment // shed under overload
	// Urgent is small and never shed for the sake of payments: a flood must
	// not hide the leader, or keep an operator from revoking the token behind it.
	Urgent
)

// Reads reports whether the calls of a class change nothing.
func (c Class) Reads() bool { return c == Read || c == Stream }

func (c Class) kind() kind {
	switch c {
	case Payment:
		return kindWrites
	case Urgent:
		return kindUrgent
	default:
		return kindReads
	}
}

// Terms is what admission needs to know of a procedure.
type Terms struct {
	Class Class
	// Watching says that it asks about the replica, and not about money. Stops says that it freezes an account or revokes a token.
	Watching, Stops bool
	// Brief says that it is a read that should be answered even if its caller has closed the sending half of the connection.
	Brief bool
}

// Enter counts a call against its token, until its answer has gone. With nil claims it counts as anonymous. w must be a *front.Call.
// The call's work must use the context that Enter gives.
func (ss *Shares) Enter(w http.ResponseWriter, r *http.Request, terms Terms, claims *token.Claims, began time.Time) (context.Context, *Caller) {
	ctx, call := r.Context(), w.(exchange)
	c := &Caller{
		Claims: claims, began: began, request: r.Header, response: w.Header(), class: terms.Class, watching: terms.Watching, stops: terms.Stops,
		shares: ss, connection: call.Connection(), call: call, headerBytes: call.HeaderBytes(),
	}
	switch {
	case terms.Brief:
		ctx, c.cancel, c.halfClosed = call.OutlastHalfClose()
	case terms.Class.Reads():
		ctx, c.cancel = context.WithCancel(ctx)
	}
	c.enter()
	call.Then(c.leave)
	return ctx, c
}

// Admit finds room and time for a call of a procedure, which may take a moment. From then on r's body is charged for as it is read.
func (c *Caller) Admit(r *http.Request, procedure string) *rpc.Problem {
	ctx := r.Context()
	if c.unwelcome {
		return ErrOverloaded
	}
	if problem := c.take(ctx, bodyCopies*r.ContentLength, 0); problem != nil {
		return problem
	}
	if c.class == Stream { // its first page would be wasted
		if problem := c.mayWait(); problem != nil {
			return problem
		}
	}
	if c.call.Cover(); r.ContentLength < 0 {
		c.largest = bodyCopies*int64(rpc.MaxRequestBytes(procedure)) + gate.Large
	}
	if problem := c.awaitAdmission(ctx); problem != nil {
		return problem
	}
	if c.yield(ctx); c.ended.Load() == nil {
		c.call.Paced()
		meterBody(r, c, procedure)
		return nil
	}
	return c.ended.Load()
}

// OnlyReads reports whether the call changes nothing.
func (c *Caller) OnlyReads() bool { return c.class.Reads() }

// Header is that of the call's answer.
func (c *Caller) Header() http.Header { return c.response }
