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
	// own is the call's part of its token's memory, and common of the replica's.
	// The token is charged for what the request declares, and the replica only for what has arrived.
	own, common         charge
	ownPage, commonPage charge
	// passed says that the call has been given the right of way, and inLineFor is how long it has waited for room. See line.go.
	passed    bool
	inLineFor time.Duration
	// left is closed if the caller goes away.
	left <-chan struct{}
	// cost is work that has yet to be charged to a holder. Staff (gateways, auditors and
	// operators) are charged only for waste.
	cost  float64
	waste waste
	// unwelcome says that the call would keep a connection that must stay free for others.
	unwelcome bool
	// last says that the call's connection is to close after the answer.
	last bool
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
	ss, p := c.shares, c.class.pool()
	now := uptime()
	ss.mu.Lock()
	c.share = ss.of(c.Claims)
	c.indebted = c.share.work.owed(now) > allowanceBurst
	ss.recent.record(c.share.id, now)
	if !c.watching && now >= c.share.heavyUntil {
		ss.light.record(c.share.id, now)
	}
	c.yielding = ss.yields(c.share, now)
	c.share.calls[c] = struct{}{}
	c.last = ss.tooManyIdle()
	c.unwelcome = !ss.beginCall(c)
	ss.mu.Unlock()
	c.own.used, c.ownPage.used = &c.share.memory[p], &c.share.memory[poolPages]
}

// finish ends the handler's part of the call, which leaves once its answer has gone.
func (c *caller) finish() {
	c.mu.Lock()
	if c.call != nil {
		limitAnswer(c.writer)
	}
	c.writer = nil
	c.mu.Unlock()
	c.call.Return(c.leave)
}

func (c *caller) leave() {
	c.releaseMemory()
	now := uptime()
	c.shares.mu.Lock()
	defer c.shares.mu.Unlock()
	c.spend(now)
	delete(c.share.calls, c)
	c.shares.endCall(c)
}

func (c *caller) releaseMemory() {
	c.own.release()
	c.common.release()
	c.giveWay()
	c.releasePage()
}

func (c *caller) releasePage() {
	c.ownPage.release()
	c.commonPage.release()
}

// busyRetry is the time to retry for a token that has too much in progress.
const busyRetry = 250 * time.Millisecond

var (
	errOverloaded = rpc.Problemf(api.ReasonOverloaded, "this replica has too much to do; try again shortly, with the same key")
	// errStaffBusy reads the same to the caller, but is the token's own doing.
	errStaffBusy = new(*errOverloaded)
	errBusy      = rateLimited(busyRetry, "this token has as many calls in progress as its share allows")
)

func rateLimited(wait time.Duration, why string) *rpc.Problem {
	problem := rpc.Problemf(api.ReasonRateLimited, "%s; try again in %v, with the same key", why, max(wait.Round(time.Millisecond), time.Millisecond))
	problem.RetryAfter = wait
	return problem
}

// overShare is the problem of a token that has used up its memory. For the roles whose share is most of the replica, that is overload.
func (c *caller) overShare() *rpc.Problem {
	if c.share.limits.public {
		return errBusy
	}
	return errStaffBusy
}

// take charges for a request that will need declared bytes of memory, and needs arrived bytes so far.
func (c *caller) take(declared, arrived int64) *rpc.Problem {
	p, had, bytes := c.class.pool(), c.common.bytes, callBytes+arrived
	own := c.share.limits.memory[p]
	if c.class == classUrgent {
		own += own / 4 // the token's reads can't shut it out
	}
	if !c.own.raise(callBytes+max(declared, arrived), own) {
		return c.overShare()
	}
	small := c.own.bytes <= callBytes+smallCall
	fallback := claimOn(p, small, c.own.used.Load() <= lightUse)
	if c.class == classUrgent {
		fallback = c.urgentClaim()
	}
	switch {
	case c.passed && c.line().passing.Load() == c:
		c.common.raise(bytes, noBudget)
	case !c.shares.place(&c.common, bytes, p, fallback) && (small || !c.awaitRoom(had, bytes)):
		return errOverloaded
	}
	return nil
}

// takePage charges for a page until it has been sent, which a slow reader can make long.
// Taking a single byte first finds out whether the page is worth reading.
func (c *caller) takePage(bytes int64) *rpc.Problem {
	if !c.ownPage.raise(bytes, c.share.limits.memory[poolPages]) {
		return c.overShare()
	}
	if !c.shares.place(&c.commonPage, bytes, poolPages, claimOn(poolPages, bytes <= smallCall, c.ownPage.used.Load() <= lightUse)) {
		return errOverloaded
	}
	return nil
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
