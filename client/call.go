package client

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/service/rpc"
)

const (
	// An attempt that has lasted stallAfter makes the client ask the other
	// replicas who leads, every stallCheck.
	stallAfter = 80 * time.Millisecond
	stallCheck = 40 * time.Millisecond
	// An attempt in which no byte has moved for firstSilence is given up, if there is another address. The
	// next may be silent for twice as long, since a slow upload or a long scan looks the same from here.
	firstSilence = 5 * time.Second
	// A dial that runs out gives the next one twice as long, up to maxDial, since a far outpost looks like a dead one.
	maxDial = 8 * time.Second
	// A call that asked to be held is expected to be slow, and is checked less often.
	heldCheck = 500 * time.Millisecond

	minBackoff = 2 * time.Millisecond
	maxBackoff = 200 * time.Millisecond
	// lastChance is the least time that a further attempt is begun with.
	lastChance = 20 * time.Millisecond
)

// transport puts retries and failover under every generated call.
type transport struct{ c *Client }

func (t transport) NewClientStream(ctx context.Context, spec connect.Spec) (connect.ClientStream, error) {
	if spec.StreamType != connect.StreamTypeUnary {
		return nil, errors.New("client: a stream would not survive a failover; use the Client's own FollowHistory or FollowAccount")
	}
	return &call{client: t.c, ctx: ctx, procedure: spec.Procedure, writes: spec.IdempotencyLevel == connect.IdempotencyUnknown}, nil
}

// call is one unary call with all of its attempts.
type call struct {
	client    *Client
	ctx       context.Context
	procedure string
	writes    bool
	request   proto.Message
	// gathered is set if the request is made of several callers' payments.
	gathered *gathered
	failures failures
	// dialFor is 0 until a dial has run out.
	dialFor time.Duration
}

func (c *call) SendHeaders() error { return nil }
func (c *call) CloseSend() error   { return nil }
func (c *call) Close() error       { return nil }

func (c *call) Send(request any) error {
	c.request = withKey(request.(proto.Message))
	return nil
}

// hold is how long the server may hold the call.
func (c *call) hold() time.Duration {
	if r, ok := c.request.(*api.GetPaymentRequest); ok && r.GetWaitFor() != "" && r.Wait == nil {
		return api.MaxWait
	}
	if r, ok := c.request.(interface{ GetWait() *durationpb.Duration }); ok {
		return min(max(r.GetWait().AsDuration(), 0), api.MaxWait)
	}
	return 0
}

// Receive makes attempts until one is answered, or no more are allowed.
func (c *call) Receive(into any) error {
	response, router, hold := into.(proto.Message), c.client.router, c.hold()
	deadline, ok := c.ctx.Deadline()
	if !ok {
		deadline = time.Now().Add(c.client.config.Timeout + hold)
	}
	failure, backoff, silence := notSent(c.ctx), minBackoff, firstSilence
	var limited time.Duration // the longest that a replica has held this call before turning it away for its share
	for n := 1; c.ctx.Err() == nil && c.client.ctx.Err() == nil && c.gathered.beginAttempt(); n++ {
		leave := c.enterWindow(deadline)
		if leave == nil {
			return failure.endedBy(cmp.Or(c.ctx.Err(), c.client.ctx.Err(), context.DeadlineExceeded))
		}
		to, start := router.pick(), time.Now()
		problem := c.attempt(to, response, start, deadline, hold, silence)
		if leave(problem == nil, time.Since(start)); problem == nil {
			router.noteReached()
			c.report(to, start, response, nil)
			return nil
		} else if problem == rpc.NotSent { // it is made again without the callers that have left
			n--
			continue
		}
		own := errorOf(problem)
		if own.Reason == api.ReasonVaultPending {
			own.Outcome = api.OutcomeUnknown
		} else if !c.writes && own.Outcome == api.OutcomeUnknown {
			own.Outcome = api.OutcomeUnavailable
		}
		summed, last := c.failures.add(router, to, own, misdirected(problem))
		if failure = summed.after(failure); !last {
			c.gathered.endAttempt(failure)
		}
		c.report(to, start, nil, own)
		if c.ctx.Err() != nil || c.gathered.deserted() {
			break
		}
		full := hold > 0 && problem.Reason == api.ReasonOverloaded // any replica can hold a read
		moved := (full || failsAlone(problem)) && router.leave(to)
		if last || n == c.client.config.MaxAttempts {
			break
		}
		wait, took := problem.RetryAfter, time.Since(start)
		if !moved || n%router.size() == 0 { // or else another replica is worth trying at once
			wait += backoff/2 + rand.N(backoff/2)
			backoff = min(2*backoff, maxBackoff)
		}
		if took >= silence+hold {
			silence *= 2
		}
		if had := max(c.dialFor, rpc.DialTimeout); problem.Reason == api.ReasonUnreachable && took >= had {
			c.dialFor = min(2*had, maxDial)
		}
		// An attempt that the deadline cuts short would turn "unavailable" into "unknown".
		needed := lastChance
		switch problem.Reason {
		case api.ReasonRateLimited:
			limited = max(limited, took)
		case api.ReasonVaultPending:
			needed += took + rpc.ElectionWait
		case api.ReasonNoMajority, api.ReasonHalted, api.ReasonDiskFull, api.ReasonOverloaded:
			needed += min(took, rpc.ElectionWait)
		}
		needed += limited
		ends := time.Now().Add(wait + needed)
		if deadline.Before(ends) {
			return failure.endedBy(context.DeadlineExceeded)
		}
		c.gathered.dropDueBefore(ends, failure)
		proto.Reset(response)
		rpc.Pause(c.ctx, wait)
	}
	return failure.endedBy(c.ctx.Err())
}

