package payrun

import (
	"context"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/service/rpc"
)

const (
	// A batch that would have to wait longer than longestShareWait for its token's share is split.
	longestShareWait = 5 * time.Second
	// shortestShareWait prevents a busy loop when a rate_limited error names no time to wait.
	shortestShareWait = 50 * time.Millisecond
)

// waitForShare waits as long as a rate_limited error asks, and reports whether to send the call again.
func waitForShare(ctx context.Context, err error) bool {
	if client.Reason(err) != api.ReasonRateLimited {
		return false
	}
	rpc.Pause(ctx, max(client.RetryAfter(err), shortestShareWait))
	return ctx.Err() == nil
}

// RetryRateLimited repeats a call until the token's share admits it.
func RetryRateLimited[Request, Response any](ctx context.Context, call func(context.Context, Request) (Response, error), request Request) (Response, error) {
	for {
		if response, err := call(ctx, request); !waitForShare(ctx, err) {
			return response, err
		}
	}
}
