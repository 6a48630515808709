package cli

import (
	"context"
	"errors"

	"github.com/alecthomas/kong"

	"meridian.example/meridian/client"
)

// timeoutFlag belongs to every command that calls the API, or to its parent. Run applies it.
type timeoutFlag struct {
	Timeout commandTimeout `placeholder:"D" help:"Keep trying for this long on your clock, such as 90s, and then give up. By default an outpost gets 10s for each answer, and waiting or following has no limit."`
}

// commandTimeout limits a whole command.
type commandTimeout struct{ span }

// withTimeout ends ctx when the command's --timeout, if it has one, runs out.
func withTimeout(ctx context.Context, parsed *kong.Context) (context.Context, context.CancelFunc) {
	for _, flag := range parsed.Flags() {
		if timeout, ok := flag.Target.Interface().(commandTimeout); ok {
			return timeout.limit(ctx)
		}
	}
	return context.WithCancel(ctx)
}

var errFeedTimedOut = &exitError{code: exitUnsettled, err: errors.New("--timeout has passed, so the feed ends here")}

// feedEnd explains a feed's error. When --timeout passes, a request is usually waiting for news, which says nothing against the outpost.
func feedEnd(ctx context.Context, err error) error {
	if client.Unsettled(err) && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return errFeedTimedOut
	}
	return err
}
