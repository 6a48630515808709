package service

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/watch"
	"meridian.example/meridian/internal/service/rpc"
)

// A read that must wait for news keeps no goroutine. Its handler returns, and is run again from the top once there may be news.
// It then gets its request as it left it, so a handler notes its progress there, or else in progressOf.

// answerMargin is kept from a caller's deadline, so that the answer arrives before it.
const answerMargin = 50 * time.Millisecond

var (
	// errParked unwinds the handler of a call that waits. No caller sees it.
	errParked   = errors.New("the call is waiting for news")
	errStopping = rpc.Problemf(api.ReasonNoMajority, "this replica is stopping; go on at another")
)

// await calls look. Unless that is done or has failed, or wait has passed, or the caller may have left, it parks the call until the topic changes,
// and gives errParked. look may narrow the topic.
func (s *service) await(ctx context.Context, wait time.Duration, topic *watch.Topic, look func() (done bool, err error)) error {
	if wait <= 0 {
		_, err := look()
		return err
	}
	who := callerOf(ctx)
	w := who.asWaiter()
	if w.until.IsZero() {
		w.until = time.Now().Add(min(wait, api.MaxWait))
	}
	if deadline, ok := ctx.Deadline(); ok {
		// A stream has no last answer to make time for. It would send empty pages, without a pause, until its deadline.
		if w.deadline = deadline; who.class != classStream {
			w.until = earlier(w.until, deadline.Add(-answerMargin))
		} else if !time.Now().Before(deadline) {
			return context.DeadlineExceeded
		}
	}
	for watched := ^*topic; watched != *topic; {
		watched = *topic
		w.listen(s.node.Watches(), watched) // first, so that no change is missed
		if done, err := look(); done || err != nil || !time.Now().Before(w.until) || who.call.HalfClosed() {
			w.until = time.Time{}
			return err
		}
	}
	if problem := who.mayWait(); problem != nil {
		return problem
	}
	w.request, w.progress, w.expires = who.message, who.progress, time.Now().Add(min(who.Expires.Sub(s.node.TokenTime()), api.MaxWait))
	who.call.Park(w, w.watch.Wake)
	return errParked
}

func earlier(a, b time.Time) time.Time {
	if !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}

// progressOf gives a value that lasts through all runs of a call's handler.
func progressOf[T any](ctx context.Context) *T {
	who := callerOf(ctx)
	if who.progress == nil {
		who.progress = new(T)
	}
	return who.progress.(*T)
}

func (c *caller) asWaiter() *waiter {
	if c.waiter == nil {
		c.waiter = c.shares.room.lobby.newWaiter(c)
	}
	return c.waiter
}

// mayWait finds the call a place in the lobby, which it keeps until it ends.
func (c *caller) mayWait() *rpc.Problem {
	const usualBody = 256 // a stream asks before its body is read
	return c.asWaiter().takePlaces(c.headerBytes + int64(max(c.bodyBytes, usualBody)))
}

// resumable keeps the request of a read, and gives it to the handler again after a wait.
func resumable(next connect.ServerFunc) connect.ServerFunc {
	return func(ctx context.Context, spec connect.Spec, stream connect.ServerStream) error {
		who := callerOf(ctx)
		if !who.class.reads() || spec.StreamType&connect.StreamTypeClient != 0 {
			return next(ctx, spec, stream)
		}
		if who.resumed { // or else gRPC-Web would put an error among headers that have left already
			_ = stream.SendHeaders() // the next write fails too
		}
		if why := who.ended.Load(); why != nil {
			return why
		}
		if who.resumed && !who.waiter.deadline.IsZero() { // Connect has counted the timeout from now
			var cancel context.CancelFunc
			ctx, cancel = context.WithDeadline(ctx, who.waiter.deadline)
			defer cancel()
		}
		if err := next(ctx, spec, keptStream{stream, who}); !errors.Is(err, errParked) {
			return err
		}
		return nil
	}
}

type keptStream struct {
	connect.ServerStream
	who *caller
}

func (k keptStream) Receive(message any) error {
	if k.who.message = message.(proto.Message); !k.who.resumed {
		return k.ServerStream.Receive(message)
	}
	proto.Merge(k.who.message, k.who.waiter.request)
	return nil
}
