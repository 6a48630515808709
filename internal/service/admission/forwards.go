package admission

import (
	"container/list"
	"context"
	"sync"
	"time"

	"meridian.example/meridian/internal/service/rpc"
)

// forwards shares out the connections to the leader, which holds a careless token's calls for up to a second each.
// A token may take one more while it has fewer than are free. So one token gets half, and any number leave some for the next.
type forwards struct {
	mu      sync.Mutex
	free    int
	byToken map[*share]*forwarder
	// behind has the tokens with calls that wait.
	behind map[*forwarder]bool
}

type forwarder struct {
	taken   int
	waiting list.List // of chan struct{}, closed once the call has its place
}

func newForwards(places int) *forwards {
	return &forwards{free: places, byToken: map[*share]*forwarder{}, behind: map[*forwarder]bool{}}
}

// take waits up to limit for a place, and reports whether it got one to release.
func (fs *forwards) take(ctx context.Context, sh *share, urgent bool, limit time.Duration) bool {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	f := fs.byToken[sh]
	if f == nil {
		f = new(forwarder)
		fs.byToken[sh] = f
	}
	if f.taken < fs.free || urgent && fs.free > -urgentForwards {
		f.taken, fs.free = f.taken+1, fs.free-1
		return true
	}
	granted := make(chan struct{})
	place := f.waiting.PushBack(granted)
	fs.behind[f] = true
	fs.mu.Unlock()
	select {
	case <-granted:
	case <-ctx.Done():
	case <-time.After(limit):
	}
	fs.mu.Lock()
	select {
	case <-granted:
		return true
	default:
		f.waiting.Remove(place)
		fs.tidy(sh, f)
		return false
	}
}

func (fs *forwards) release(sh *share) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	own := fs.byToken[sh]
	own.taken, fs.free = own.taken-1, fs.free+1
	for f := range fs.behind {
		for f.taken < fs.free && f.waiting.Len() > 0 {
			f.taken, fs.free = f.taken+1, fs.free-1
			close(f.waiting.Remove(f.waiting.Front()).(chan struct{}))
		}
		if f.waiting.Len() == 0 {
			delete(fs.behind, f)
		}
	}
	fs.tidy(sh, own)
}

func (fs *forwards) tidy(sh *share, f *forwarder) {
	if f.taken == 0 && f.waiting.Len() == 0 {
		delete(fs.byToken, sh)
	}
}

// AwaitForward waits up to limit for a place among the calls that are on their way to the leader. EndForward must follow if it gets one.
func (c *Caller) AwaitForward(ctx context.Context, limit time.Duration) *rpc.Problem {
	if !c.shares.forwards.take(ctx, c.share, c.privileged(), c.mayHold(limit)) {
		return c.share.limits.overShare()
	}
	return nil
}

// EndForward gives that place back.
func (c *Caller) EndForward() { c.shares.forwards.release(c.share) }
