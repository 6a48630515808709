package arriving_test

import (
	"errors"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
	"meridian.example/meridian/internal/ledger/order"
	"meridian.example/meridian/internal/storage/block"
)

var miner = Account(Mars, 1)

// chosen gives Earth, and a Mars that has chosen credit on arrival and whose clock is a minute ahead. Ceres is never heard.
func chosen(t *testing.T) (earth, mars *Outpost) {
	all := NewFoundedOutposts(t)
	Must(t, all[Mars].Control(ledger.Control{Credit: entry.OnArrival}))
	all[Mars].Tick(time.Minute)
	return all[Earth], all[Mars]
}

func wage(amount entry.Amount) ledger.Request {
	return ledger.Request{From: Account(Earth, 1), To: miner, Amount: amount}
}

func wantArrived(t *testing.T, mars *Outpost, amount entry.Amount) {
	t.Helper()
	b := mars.BalanceOf(miner)
	Want(t, "what is available, and how much of it isn't final", [2]entry.Amount{b.Available, b.Ahead.Unspent}, [2]entry.Amount{OpeningBalance + amount, amount})
}

func TestAnAtomicBatchClearsOnlyWhole(t *testing.T) {
	earth, mars := chosen(t)
	earth.Request(wage(1))
	earth.Receipt(&ledger.Batch{Atomic: true, Key: "wages", Requests: []ledger.Request{wage(10), wage(100)}})
	earth.Tick(time.Second)
	piece, err := earth.Summary().View.Piece(Earth, AccountsEach+1, AccountsEach+2, true)
	Must(t, err)
	mars.Step(ledger.Step{Pieces: []block.Piece{piece}})
	wantArrived(t, mars, 1)
	mars.Hear(earth)
	wantArrived(t, mars, 111)
}

func TestADatedCreditDoesNotClearOnArrival(t *testing.T) {
	for _, lead := range []time.Duration{0, time.Hour} { // with the lead, the entries are read again from disk
		earth, mars := chosen(t)
		Must(t, earth.Control(ledger.Control{Lead: &lead}))
		dated := wage(10)
		dated.Release = ledger.ReleaseAt(earth.Clock.Add(time.Second))
		Want(t, "the dated payment", earth.Request(dated).Outcome, ledger.Accepted)
		earth.Request(wage(1))
		earth.Tick(time.Second)
		mars.Hear(earth)
		mars.Tick(lead)
		wantArrived(t, mars, 1)
	}
}

func TestNoCreditClearsBeforeItsStamp(t *testing.T) {
	for name, ahead := range map[string]ledger.Control{
		"the payee's lead":    {Lead: new(2 * time.Hour)},
		"the payee's promise": {Plan: new(ledger.NewPlan(GenesisTime, Day, 0, 0))},
	} {
		t.Run(name, func(t *testing.T) {
			earth, mars := chosen(t)
			Must(t, earth.Control(ledger.Control{Lead: new(time.Hour)}))
			Must(t, mars.Control(ahead))
			earth.Request(wage(7))
			earth.Tick(time.Second)
			mars.Hear(earth)
			mars.Tick(58 * time.Minute)
			wantArrived(t, mars, 0)
			mars.Tick(2 * time.Minute)
			wantArrived(t, mars, 7)
		})
	}
}

func TestWhatFormat5ClearedEarlyStaysSpendable(t *testing.T) {
	earth, mars := NewOutpost(t, Earth), NewOutpost(t, Mars)
	mars.Writes = ledger.Format5
	mars.Step(ledger.Step{CommonFormat: ledger.Format5})
	earth.Hear(mars)
	Must(t, mars.Control(ledger.Control{Credit: entry.OnArrival}))
	Must(t, earth.Control(ledger.Control{Lead: new(time.Hour)}))
	Must(t, mars.Control(ledger.Control{Lead: new(2 * time.Hour)}))
	for _, mars.Writes = range []ledger.Format{ledger.Format5, ledger.Format6} {
		earth.Request(wage(7))
		earth.Tick(time.Second)
		mars.Hear(earth)
		wantArrived(t, mars, 7)
	}
}

func TestADebitLeavesRoomForACover(t *testing.T) {
	earth, mars := chosen(t)
	Must(t, earth.Control(ledger.Control{Lead: new(mars.Clock.Sub(earth.Clock) - time.Duration(order.RoomForCovers) + 1)}))
	earth.Request(wage(7))
	earth.Tick(0)
	mars.Hear(earth)
	wantArrived(t, mars, 0)
	mars.Tick(time.Millisecond)
	wantArrived(t, mars, 7)
}

