package service

import (
	"testing"
	"time"
	"unsafe"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/base/token"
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

func TestKnownIssueASlowReaderKeepsTheRightOfWay(t *testing.T) {
	inFakeTime(t, func(t *testing.T) {
		ss := newShares()
		slow, next := enterAs(ss, 1, token.Gateway), enterAs(ss, 2, token.Gateway)
		if !slow.line().pass(slow) {
			t.Fatal("the first call has no right of way")
		}
		time.Sleep(10 * slowSender) // its request has arrived, and its answer is on its way
		knowntest.ExpectFailure(t, next.line().pass(next), "another large call still waits after %v", 10*slowSender)
	})
}
