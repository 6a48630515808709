package service

import (
	"context"
	"errors"
	"io"
	"math"
	"net/http"
	"strconv"
	"time"

	"connectrpc.com/connect/v2"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/service/gate"
	"meridian.example/meridian/internal/service/rpc"
)

// recordFailures passes the problems that a handler meets back to admission, which writes headers and delays rejections.
func recordFailures(next connect.ServerFunc) connect.ServerFunc {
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
			who.recordProblem(problem)
		}
		return err
	}
}

// recordProblem counts a call that is turned away for its size or for lack of room, and sets Retry-After for plain HTTP clients.
func (c *caller) recordProblem(problem *rpc.Problem) {
	switch problem.Reason {
	case api.ReasonRateLimited, api.ReasonOverloaded:
		c.response.Set("Retry-After", retrySeconds(problem))
		fallthrough
	case api.ReasonTooLarge:
		c.rejected, c.overloaded = true, problem.Reason == api.ReasonOverloaded
		if c.overloaded && problem != errStaffBusy {
			return // the whole replica is full, which may be any token's doing
		}
		c.shares.mu.Lock()
		defer c.shares.mu.Unlock()
		c.share.trouble.turnedAway++
	}
}

// beforeRejection runs before the answer to a call that is being turned away, and reports whether that answer may have a body.
//
// It delays a caller that is turned away too often, since a client that retries at once
// would otherwise take whole cores. It also discards the rest of an HTTP/1 request, since
// unread bytes would reset the connection and the answer would be lost.
// Staff are told of overload without delay, unless they are in debt or yielding to
// others, because overload is how a busy gateway finds the outpost's speed.
func (c *caller) beforeRejection(r *http.Request, wire *upload) (hasRoom bool) {
	c.shares.mu.Lock()
	c.spend(uptime()) // before the hold, during which the token's other calls would get in free
	c.shares.mu.Unlock()
	// A caller that asked whether to continue, and has not been told to, has sent no body.
	unread := r.ProtoMajor == 1 && !wire.finished && (wire.bytes > 0 || r.Header.Get("Expect") == "")
	if hasRoom = c.roomToRefuse(r); c.unwelcome { // holding it would keep the connection all the same
		c.hangUp(unread)
		return hasRoom
	}
	if c.share.limits.public || !c.overloaded || c.indebted || c.yielding {
		size := int64(0)
		if unread {
			size = r.ContentLength - wire.bytes
			if r.ContentLength < 0 {
				size = api.MaxBatchBytes
			}
		}
		wait, crowded := c.shares.holdRejection(c.share, size, hasRoom)
		if c.pause(r.Context(), c.mayHold(min(wait, maxHold))); wait > 0 && !crowded {
			c.shares.releaseRejection(c.share)
		}
		if crowded || wait > maxHold && size > api.MaxRequestBytes {
			c.hangUp(unread)
			return hasRoom
		}
	}
	if unread {
		if _, err := io.Copy(io.Discard, wire); err != nil {
			c.hangUp(true)
		}
	}
	return hasRoom
}

// roomToRefuse gives up the memory of a request that is being turned away, and reports whether its answer has any.
// An HTTP/1 connection needs none but its own.
func (c *caller) roomToRefuse(r *http.Request) bool {
	if c.shrink(); c.call == nil {
		c.slot.Release()
		c.own.release()
		return true
	}
	r.Body.Close() // frees what has been buffered
	if c.slot.Bytes() > 0 {
		return true
	}
	room, bytes := c.shares.room, gate.Small-shortRequest+c.headerBytes
	c.own.used = &c.share.inProgress[kindRefusals]
	inGeneral := room.general.Used() < room.general.Size()/2 && c.own.raise(gate.SlotFor(bytes), c.share.limits.inProgress[kindRefusals])
	hasRoom := !c.unwelcome && (inGeneral && c.slot.Take(room.general, bytes) || c.slot.Take(room.tokenless, bytes))
	if hasRoom {
		c.call.Cover()
	}
	return hasRoom
}

// hangUp reads no more of the request, and closes the connection after the answer unless that has been written.
//
// Once a request has been read, net/http is itself reading, and would end the connection's context for good at a deadline. It
// may also have read the rest by itself when the answer was written. So then the deadline is one that only a stalled caller meets.
func (c *caller) hangUp(unread bool) {
	if c.call != nil { // the connection has other calls, and this one's request needs no reading
		return
	}
	c.response.Set("Connection", "close")
	deadline := longAgo
	if c.answered {
		deadline = time.Now().Add(uploadStall)
	}
	if unread {
		_ = http.NewResponseController(c.writer).SetReadDeadline(deadline) // fails only if it has closed already
	}
}

// retrySeconds is a problem's time to retry, as HTTP gives it.
func retrySeconds(problem *rpc.Problem) string {
	return strconv.Itoa(max(int(math.Ceil(problem.RetryAfter.Seconds())), 1))
}
