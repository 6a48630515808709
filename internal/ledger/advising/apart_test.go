package advising_test

import (
	"slices"
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

// deliver brings Mars a step's advices in a command of their own.
func (x *conjunction) deliver(s ledger.Step) {
	x.m.Commit(ledger.AdvicesCommand(x.m.Writes, x.m.Clock, s.Advices), nil)
}

func TestADeliveredAdviceCanBeSpentBeforeTheNextStep(t *testing.T) {
	x := newConjunction(t)
	x.deliver(x.wages(300))
	Want(t, "spending it", x.m.Pay(miner, Account(Ceres, 1), OpeningBalance+250).Outcome, ledger.Accepted)
	x.m.Crash()
	x.wantMoney(50, 50, 250)
	x.end(50)
}

// The step's credits have yet to reach the row when the advice comes, and must be measured against the older advice.
func TestAnAdviceIsDeliveredWhileItsCreditsBecomeFinal(t *testing.T) {
	x := newConjunction(t)
	x.deliver(x.wages(300))
	entries := x.e.Entries(x.m.Summary().View.Count(Earth) + 1)
	entries.Watermarks = slices.Concat(x.e.Watermark().Watermarks, x.c.Watermark().Watermarks)
	second := x.wages(20)
	for range 4 {
		entries.Limit, entries.LastClosing = 700, x.m.Summary().Closings.ID()
		x.m.Commit(entries.Command(x.m.Writes, x.m.Clock), nil)
		x.deliver(second)
		Want(t, "what the miner can spend", x.m.BalanceOf(miner).Available, OpeningBalance+320)
	}
	Want(t, "the final balance", x.m.BalanceOf(miner).Final, OpeningBalance+300)
	x.m.Crash()
	x.end(OpeningBalance + 320)
}

func TestADeliveredAdviceFindsItsBaseAfterARestartFromASnapshot(t *testing.T) {
	x := newConjunction(t)
	x.e.Pay(Account(Earth, 1), miner, 100)
	x.pass()
	x.m.Hear(x.e, x.c)
	base := x.m.Summary().FinalThrough
	Want(t, "whether the base is beyond the last final entry", base > x.m.Summary().Final.Stamp, true)
	x.e.Pay(Account(Earth, 1), miner, 20)
	advice := x.adviseSince(ledger.Format5, base)
	for last := x.m.LastSnapshot; x.m.LastSnapshot == last; {
		x.m.Commit((&ledger.Step{Limit: 700}).Command(x.m.Writes, x.m.Clock), nil)
	}
	x.deliver(advice)
	x.m.Step(ledger.Step{})
	h, _ := x.read(advice)
	Want(t, "the time up to which all accounts have cleared", x.m.Summary().Cleared, h.Through)
	x.m.Crash()
	Want(t, "that time after a restart", x.m.Summary().Cleared, h.Through)
}

func TestADeliveredAdviceIsPassedOverWhileCreditsClearOnArrival(t *testing.T) {
	x := newConjunction(t)
	x.m.Step(ledger.Step{CommonFormat: x.m.Writes})
	Must(t, x.m.Control(ledger.Control{Credit: entry.OnArrival}))
	advice := x.wages(300)
	x.deliver(advice)
	x.wantMoney(OpeningBalance, 0, 0)
	x.m.Step(advice)
	x.wantMoney(OpeningBalance+300, 300, 0)
}
