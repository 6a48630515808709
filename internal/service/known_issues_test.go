package service

import (
	"testing"
	"unsafe"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/ledger/money"
	"meridian.example/meridian/internal/ledger/tokens"
	"meridian.example/meridian/internal/link/stripes"
	"meridian.example/meridian/internal/replica/raftgroup"
)

// These are only some of the parts, at the least that a full heap cuts them to. journal/byte-bounds.md has all.
func TestKnownIssueThePartsBoundsAddUpToMoreThanThePromise(t *testing.T) {
	const accounts, longestName, links, inASnapshotToo = 600_000, entry.MaxMemoBytes, 4, 2
	sum := accounts*(int64(unsafe.Sizeof(money.Account{}))+inASnapshotToo*longestName) + inASnapshotToo*tokens.MaxBytes +
		links*stripes.MaxBytes/4 + raftgroup.MaxProposal + leastForCallers()
	knowntest.ExpectFailure(t, sum <= 512<<20, "they come to %d MiB, of which callers have %d", sum>>20, leastForCallers()>>20)
}
