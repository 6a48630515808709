package streamstore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/knowntest"
)

// See journal/bugs/damage-in-memory-is-read.md.
func TestLimitAReadGivesAnEntryThatChangedInMemory(t *testing.T) {
	store := open(t, vfs.NewMem(), Options{Streams: 1}, nil)
	paid := entry.Entry{Stamp: entry.Stamp(testStart), AcceptedAt: testStart, Amount: 500, From: entry.NewAccount(0, 1), To: entry.NewAccount(0, 2)}
	store.Append(0, []entry.Entry{paid})
	store.streams[0].now.Load().tail[0].Amount ^= 1
	got, _, err := store.View().Get(0, 1)
	knowntest.Limit(t, err == nil && got.Amount == paid.Amount^1, "a payment of %d was read as one of %d, with %v", paid.Amount, got.Amount, err)
}
