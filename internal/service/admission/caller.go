package admission

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/service/front"
	"meridian.example/meridian/internal/service/gate"
	"meridian.example/meridian/internal/service/rpc"
)

// exchange is a call's request and answer. *front.Call documents the methods.
type exchange interface {
	Connection() *gate.Connection
	Cover()
	Paced()
	OutlastHalfClose() (_ context.Context, _ context.CancelFunc, halfClosed <-chan struct{})
	Then(func())
	Interrupt(why error, patience time.Duration)
	Waited() (_ time.Duration, now bool)
	ForgetWaits()
	Stalled() bool
	Unread() int64
	Discard()
	HangUp()
	HeaderBytes() int64
}

var _ exchange = (*front.Call)(nil)

// Caller is one call in progress: who is making it, and what it has taken of their share.
type Caller struct {
	*token.Claims
	began             time.Time
	request, response http.Header

	shares     *Shares
	share      *share
	connection *gate.Connection
	call       exchange
	class      Class
	// slot holds the call and page its page, and own and ownPage are their parts of the token's caps.
	slot, page   gate.Slot
	own, ownPage charge
	// headerBytes is the memory of the request's headers, and largest that of the largest request that the call may have.
	headerBytes, largest int64
	// bodyBytes have been read and inflated.
	bodyBytes int
	// inLineFor is how long it has waited for room.
	inLineFor time.Duration
	// long is how much of slot and page can be made to give way. The sweep reads it.
	long atomic.Int64
	// outwaits says that the call is a stream that waits behind other scans. The sweep reads it.
	outwaits atomic.Bool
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
	// sweeps says that the call reads all of the token's accounts.
	sweeps bool
	// reads counts the call's reads of the ledger.
	reads int

	// overloaded says that the call was turned away for lack of room, through no fault of the caller's.
	overloaded bool
	// ended is why the sweep has ended the call.
	ended atomic.Pointer[rpc.Problem]

	// cancel ends the context of a read, and halfClosed is closed once its caller may have left. Both may be nil.
	cancel     context.CancelFunc
	halfClosed <-chan struct{}
	// waiter is set once a read may wait.
	waiter *waiter
}

// privileged reports whether the call is an operator's urgent one, which other tokens' load never holds up.
func (c *Caller) privileged() bool { return c.class == Urgent && c.Claims != nil && c.Maintains() }

// enter counts the call against its token, or against the anonymous share if it has none.
func (c *Caller) enter() {
	c.join()
	c.unwelcome = c.Claims != nil && !c.connection.Begin(c.use())
}

func (c *Caller) join() {
	ss, now := c.shares, uptime()
	ss.mu.Lock()
	defer ss.mu.Unlock()
	c.share = ss.of(c.Claims)
	c.indebted = c.share.work.owed(now) > allowanceBurst
	ss.recent.record(c.share.id, now)
	if !c.watching && now >= c.share.heavyUntil {
		ss.light.record(c.share.id, now)
	}
	c.yielding = ss.yields(c.share, now)
	c.share.calls[c] = struct{}{}
	c.own.used, c.ownPage.used = &c.share.inProgress[c.class.kind()], &c.share.inProgress[kindPages]
}

func (c *Caller) use() gate.Use {
	switch {
	case c.privileged():
		return gate.Commanding
	case c.class == Urgent:
		return gate.Locating
	case c.class == Payment:
		return gate.Writing
	}
	return gate.Reading
}

// suspend gives back all that the call has of its token's share.
func (c *Caller) suspend() {
	c.own.release()
	c.slot.Release()
	c.ReleasePage()
	now := uptime()
	c.shares.mu.Lock()
	defer c.shares.mu.Unlock()
	if c.spend(now); c.call.Stalled() {
		c.share.trouble.stalled++
	}
	delete(c.share.calls, c)
}

// resume undoes suspend after a wait. The call's place in the lobby stands for its slot, and no heavy token yields to news.
func (c *Caller) resume() {
	c.watching = true
	c.join()
}

// leave gives back what the call has taken, once its answer has gone.
func (c *Caller) leave() {
	if c.suspend(); c.cancel != nil {
		c.cancel()
	}
	switch {
	case c.Claims == nil:
	case c.overloaded && c.waiter != nil: // a crowd that is turned away must displace its own connections, and not the payers'
		c.connection.End(gate.Owner{})
	default:
		c.connection.End(c.share.limits.owner(c.ID))
	}
	if c.waiter != nil {
		c.waiter.leave()
	}
}

// whyEnded is why the sweep has ended the call, or nil.
func (c *Caller) whyEnded() error {
	if why := c.ended.Load(); why != nil {
		return why
	}
	return nil
}

func rateLimited(wait time.Duration, why string) *rpc.Problem {
	problem := rpc.Problemf(api.ReasonRateLimited, "%s; try again in %v, with the same key", why, max(wait.Round(time.Millisecond), time.Millisecond))
	problem.RetryAfter = wait
	return problem
}

// pause sleeps for d, or until the call is ended.
func (c *Caller) pause(ctx context.Context, d time.Duration) {
	if d <= 0 {
		return
	}
	for end := time.Now().Add(d); d > 0 && c.ended.Load() == nil && rpc.Pause(ctx, min(d, sweepEvery)); {
		d = time.Until(end)
	}
}

// end records why the call must end, and reports whether that is the first reason recorded.
// A write is not cancelled, since one that has been proposed must be waited for to know its outcome.
func (c *Caller) end(why *rpc.Problem) bool {
	if c.cancel != nil {
		defer c.cancel()
	}
	return c.ended.CompareAndSwap(nil, why)
}
