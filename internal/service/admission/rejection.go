package admission

import (
	"context"
	"errors"
	"math"
	"strconv"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/service/gate"
	"meridian.example/meridian/internal/service/rpc"
)

// Conclude follows a handler's work, and comes before its error is written. It gives the error that the caller should get.
func (c *Caller) Conclude(ctx context.Context, err error) error {
	if err == nil {
		c.waste.neededBytes += api.MaxRequestBytes
		return nil
	}
	if why := c.ended.Load(); why != nil && c.class.Reads() { // a write says for itself whether it may have taken effect
		err = why
	}
	if problem, ok := errors.AsType[*rpc.Problem](err); ok && c.recordProblem(problem) {
		c.beforeRejection(ctx)
	}
	return err
}

// Reject comes before the answer to a call that reaches no handler.
func (c *Caller) Reject(ctx context.Context, problem *rpc.Problem) {
	c.recordProblem(problem)
	c.beforeRejection(ctx)
}

// recordProblem counts a call that is turned away for its size or for lack of room, and sets Retry-After for plain HTTP clients.
// It reports whether the problem is one of those.
func (c *Caller) recordProblem(problem *rpc.Problem) (rejected bool) {
	switch problem.Reason {
	case api.ReasonRateLimited, api.ReasonOverloaded:
		c.response.Set("Retry-After", retrySeconds(problem))
		fallthrough
	case api.ReasonTooLarge:
		c.overloaded = problem.Reason == api.ReasonOverloaded
		if c.overloaded && problem != errStaffBusy {
			return true // the whole replica is full, which may be any token's doing
		}
		c.shares.mu.Lock()
		defer c.shares.mu.Unlock()
		c.share.trouble.turnedAway++
		return true
	}
	return false
}

// beforeRejection runs before the answer to a call that is being turned away.
//
// It delays a caller that is turned away too often, since a client that retries at once
// would otherwise take whole cores. It also discards the rest of an HTTP/1 request, since
// most clients read no answer until they have sent it all.
// Staff are told of overload without delay, unless they are in debt or yielding to
// others, because overload is how a busy gateway finds the outpost's speed.
func (c *Caller) beforeRejection(ctx context.Context) {
	unread, wait := c.call.Unread(), time.Duration(0)
	if unread < 0 {
		unread = api.MaxBatchBytes
	}
	c.shares.mu.Lock()
	now, rejections := uptime(), &c.share.rejections
	c.spend(now) // before the hold, during which the token's other calls would get in free
	if c.share.limits.public || !c.overloaded || c.indebted || c.yielding {
		if wait = seconds(rejections.owed(now) - allowanceBurst); wait <= maxHold {
			rejections.charge(now, rejectionCost+float64(min(unread, maxDiscardCharged))*discardedByteCost)
		}
	}
	c.shares.mu.Unlock()
	hangsUp := c.unwelcome || !c.roomToRefuse() && wait > 0
	if !hangsUp {
		c.pause(ctx, c.mayHold(min(wait, maxHold)))
	}
	if hangsUp || wait > maxHold && unread > api.MaxRequestBytes {
		c.call.HangUp()
	} else if unread > 0 {
		c.call.Discard()
	}
}

// roomToRefuse gives up the memory of a request that is being turned away, and reports whether its answer has any.
func (c *Caller) roomToRefuse() bool {
	room, bytes := c.shares.room, callBytes+c.headerBytes
	if c.Shrink(); c.slot.Bytes() == 0 {
		c.own.used = &c.share.inProgress[kindRefusals]
		inGeneral := room.general.Below(0.5) && c.own.raise(gate.SlotFor(bytes), maxRefusals)
		if (!inGeneral || !c.slot.Take(room.general, bytes)) && !c.slot.Take(room.tokenless, bytes) {
			return false
		}
	}
	c.call.Cover()
	return true
}

// retrySeconds is a problem's time to retry, as HTTP gives it.
func retrySeconds(problem *rpc.Problem) string {
	return strconv.Itoa(max(int(math.Ceil(problem.RetryAfter.Seconds())), 1))
}
