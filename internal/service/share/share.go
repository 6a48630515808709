// Package share holds each token to a share of a replica, with a rate limiter for its work
// and a semaphore for each kind of memory. It takes no account of what other tokens are doing:
// the proposer gives tokens turns at the log.
package share

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
)

// MaxHold is the longest that a call waits for its token's share.
const MaxHold = time.Second

// burst is the work that a rested token may do at once.
const burst = 2 * time.Second

// Work paces a token's work, which is counted in time.
type Work struct{ limiter *rate.Limiter }

// NewWork allows speed seconds of work each second.
func NewWork(speed float64) Work {
	return Work{rate.NewLimiter(rate.Limit(speed*float64(time.Second)), int(speed*float64(burst)))}
}

// Charge counts work that has been done, which later calls wait for.
func (w Work) Charge(cost time.Duration) {
	for now := time.Now(); cost > 0; cost -= burst {
		w.limiter.ReserveN(now, int(min(cost, burst)))
	}
}

// Rested reports whether the token has its whole burst.
func (w Work) Rested() bool { return w.limiter.Tokens() >= float64(w.limiter.Burst()) }

// Await waits until there is room for some work. If that is over MaxHold away, it waits
// that long all the same, so that retrying at once gains nothing, and gives the time left.
func (w Work) Await(ctx context.Context, cost time.Duration) (left time.Duration) {
	turn := w.limiter.ReserveN(time.Now(), int(cost))
	wait := turn.Delay()
	if wait == 0 {
		return 0
	}
	if wait > MaxHold {
		turn.Cancel()
	}
	select {
	case <-time.After(min(wait, MaxHold)):
	case <-ctx.Done():
	}
	return max(wait-MaxHold, 0)
}

// Memory bounds the bytes that a token's calls have in use.
type Memory struct {
	bytes *semaphore.Weighted
	limit int64
}

// NewMemory allows limit bytes. A larger call fits if it is alone.
func NewMemory(limit int64) *Memory { return &Memory{semaphore.NewWeighted(limit), limit} }

// Hold is one call's part of a Memory.
type Hold struct {
	Of    *Memory
	bytes int64
}

// Raise brings the hold up to bytes. Only a call that holds nothing waits, since two that waited for each other's bytes would both fail.
func (h *Hold) Raise(ctx context.Context, bytes int64) bool {
	more := min(bytes, h.Of.limit) - h.bytes
	if more <= 0 {
		return true
	}
	if !h.Of.bytes.TryAcquire(more) {
		ctx, cancel := context.WithTimeout(ctx, MaxHold)
		defer cancel()
		if h.bytes > 0 || h.Of.bytes.Acquire(ctx, more) != nil {
			h.Release()
			return false
		}
	}
	h.bytes += more
	return true
}

// Release gives the bytes back.
func (h *Hold) Release() {
	if h.bytes > 0 {
		h.Of.bytes.Release(h.bytes)
		h.bytes = 0
	}
}
