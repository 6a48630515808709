package client

import (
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
	// replicas who leads, every stallCheck. After attemptLimit it is given up.
	stallAfter   = 80 * time.Millisecond
	stallCheck   = 40 * time.Millisecond
	attemptLimit = 5 * time.Second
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
	return &call{client: t.c, ctx: ctx, procedure: spec.Procedure, writes: spec.IdempotencyLevel != connect.IdempotencyNoSideEffects}, nil
}

// call is one unary call with all of its attempts.
type call struct {
	client    *Client
	ctx       context.Context
	procedure string
	writes    bool
	request   proto.Message
}

func (c *call) SendHeaders() error { return nil }
func (c *call) CloseSend() error   { return nil }
func (c *call) Close() error       { return nil }

func (c *call) Send(request any) error {
	c.request = request.(proto.Message)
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
	failure, doubt, backoff := notSent(c.ctx), false, minBackoff
	for n := 1; c.ctx.Err() == nil && c.client.ctx.Err() == nil; n++ {
		to, start := router.pick(), time.Now()
		if failure = c.attempt(to, response, start, deadline, hold); failure == nil {
			return nil
		}
		doubt = doubt || failure.Outcome == api.OutcomeUnknown
		if failure.Outcome == api.OutcomeInvalid || c.ctx.Err() != nil {
			break
		}
		wait, took := backoff/2+rand.N(backoff/2), time.Since(start)
		switch {
		case failure.Reason == api.ReasonRateLimited:
			wait += failure.RetryAfter
			backoff = min(2*backoff, maxBackoff)
		case failure.Reason != api.ReasonOverloaded && failure.Reason != api.ReasonDiskFull && router.leave(to) && n%router.size() != 0:
			wait = 0 // another replica is worth trying at once
		default:
			backoff = min(2*backoff, maxBackoff)
		}
		if n == c.client.config.MaxAttempts {
			break
		}
		// An attempt that the deadline cuts short would turn "unavailable" into "unknown".
		needed := lastChance
		switch failure.Reason {
		case api.ReasonNoMajority, api.ReasonHalted, api.ReasonDiskFull, api.ReasonOverloaded:
			needed += min(took, rpc.ElectionWait)
		}
		if time.Until(deadline) < wait+needed {
			failure.cause = context.DeadlineExceeded
			break
		}
		proto.Reset(response)
		rpc.Pause(c.ctx, wait)
	}
	if c.ctx.Err() != nil {
		failure.cause = c.ctx.Err()
	}
	// If the key belongs to other fields now, it did for the earlier attempts too.
	// A possible duplicate names the only effect that they can have had.
	if doubt && failure.Reason != api.ReasonKeyReused && failure.Reason != api.ReasonPossibleDuplicate {
		failure.Outcome = api.OutcomeUnknown
	}
	return failure
}

// attempt sends the call once, and gives up on it if another replica becomes the leader meanwhile.
func (c *call) attempt(to *replica, response proto.Message, start, deadline time.Time, hold time.Duration) *Error {
	router, config := c.client.router, &c.client.config
	if limit := start.Add(attemptLimit + hold); limit.Before(deadline) && router.size() > 1 {
		deadline = limit
	}
	patience := stallCheck
	if hold > 0 {
		patience = heldCheck
	}
	leader, problem := to.Do(c.ctx, &rpc.Call{
		Procedure: c.procedure, Token: config.Token, Request: c.request, Response: response,
		Deadline: deadline, Patience: patience,
		Abandon: func() bool {
			if time.Since(start) >= stallAfter {
				router.survey()
			}
			return router.outdated(to, start) || c.client.ctx.Err() != nil
		},
	})
	if leader != "" {
		router.follow(leader)
	}
	var err *Error
	if problem != nil {
		response, err = nil, errorOf(problem)
		if !c.writes && err.Outcome == api.OutcomeUnknown {
			err.Outcome = api.OutcomeUnavailable
		}
	}
	if config.OnAttempt != nil {
		a := Attempt{Procedure: c.procedure, Address: to.Address, Start: start, End: time.Now(), Request: c.request, Response: response}
		if err != nil {
			a.Err = new(*err)
		}
		config.OnAttempt(a)
	}
	return err
}
