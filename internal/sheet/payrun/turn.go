package payrun

import (
	"context"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/service/rpc"
)

const (
	// A batch that would have to wait longer than longestTurn for its token's share is split.
	longestTurn = 5 * time.Second
	// shortestTurn keeps a limit that names no time from being asked without a pause.
	shortestTurn = 50 * time.Millisecond
)

// waitTurn waits as long as a rate_limited error asks, and reports whether to send the call again.
func waitTurn(ctx context.Context, err error) bool {
	if client.Reason(err) != api.ReasonRateLimited {
		return false
	}
	rpc.Pause(ctx, max(client.RetryAfter(err), shortestTurn))
	return ctx.Err() == nil
}

// inTurn makes a call, for as long as it takes the token's share to admit it.
func inTurn[Request, Response any](ctx context.Context, call func(context.Context, Request) (Response, error), request Request) (Response, error) {
	for {
		if response, err := call(ctx, request); !waitTurn(ctx, err) {
			return response, err
		}
	}
}