// enterWindow waits for the call's turn, if it is a large batch. It gives nil if the call or the client ended first.
func (c *call) enterWindow(deadline time.Time) (leave func(answered bool, took time.Duration)) {
	batch, _ := c.request.(*api.PayBatchRequest)
	dated, _ := c.request.(*api.PayDatedBatchRequest)
	rows, w := len(batch.GetPayments())+len(dated.GetPayments()), c.client.window
	if rows < leastWindowedRows || c.gathered != nil { // the senders are a limit already
		return func(bool, time.Duration) {}
	}
	ctx, cancel := context.WithDeadline(c.ctx, deadline)
	defer cancel()
	defer context.AfterFunc(c.client.ctx, cancel)()
	if !w.enter(ctx, rows) {
		return nil
	}
	return func(answered bool, took time.Duration) { w.leave(rows, answered, took) }
}

var (
	errClosed   = errors.New("the client was closed")
	errDeserted = errors.New("its callers have left")
)

// attempt sends the call once, and gives up on it if it would do better at another replica.
func (c *call) attempt(to *replica, response proto.Message, start, deadline time.Time, hold, silence time.Duration) *rpc.Problem {
	router := c.client.router
	one := &rpc.Call{
		Procedure: c.procedure, Token: c.client.config.Token, Request: c.request, Response: response,
		Deadline: deadline, DialFor: c.dialFor, FirstLeaves: c.gathered.firstDeadline(), Patience: stallCheck,
		Abandon: func() error {
			switch {
			case c.client.ctx.Err() != nil:
				return errClosed
			case c.gathered.deserted():
				return errDeserted
			case hold > 0 && router.crowded(): // the surveys of thousands would cost far more than their waiting, so only silence ends it
				return nil
			case time.Since(start) >= stallAfter:
				router.survey()
			}
			return router.outdated(to, start)
		},
	}
	if hold > 0 {
		one.Patience = heldCheck
	}
	if c.gathered != nil {
		one.Stale = c.gathered.stale
	}
	if router.size() > 1 {
		one.Silence = silence + hold
	}
	if hold == 0 || !router.crowded() {
		router.refresh()
	}
	leader, problem := to.Do(c.ctx, one)
	if leader != "" {
		router.follow(leader)
	}
	if answer, ok := response.(interface{ GetVault() string }); ok && problem == nil && answer.GetVault() == api.VaultPending {
		return rpc.Problemf(api.ReasonVaultPending, "it is in force, but the outpost's vault doesn't have it yet, so losing the outpost's disks would undo it")
	}
	return problem
}

func (c *call) report(to *replica, start time.Time, response proto.Message, err *Error) {
	if tell := c.client.config.OnAttempt; tell != nil {
		a := Attempt{Procedure: c.procedure, Address: to.Address, Start: start, End: time.Now(), Request: c.request, Response: response}
		if err != nil {
			a.Err = new(*err)
		}
		tell(a)
	}
}
