package service

import (
	"testing"

	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/base/token"
)

func TestKnownIssueThousandsOfSmallCallsAreOutsideTheBudget(t *testing.T) {
	ss := newShares()
	ss.budget.Store(0)
	for id := range token.ID(7000) {
		_ = enterAs(ss, id+1, token.Holder).take(0, 0) // one that is turned away takes nothing
	}
	taken := ss.memory.total()
	knowntest.ExpectFailure(t, taken <= poolFloors[poolWrites]+poolFloors[poolReads]+2*lightReserve, "with no heap to spare, calls took %d MiB", taken>>20)
}