func TestArrivedCreditsOutlastASnapshotAndCountOnce(t *testing.T) {
	all := NewFoundedOutposts(t)
	earth, mars := all[Earth], all[Mars]
	Must(t, mars.Control(ledger.Control{Credit: entry.OnArrival}))
	earth.Request(wage(7))
	Converge(all[:Ceres])
	mars.UntilSnapshot()
	mars.Log = mars.Log[:mars.LastSnapshot.Index]
	mars.Start()
	wantArrived(t, mars, 7)
	Converge(all)
	b := mars.BalanceOf(miner)
	Want(t, "the balance once it is final", [3]entry.Amount{b.Available, b.Final, b.Ahead.Unspent}, [3]entry.Amount{OpeningBalance + 7, OpeningBalance + 7, 0})
}

func TestTheChoiceWaitsUntilEveryOutpostReadsIt(t *testing.T) {
	mars := NewOutpost(t, Mars)
	err := mars.Control(ledger.Control{Credit: entry.OnArrival})
	Want(t, "whether it is refused", errors.Is(err, ledger.ErrControl), true)
	mars.Step(ledger.Step{CommonFormat: ledger.Format5})
	Must(t, mars.Control(ledger.Control{Credit: entry.OnArrival}))
	Want(t, "the entry", mars.Row(Mars, AccountsEach+1).Kind, entry.Choice)
}

// One step brings both, so the intake's sums have the entry behind the gap too.
func TestOnlyTheEntriesBeforeAGapClear(t *testing.T) {
	earth, mars := chosen(t)
	for i := range 5 {
		earth.Request(wage(1 << i))
	}
	earth.Tick(time.Second)
	var step ledger.Step
	for _, r := range []entry.Range{{First: 1, Last: 3}, {First: 5, Last: 5}} {
		piece, err := earth.Summary().View.Piece(Earth, AccountsEach+r.First, AccountsEach+r.Last, true)
		Must(t, err)
		step.Pieces = append(step.Pieces, piece)
	}
	mars.Step(step)
	Want(t, "what is pending", mars.BalanceOf(miner).PendingIn.Lo, 23)
	wantArrived(t, mars, 7)
	mars.Hear(earth)
	wantArrived(t, mars, 31)
}

func TestABacklogThatIsAboutToBeFinalIsLeftToTheFinalHistory(t *testing.T) {
	all := NewFoundedOutposts(t)
	earth, mars, ceres := all[Earth], all[Mars], all[Ceres]
	Must(t, mars.Control(ledger.Control{Credit: entry.OnArrival}))
	Must(t, earth.Control(ledger.Control{Lead: new(time.Hour)}))
	Must(t, ceres.Control(ledger.Control{Lead: new(time.Hour)}))
	for range 100 {
		earth.Request(wage(1))
	}
	earth.Tick(time.Minute)
	earth.Request(wage(7)) // Ceres's watermark stops short of this one
	earth.Tick(time.Second)
	ceres.Tick(time.Second)
	mars.Hear(earth)
	mars.Hear(ceres)
	mars.Clock = mars.Clock.Add(2 * time.Hour)
	for i := range 20 {
		step := ledger.Step{Limit: 4}
		if mars.Commit(step.Command(mars.Writes, mars.Clock), nil); i == 2 {
			b := mars.BalanceOf(miner)
			Want(t, "whether only final credits have cleared", b.Available == b.Final && b.Final > OpeningBalance, true)
		}
	}
	b := mars.BalanceOf(miner)
	Want(t, "what is available and final", [2]entry.Amount{b.Available, b.Final}, [2]entry.Amount{OpeningBalance + 107, OpeningBalance + 100})
}

// A step may make more entries final than it would otherwise reread, and must sum those first.
func TestClearingKeepsAheadOfAStepThatMakesFurtherEntriesFinal(t *testing.T) {
	all := NewFoundedOutposts(t)
	earth, mars, ceres := all[Earth], all[Mars], all[Ceres]
	Must(t, mars.Control(ledger.Control{Credit: entry.OnArrival}))
	Must(t, earth.Control(ledger.Control{Lead: new(time.Hour)}))
	for range 100 {
		earth.Request(wage(1))
	}
	earth.Tick(time.Minute)
	mars.Hear(earth)
	mars.Clock = mars.Clock.Add(2 * time.Hour)
	ceres.Tick(2 * time.Hour)
	short := func(step ledger.Step) {
		step.Limit = 8
		mars.Commit(step.Command(mars.Writes, mars.Clock), nil)
	}
	for range 2 {
		short(ledger.Step{})
	}
	b := mars.BalanceOf(miner)
	Want(t, "whether some wages have cleared, and none is final", b.Available > OpeningBalance && b.Available < OpeningBalance+100 && b.Final == OpeningBalance, true)
	short(ceres.Watermark())
	for range 20 {
		b = mars.BalanceOf(miner)
		Want(t, "what is available", b.Available, b.Final+b.Ahead.Unspent)
		short(ledger.Step{})
	}
	Want(t, "what is available and final", [2]entry.Amount{b.Available, b.Final}, [2]entry.Amount{OpeningBalance + 100, OpeningBalance + 100})
}
