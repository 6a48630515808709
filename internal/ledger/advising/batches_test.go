package advising_test

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
	"meridian.example/meridian/internal/ledger/order"
)

func TestNoAdviceCountsABatchThatOnlyItsHomeHoldsWhole(t *testing.T) {
	for held, want := range map[entry.Number]entry.Amount{AccountsEach + 2: 1, AccountsEach + 3: 111} {
		all := NewFoundedOutposts(t)
		x := &conjunction{t, all[Earth], all[Mars], all[Ceres]}
		x.e.Pay(Account(Earth, 1), miner, 1)
		x.e.Receipt(&ledger.Batch{Atomic: true, Key: "wages", Requests: []ledger.Request{RowFrom(1, 10), RowFrom(1, 100)}})
		x.pass()
		x.m.Step(advise(x.e, held))
		x.wantMoney(OpeningBalance+want, want, 0)
	}
}

// Mars's clock is behind, and its lead brings its watermark just level with the advice.
func TestADebitOnAnAdviceLeavesRoomForACoverAndIsNotDatedBeforeIt(t *testing.T) {
	all := NewFoundedOutposts(t)
	Converge(all)
	x := &conjunction{t, all[Earth], all[Mars], all[Ceres]}
	x.e.Tick(time.Hour)
	x.c.Tick(time.Hour)
	step := x.wages(7)
	header, _ := x.read(step)
	Must(t, x.m.Control(ledger.Control{Lead: new(entry.Time(header.Through + 1).Sub(x.m.Clock))}))
	step.Limit = 700
	x.m.Commit(step.Command(x.m.Writes, x.m.Clock), nil)
	Must(t, x.m.Control(ledger.Control{Lead: new(time.Duration(0))})) // or the step that gives it effect would stamp from the new reading plus the lead
	x.m.Commit((&ledger.Step{Limit: 700}).Command(x.m.Writes, x.m.Clock), nil)
	spent := x.m.Pay(miner, Account(Mars, 3), OpeningBalance+7)
	Want(t, "the spending", spent.Outcome, ledger.Accepted)
	debit := x.m.Row(Mars, spent.Number)
	Want(t, "whether there is room", debit.Stamp >= header.Through+order.RoomForCovers, true)
	Want(t, "whether it is dated after its credit", debit.AcceptedAt >= x.e.Row(Earth, x.e.Count(Earth)).AcceptedAt, true)
}
