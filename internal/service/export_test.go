package service

import (
	"context"
	"testing"
	"time"
)

// FillPages makes the token of a call in progress look as if it had its share of pages unsent, until empty is called.
func FillPages(ctx context.Context) (empty func()) {
	pages := &callerOf(ctx).share.memory[poolPages]
	pages.Add(1 << 30)
	return func() { pages.Add(-1 << 30) }
}

// Charged gives a function for the memory that all calls are charged at the server of a call.
func Charged(ctx context.Context) func() int64 {
	ss := callerOf(ctx).shares
	return func() int64 { return ss.charged() - ss.memory[poolConnections].Load() }
}

// Occupy makes the server of a call look as if other calls held so many bytes of each pool, half of each reserve, and the right of way.
func Occupy(ctx context.Context, bytes int64) {
	for p := range pools {
		callerOf(ctx).shares.memory[p].Add(bytes)
		callerOf(ctx).shares.reserves[p].Add(poolSizes[p].reserve / 2)
		callerOf(ctx).shares.lines[p].passing.Store(new(caller))
	}
}

// IsCall reports whether ctx is that of a call, and not of the server's own upkeep.
func IsCall(ctx context.Context) bool { return ctx.Value(callerKey{}) != nil }

// LimitOpenFiles is the limit that servers see during a test, which must not be parallel.
func LimitOpenFiles(t *testing.T, files uint64) {
	was := openFileLimit
	openFileLimit = func() (uint64, error) { return files, nil }
	t.Cleanup(func() { openFileLimit = was })
}

// Patience is how long the caller of a call has said that it will wait.
func Patience(ctx context.Context) (_ time.Duration, given bool) {
	return patienceOf(callerOf(ctx).request)
}
