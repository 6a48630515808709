package advising_test

import (
	"slices"
	"testing"

	"meridian.example/meridian/internal/base/advice"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

func TestALargeAdviceCanBeSpentAndSurvivesARestart(t *testing.T) {
	longtest.Slow(t)
	x := newConjunction(t)
	h, credits := x.read(x.wages(300))
	for n := range uint32(400_000) {
		credits = append(credits, advice.Credit{Account: Account(Mars, AccountsEach+1+n), Total: entry.Total{Lo: uint64(n) + 1}})
	}
	for some := range slices.Chunk(advice.Cut(h, credits), 1024) {
		var step ledger.Step
		for _, c := range some {
			step.Advices = append(step.Advices, c.Encoded)
		}
		x.m.Step(step)
	}
	x.m.UntilSnapshot()
	x.m.Crash()
	Want(t, "spending too much", x.m.Pay(miner, Account(Ceres, 1), OpeningBalance+301).Reason, ledger.InsufficientFunds)
	Want(t, "spending it", x.m.Pay(miner, Account(Ceres, 1), OpeningBalance+250).Outcome, ledger.Accepted)
	x.m.UntilSnapshot()
	x.m.Crash()
	x.wantMoney(50, 50, 250)
}
