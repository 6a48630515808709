package restoring_test

import (
	"slices"
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
	. "meridian.example/meridian/internal/ledger/ledgertest"
	"meridian.example/meridian/internal/ledger/roster"
)

// announceLeave brings an outpost to where it may wind up.
func announceLeave(all []*Outpost, leaver *Outpost, heir entry.Account) {
	Must(leaver.T, leaver.Control(ledger.Control{Roster: &roster.Command{Leave: heir}}))
	for range 4 {
		Converge(all)
	}
}

func windUp(leaver *Outpost) {
	Must(leaver.T, leaver.Control(ledger.Control{Roster: &roster.Command{WindUp: true}}))
}

func awaitLeft(all []*Outpost, leaver *Outpost) {
	for range 8 {
		Converge(all)
	}
	Want(leaver.T, "whether the outpost has left", leaver.Summary().Roster.Left.Has(leaver.Self), true)
}

// The tail has one step of the wind-up, which forwards only some of the wages that have one date.
func TestALeaversTailInPlaceKeepsTheDatesOfItsCredits(t *testing.T) {
	const count, life = 600, 7
	all, heir := NewFoundedOutposts(t), Account(Ceres, 1)
	earth, mars, payroll := all[Earth], all[Mars], new(ledger.Batch)
	for range count {
		wage := RowFrom(1, 1)
		wage.Key, wage.Release = earth.NewKey(), ledger.ReleaseAt(earth.Clock.Add(300*Day))
		payroll.Requests = append(payroll.Requests, wage)
	}
	earth.Submit(payroll)
	announceLeave(all, mars, heir)
	windUp(mars)
	committed := mars.Count(Mars)
	mars.Commit(ledger.TailMark(), nil)
	mars.Commit((&ledger.Step{Limit: 700}).Command(mars.Writes, mars.Clock), nil)
	last := mars.Row(Mars, mars.Count(Mars))
	Want(t, "whether the tail ends with a dated payment", last.Dated(), true)
	Must(t, mars.Control(ledger.Control{Restore: &ledger.Restore{Life: life}}))

	cut := closing.Cut{Stream: Mars, Count: committed, Opens: life, Remade: last.Number - committed, InPlace: true, OpensAfter: mars.Row(Mars, committed).Stamp, Floor: last.Stamp}
	decided := &closing.Closing{ID: 2, Cuts: []closing.Cut{cut}, Needs: []closing.Prefix{{Count: mars.Count(Earth)}, {Count: committed}, {Count: mars.Count(Ceres)}}}
	tail, err := mars.TailAfter(decided)
	Must(t, err)
	for _, o := range all {
		Must(t, o.Control(ledger.Control{Move: &closing.Move{Learn: decided, Tail: len(tail)}}))
	}
	awaitLeft(all, mars)
	b := all[Ceres].BalanceOf(heir)
	Want(t, "what the heir can spend, and what waits", [2]entry.Amount{b.Available, b.DatedIn}, [2]entry.Amount{(1 + AccountsEach) * OpeningBalance, count})
}

// restoreWithCover restores an outpost alone, with nothing lost, and opens it with a cover.
func restoreWithCover(all []*Outpost, o *Outpost, amount entry.Amount) {
	Must(o.T, o.Control(ledger.Control{Restore: &ledger.Restore{Life: 7}}))
	move := learnWithCovers(o, 1, amount)
	for _, each := range all {
		Must(o.T, each.Control(ledger.Control{Move: move}))
	}
	Converge(all)
	Converge(all)
}

func TestALeaversHeirTakesOverItsUnsettledCovers(t *testing.T) {
	for _, coveredWhileLeaving := range []bool{false, true} {
		all := NewFoundedOutposts(t)
		earth, mars, ceres := all[Earth], all[Mars], all[Ceres]
		settle := func(o *Outpost, amount entry.Amount) {
			o.Request(ledger.Request{Kind: entry.Withdrawal, From: Account(o.Self, 1), Amount: amount, Memo: entry.SettlementMemo})
			o.UntilSnapshot()
			o.Crash()
		}
		owed := func() [3]entry.Amount {
			return [3]entry.Amount{earth.Summary().Owed, mars.Summary().Owed, ceres.Summary().Owed}
		}
		if coveredWhileLeaving {
			announceLeave(all, mars, Account(Ceres, 1))
		}
		restoreWithCover(all, mars, 500)
		settle(mars, 100)
		announceLeave(all, mars, Account(Ceres, 1))
		windUp(mars)
		awaitLeft(all, mars)
		Want(t, "what each owes once Mars has left", owed(), [3]entry.Amount{0, 0, 400})

		settle(ceres, 150)
		announceLeave(all, ceres, Account(Earth, 1))
		windUp(ceres)
		awaitLeft(all, ceres)
		Want(t, "what each owes once Ceres has left too", owed(), [3]entry.Amount{250, 0, 0})
		settle(earth, 300)
		Want(t, "what each owes in the end", owed(), [3]entry.Amount{})
	}
}

func TestALeaverFollowsTheClosingsThatItsHoldersMade(t *testing.T) {
	all, heir, hers := NewFoundedOutposts(t), Account(Ceres, 1), Account(Earth, 2)
	earth, mars := all[Earth], all[Mars]
	wage := RowFrom(1, 7)
	wage.Release = ledger.ReleaseAfter(20 * Day)
	earth.Request(wage)
	mars.Request(ledger.Request{Kind: entry.Hold, From: Account(Mars, 1), To: Account(Mars, 4), Amount: 3, Release: ledger.ReleaseAfter(Day)})
	for number, into := range []entry.Account{Account(Mars, 2), Account(Mars, 3), hers} {
		Want(t, "a closing", mars.Request(ledger.Request{Kind: entry.Close, From: Account(Mars, uint32(number+1)), To: into}).Outcome, ledger.Accepted)
	}
	announceLeave(all, mars, heir)
	windUp(mars)
	awaitLeft(all, mars)
	Want(t, "her balance, and the heir's", [2]entry.Amount{earth.BalanceOf(hers).Final, earth.BalanceOf(heir).Final}, [2]entry.Amount{4*OpeningBalance + 7, 2 * OpeningBalance})
}

func TestALeaverShowsNoCreditAsReleasedBeforeItsTime(t *testing.T) {
	all, wage := NewFoundedOutposts(t), RowFrom(1, 7)
	earth, mars := all[Earth], all[Mars]
	wage.Release = ledger.ReleaseAfter(300 * Day)
	number := earth.Request(wage).Number
	announceLeave(all, mars, Account(Ceres, 1))
	cursor, err := mars.FeedCursor(ledger.Bound{})
	Must(t, err)
	fed := func() bool {
		page, err := mars.Feed(wage.To, cursor, 100)
		Must(t, err)
		cursor = page.Next
		return slices.ContainsFunc(page.Rows, func(row ledger.Row) bool { return row.Outpost == Earth })
	}
	windUp(mars)
	awaitLeft(all, mars)
	Want(t, "whether it is released, and in the feed", [2]bool{!mars.Row(Earth, number).Unreleased, fed()}, [2]bool{})
	mars.Tick(300 * Day)
	Want(t, "the same once its time has come", [2]bool{!mars.Row(Earth, number).Unreleased, fed()}, [2]bool{true, true})
}
