package service

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/service/front"
	"meridian.example/meridian/internal/service/gate"
	"meridian.example/meridian/internal/service/rpc"
)

// caller is one call in progress: who is making it, and what it has taken of their share.
type caller struct {
	*token.Claims
	secret            string
	forwarded         bool
	early             bool // the token was checked before the replica was known to have applied its log
	began             time.Time
	request, response http.Header

	shares     *shares
	share      *share
	connection *connection
	call       *front.Call
	class      class
	// slot holds the call and page its page, and own and ownPage are their parts of the token's caps.
	slot, page   gate.Slot
	own, ownPage charge
	// headerBytes is the memory of the request's headers, and largest that of the largest request that the call may have.
	headerBytes, largest int64
	// inLineFor is how long it has waited for room.
	inLineFor time.Duration
	// The sweep reads these: the slot that it is waiting for, the sizes of slot and page if they can be made to give way, and whether it waits for news.
	awaited atomic.Pointer[wish]
	long    [2]atomic.Int64
	waits   atomic.Bool
	// cost is work that has yet to be charged to a holder. Staff (gateways, auditors and
	// operators) are charged only for waste.
	cost  float64
	waste waste
	// unwelcome says that the call would keep a connection that must stay free for others.
	unwelcome bool
	// indebted says that the token was past its allowance when the call began.
	indebted bool
	// watching says that the call asks about the replica, and not about money. Heavy tokens
	// don't yield to such a call, since a monitor that polls would otherwise slow a gateway all the time.
	watching bool
	// yielding says that, at the last check, the token was heavy and a light one had just called. See turns.go.
	yielding bool
	// favoured says that the token was light, and a heavy one was yielding.
	favoured bool
	// stops says that the call freezes an account or revokes a token.
	stops bool
	// reads counts the call's reads of the ledger, and readTime is their time.
	reads    int
	readTime time.Duration

	upload, download progress
	// rejected says that the call was turned away for its size or for lack of room.
	rejected bool
	// answered says that a handler has written the response.
	answered bool
	// overloaded says that the room was lacking through no fault of the caller's.
	overloaded bool
	// ended is why the sweep has ended the call. cancel is set unless the call writes,
	// as a write that has been proposed must be waited for to know its outcome.
	ended  atomic.Pointer[rpc.Problem]
	cancel context.CancelFunc

	mu sync.Mutex
	// writer is nil once the call is over.
	writer http.ResponseWriter
}

type callerKey struct{}

// callerOf gives the caller that admission let through.
func callerOf(ctx context.Context) *caller { return ctx.Value(callerKey{}).(*caller) }

func (c *caller) tokenID() ledger.TokenID { return ledger.TokenID(c.ID) }

// privileged reports whether the call is an operator's urgent one, which other tokens' load never holds up.
func (c *caller) privileged() bool { return c.class == classUrgent && c.Claims != nil && c.Operates() }

// enter counts the call against its token, or against the anonymous share if it has none.
func (c *caller) enter() {
	ss, now := c.shares, uptime()
	ss.mu.Lock()
	c.share = ss.of(c.Claims)
	c.indebted = c.share.work.owed(now) > allowanceBurst
	ss.recent.record(c.share.id, now)
	if !c.watching && now >= c.share.heavyUntil {
		ss.light.record(c.share.id, now)
	}
	c.yielding = ss.yields(c.share, now)
	c.share.calls[c] = struct{}{}
	ss.mu.Unlock()
	c.own.used, c.ownPage.used = &c.share.inProgress[c.class.kind()], &c.share.inProgress[kindPages]
	c.unwelcome = c.Claims != nil && !c.connection.Begin(c.use())
}

func (c *caller) use() gate.Use {
	switch {
	case c.privileged():
		return gate.Commanding
	case c.class == classUrgent:
		return gate.Locating
	case c.class == classPayment:
		return gate.Writing
	}
	return gate.Reading
}

// finish ends the handler's part of the call, which leaves once its answer has gone.
func (c *caller) finish() {
	c.mu.Lock()
	if c.call != nil {
		limitAnswer(c.writer)
		c.shrink()
	}
	c.writer = nil
	c.mu.Unlock()
	c.call.Return(c.leave)
}

func (c *caller) leave() {
	c.own.release()
	c.slot.Release()
	c.releasePage()
	if c.Claims != nil {
		c.connection.End(c.share.limits.owner(c.ID))
	}
	now := uptime()
	c.shares.mu.Lock()
	defer c.shares.mu.Unlock()
	c.spend(now)
	delete(c.share.calls, c)
}

func rateLimited(wait time.Duration, why string) *rpc.Problem {
	problem := rpc.Problemf(api.ReasonRateLimited, "%s; try again in %v, with the same key", why, max(wait.Round(time.Millisecond), time.Millisecond))
	problem.RetryAfter = wait
	return problem
}

// pause sleeps for d, or until the call is ended.
func (c *caller) pause(ctx context.Context, d time.Duration) {
	if d <= 0 {
		return
	}
	for end := time.Now().Add(d); d > 0 && c.ended.Load() == nil && rpc.Pause(ctx, min(d, sweepEvery)); {
		d = time.Until(end)
	}
}

// end records why the call must end, and reports whether that is the first reason recorded.
func (c *caller) end(why *rpc.Problem) bool {
	if c.cancel != nil {
		defer c.cancel()
	}
	return c.ended.CompareAndSwap(nil, why)
}

// longAgo is a deadline that has passed.
var longAgo = time.Unix(1, 0)

// interrupt breaks a call that has been ended out of waiting for its caller. A
// response that is only passing through the socket is left to say why the call ended.
func (c *caller) interrupt(now float64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.writer == nil {
		return
	}
	// Deadlines fail only on a connection that has closed already.
	control := http.NewResponseController(c.writer)
	if c.upload.waited(now) > 0 {
		_ = control.SetReadDeadline(longAgo)
	}
	if c.download.waited(now) > sweepEvery {
		_ = control.SetWriteDeadline(longAgo)
	}
}
