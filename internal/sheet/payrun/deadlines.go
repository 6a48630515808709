package payrun

import (
	"context"
	"time"

	"meridian.example/meridian/client"
)

// rowTime is what a call gets for each row, beyond the client's usual time. A row and its answer are about 130 bytes, so a line of
// 256 kbit/s keeps up. More would only delay the news that an outpost is down.
const rowTime = 5 * time.Millisecond

// WithTimeFor gives each use of a call time for so many rows, unless its context has a deadline.
func WithTimeFor[Request, Response any](rows int, call func(context.Context, Request) (Response, error)) func(context.Context, Request) (Response, error) {
	return func(ctx context.Context, request Request) (Response, error) {
		if _, limited := ctx.Deadline(); limited {
			return call(ctx, request)
		}
		ctx, cancel := context.WithTimeout(ctx, client.DefaultTimeout+time.Duration(rows)*rowTime)
		defer cancel()
		return call(ctx, request)
	}
}
