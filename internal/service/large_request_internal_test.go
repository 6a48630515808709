package service

import (
	"testing"

	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/base/memory"
	"meridian.example/meridian/internal/base/token"
)

func TestKnownIssueABanksLargeRequestIsRefusedWhileMemoryIsShort(t *testing.T) {
	const request = 4 << 20
	inFakeTime(t, func(t *testing.T) {
		ss := newShares()
		ss.room.budget.Resize(memory.ForParts / 3)
		first := enterAs(ss, 1, token.Bank)
		if problem := first.take(t.Context(), 0, bodyCopies*request); problem != nil {
			t.Fatalf("with memory to spare it gets %v", problem)
		}
		first.leave()
		(&crowd{ss, 1}).fill(token.Holder, classStream, waits)
		problem := enterAs(ss, 1, token.Bank).take(t.Context(), 0, bodyCopies*request)
		knowntest.ExpectFailure(t, problem == nil, "it gets %v", problem)
	})
}
