package admission

import (
	"testing"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/token"
)

func TestSmallPaymentsDoNotStarveABatch(t *testing.T) {
	ss := newShares()
	sh := enterAs(ss, 1, token.Holder).share
	spendAll := func() {
		for ss.reserveAnswers(sh, 1) == 0 {
			continue
		}
	}
	spendAll()
	for range 3 {
		wait := ss.reserveAnswers(sh, api.MaxBatch)
		if wait < time.Minute {
			t.Fatalf("a batch past the share waits %v", wait)
		}
		// The time passes, and single payments take all the room that it makes.
		sh.recorded.paidAt -= wait.Seconds()
		sh.promised[api.MaxBatch] -= wait.Seconds()
		spendAll()
		if wait := ss.reserveAnswers(sh, api.MaxBatch); wait != 0 {
			t.Fatalf("a batch that has waited its turn must wait %v more", wait)
		}
		if wait := ss.reserveAnswers(sh, 1); wait < time.Minute || wait > 101*time.Second {
			t.Fatalf("the batch's debt is %v, want 100 s", wait)
		}
	}
}

func TestOneOfSeveralGrowingBodiesFinishes(t *testing.T) {
	ss := newShares()
	growing := []*Caller{enterAs(ss, 1, token.Holder), enterAs(ss, 1, token.Holder), enterAs(ss, 1, token.Holder)}
	for size := int64(0); size <= api.MaxBatchBytes; size += 32 << 10 {
		var left []*Caller
		for _, who := range growing {
			if who.take(t.Context(), 0, bodyCopies*size) == nil {
				left = append(left, who)
			}
		}
		growing = left
	}
	if len(growing) != 1 {
		t.Errorf("%d bodies were read to the end, want 1", len(growing))
	}
}

func TestUsefulWorkCostsStaffNothing(t *testing.T) {
	ss := newShares()
	for _, rowSize := range []int{40, rowTextBytes} {
		who := enterAs(ss, 1, token.Gateway)
		who.waste.bodyBytes = api.MaxBatch * rowSize
		who.ChargeRows(api.MaxBatch)
		who.chargeScan(time.Minute, api.MaxPage) // with the replica to itself
		who.leave()
	}
	enterAs(ss, 2, token.Holder)
	who := enterAs(ss, 1, token.Gateway)
	who.chargeScan(shortScan, shortPage)
	if now := uptime(); who.share.work.owed(now)+who.share.scanning.owed(now) != 0 {
		t.Errorf("the gateway owes %v and %v at %v", who.share.work, who.share.scanning, now)
	}
	who.chargeScan(time.Minute, api.MaxPage)
	if enterAs(ss, 1, token.Gateway).indebted {
		t.Error("a long scan holds up the gateway's payments")
	}
}
