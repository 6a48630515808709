package service

import (
	"context"
	"testing"
	"time"
)

// FillPages makes the token of a call in progress look as if it had its share of pages unsent, until empty is called.
func FillPages(ctx context.Context) (empty func()) {
	pages := callerOf(ctx).UnsentPages()
	pages.Add(1 << 30)
	return func() { pages.Add(-1 << 30) }
}

// Charged gives a function for the memory of all calls' slots at the server of a call.
func Charged(ctx context.Context) func() int64 {
	shares := ctx.Value(serviceKey{}).(*service).shares
	return func() (bytes int64) {
		for _, lane := range shares.Lanes() {
			bytes += lane.Held()
		}
		return bytes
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

// Patience is how long the caller of a call has said that it will still wait.
func Patience(ctx context.Context) (_ time.Duration, given bool) {
	leaves := callerOf(ctx).LeavesAt()
	return time.Until(leaves), !leaves.IsZero()
}
