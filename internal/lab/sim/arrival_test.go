package sim

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
)

// In these tests near pays a wage to far's first account, which spends it on arrival.
var farEarner = entry.NewAccount(Far, 1)

// arrivalWorld is a calm world in which far has chosen credit on arrival.
func arrivalWorld(t *testing.T) *World { return CalmWorld(t).onArrival() }

// format5World is a calm world in format 5, where two promises clear a credit that is far from final. A replica that starts again reads the newest format.
func format5World(t *testing.T) *World {
	t.Parallel()
	w := NewWorld(t, loop.NewSim(1), SmallNetwork(3, 3, func() time.Duration { return lightTime }))
	w.Net.Format, w.Options.ReadsFormat, w.Options.OldestFormat = int(ledger.Format5), ledger.Format5, ledger.Format5
	w.begin().Options.ReadsFormat = ledger.NewestFormat
	return w
}

// leaveFormat5 starts every replica of a format5World again.
func (w *World) leaveFormat5() {
	for home := range entry.Outpost(3) {
		w.Leader(home).everywhere((*Machine).CutPower)()
		w.Revive(home)
	}
	w.pass(10 * time.Minute)
	w.Require(w.ledgerOf(w.Leader(Far)).Summary().Format > ledger.Format5, "far is still in format 5")
}

func (w *World) onArrival() *World {
	w.opened = nil
	w.choose(Far, entry.OnArrival)
	return w
}

func (w *World) choose(home entry.Outpost, rule string) {
	w.ChooseCredit(home, rule)
	w.Await(10*time.Second, "the choice", func() bool { return w.unsettled == 0 })
}

// promiseTogether has outposts stamp so far ahead that nothing new of theirs is final for an hour.
func (w *World) promiseTogether(homes ...entry.Outpost) {
	for i, home := range homes { // each a little further, so that it may spend what those before it pay
		plan := ledger.NewPlan(w.missionTime(), time.Hour+time.Duration(i)*time.Second, 0, 0)
		w.Must(w.command(home, ledger.Control{Plan: &plan}))
	}
	w.pass(3 * time.Second)
}

func (w *World) payWage() entry.Number { return w.Wait(w.Pay(w.RichAccount(Near), farEarner, wage)) }

func (w *World) awaitWage() {
	w.t.Helper()
	w.Await(w.Net.Wall(3*lightTime), "the wage to clear", func() bool { return w.balanceOf(farEarner).Ahead.Unspent == wage })
}

func (w *World) spendWage() {
	w.t.Helper()
	w.awaitWage()
	w.Wait(w.Pay(farEarner, w.RichAccount(Third), poor+wage))
}

func (w *World) requireEarner(available, ahead entry.Amount) {
	w.t.Helper()
	b := w.balanceOf(farEarner)
	w.Require(b.Available == available && b.Ahead.Total() == entry.Total{Lo: uint64(ahead)}, "the earner should have %d, with %d ahead, and has %+v", available, ahead, b)
}

func (w *World) darkenLink(from, to entry.Outpost, dark bool) {
	w.links[network.LinkID{From: from, To: to}].Weather.Dark = dark
}

func (w *World) awaitPromise(home entry.Outpost) {
	l := w.inspect(w.Leader(home))
	w.Await(time.Minute, "a ballot", func() bool { return l.Summary().Answer.HasPromised() })
}

func TestASilentOutpostStopsCreditsOnlyWhereTheyWaitToBeFinal(t *testing.T) {
	w := arrivalWorld(t)
	w.Watch()
	w.Blackout(Third, true)
	w.pass(2 * lightTime)
	nearEarner := entry.NewAccount(Near, 1)
	w.Wait(w.Pay(w.RichAccount(Far), nearEarner, wage))
	credit := w.payWage()
	w.spendWage()
	found, err := w.ledgerOf(w.Leader(Far)).Payment(Near, credit)
	w.Require(err == nil && found.Row.State == ledger.StateSpendable, "the wage is %+v, %v", found, err)
	page, err := w.ledgerOf(w.Leader(Far)).Arrivals(farEarner, 5)
	w.Require(err == nil && len(page.Rows) == 1 && page.Ahead.Total() == entry.Total{}, "the earner's arrivals are %+v, %v", page, err)
	w.pass(5 * time.Minute)
	b := w.balanceOf(nearEarner)
	w.Require(b.Available == poor && b.PendingIn.Lo == wage, "near has not chosen it, and shows %+v", b)
	w.Leader(Far).everywhere((*Machine).CutPower)()
	w.Revive(Far)
	w.requireEarner(0, wage)
	w.Finish()
	w.requireEarner(0, 0)
}

func TestAChoiceIsOneEntryThatEveryOutpostLearns(t *testing.T) {
	w := arrivalWorld(t)
	entries := w.count[Far]
	w.choose(Far, entry.OnArrival)
	w.choose(Near, entry.OnceFinal)
	err := w.command(Far, ledger.Control{Credit: "soon"})
	w.Require(errors.Is(err, ledger.ErrControl) && w.count[Far] == entries, "far has %d entries, and a bad rule gets %v", w.count[Far], err)
	w.Finish()
	w.destroy(Far)
	w.restore(Far, nil, ledger.Restore{})
	w.recovered(Far)
	for home := range entry.Outpost(3) {
		credit := w.ledgerOf(w.Leader(home)).Summary().Credit
		w.Require(len(credit.Choices) == 1 && credit.OnArrival(Far) && credit.Last(Far).Number == entries, "outpost %d knows %+v", home, credit)
	}
}

func TestNothingClearsBehindAGap(t *testing.T) {
	w := arrivalWorld(t)
	w.Watch()
	w.Blackout(Third, true) // or an advice would clear the wage
	w.pass(2 * lightTime)
	w.darkenLink(Near, Far, true)
	w.stall(Far)
	w.Wait(w.Submit(w.Bulk(Near, 200)))
	w.pass(3 * time.Minute)
	w.darkenLink(Near, Far, false)
	w.payWage()
	w.Await(time.Minute, "the wage to show", func() bool { return w.balanceOf(farEarner).PendingIn.Lo == wage })
	w.pass(time.Minute)
	w.requireEarner(poor, 0)
	clear(w.stalled)
	w.Await(time.Minute, "the gap to close", func() bool { return w.heldAt(Far, Near) == w.count[Near] })
	w.spendWage()
	w.Finish()
}

func TestACreditWaitsUntilTheOwnWatermarkHasPassedIt(t *testing.T) {
	longtest.Slow(t)
	w, lead := arrivalWorld(t), 5*time.Minute
	w.Watch()
	w.Blackout(Third, true)
	w.Must(w.command(Near, ledger.Control{Lead: &lead}))
	due := w.missionTime().Add(lead)
	w.Wait(w.Submit(w.Bulk(Near, 5000)))
	w.payWage()
	w.passUntil(due.Add(-10 * time.Second))
	w.Require(w.heldAt(Far, Near) == w.count[Near], "the wage has not arrived")
	w.requireEarner(poor, 0)
	w.spendWage()
	w.Finish()
}

// A step makes more final than it would otherwise read again, so the sums must keep ahead of the history.
func TestTheChoiceIsMadeAsABacklogBecomesFinal(t *testing.T) {
	longtest.Slow(t)
	w := format5World(t)
	w.Blackout(Third, true)
	for range 6 {
		w.Wait(w.Submit(w.Bulk(Near, 5000)))
	}
	w.Await(time.Minute, "the backlog", func() bool { return w.heldAt(Far, Near) == w.count[Near] })
	w.promiseTogether(Near, Far)
	w.payWage()
	l := w.ledgerOf(w.Leader(Far))
	for slot := range w.Outposts[Far] {
		w.slowLoops[w.Outposts[Far][slot].loopName("final")] = 100 * ms
	}
	before := l.FinalPosition()
	w.Blackout(Third, false)
	w.Await(time.Minute, "finality to move", func() bool { return l.FinalPosition() > before+100 })
	w.choose(Far, entry.OnArrival)
	w.Require(l.FinalPosition() < 20_000, "the backlog was final too soon")
	w.pass(3 * time.Minute)
	w.requireEarner(poor+wage, wage)
	w.requireOneLedger()
}

func TestChoosingToWaitTakesNothingBack(t *testing.T) {
	w := arrivalWorld(t)
	w.Watch()
	w.Blackout(Third, true)
	w.pass(2 * lightTime)
	w.payWage()
	w.awaitWage()
	w.Wait(w.Pay(farEarner, w.RichAccount(Far), poor+1000))
	w.choose(Far, entry.OnceFinal)
	w.requireEarner(wage-1000, wage)
	w.Wait(w.Pay(w.RichAccount(Far), farEarner, 30))
	w.requireEarner(wage-1000+30, wage)
	w.choose(Far, entry.OnArrival)
	w.pass(5 * time.Second)
	w.requireEarner(wage-1000+30, wage)
	w.Finish()
	w.requireEarner(wage-1000+30, 0)
}

// An earlier design forked here: a lost outpost's late datagram was spent after the cut had been proposed.
func TestNothingClearsDuringAClosing(t *testing.T) {
	longtest.Slow(t)
	w := format5World(t).onArrival()
	w.promiseTogether(Near, Far)
	kept := w.payWage()
	w.awaitWage()
	lost, late := w.loseNearWithAWageInFlight()
	w.restore(Near, nil, ledger.Restore{})
	w.awaitPromise(Far)
	w.requireEarner(poor, 0)
	w.requireLateWageDoesNotClear(lost, late)
	w.Require(w.recovered(Near).Recovered == kept, "the late wage was kept")
	w.spendWage()
	w.requireCovered(0)
}

func (w *World) requireLateWageDoesNotClear(lost entry.Number, late [][]byte) {
	l := w.inspect(w.Leader(Far))
	w.Await(time.Minute, "far to accept the cut", func() bool { return l.Summary().Answer.Accepted != nil })
	w.Blackout(Third, true)
	for _, datagram := range late {
		w.inject(Far, 0, datagram)
	}
	w.Await(time.Second, "the late wage", func() bool { return l.Summary().View.Count(Near) == lost })
	w.pass(3 * time.Second)
	w.requireEarner(poor, 0)
	w.Blackout(Third, false)
}

func (w *World) loseNearWithAWageInFlight() (lost entry.Number, late [][]byte) {
	w.Blackout(Near, true)
	w.tap = func(id network.LinkID, datagram []byte) {
		if id == (network.LinkID{From: Near, To: Far}) {
			late = append(late, bytes.Clone(datagram))
		}
	}
	lost = w.payWage()
	w.Sim.Run(100 * ms)
	w.destroy(Near)
	w.tap = nil
	w.Blackout(Near, false)
	return lost, late
}

// Third's entries are older than the wage, and far lacks them. An advice up to the wage would deny that they exist.
func TestASpentCreditCutsNothingFromAnOutpostThatWasLostInTheDark(t *testing.T) {
	w := arrivalWorld(t)
	w.Blackout(Third, true)
	w.Wait(w.Submit(w.Bulk(Third, 20)))
	w.pass(2 * lightTime)
	w.payWage()
	w.spendWage()
	backup := w.backUp(Third)
	w.destroy(Third)
	w.Blackout(Third, false)
	w.restore(Third, backup, ledger.Restore{})
	w.Require(w.recovered(Third).Recovered == w.count[Third], "third has lost payments that its backup had")
	w.requireCovered(0)
}

// Near has answered for its stream before it pays the wage, and far promises only after it has spent that.
func TestACreditThatIsPaidDuringAClosingIsNotCovered(t *testing.T) {
	w := arrivalWorld(t)
	w.destroy(Third)
	w.pass(2 * lightTime)
	for _, m := range w.Outposts[Far] {
		w.slowLoops[m.loopName("chores")] = 20 * time.Second
	}
	w.restore(Third, nil, ledger.Restore{})
	w.awaitPromise(Near)
	w.payWage()
	w.spendWage()
	w.Heal()
	w.recovered(Third)
	w.pass(2 * lightTime)
	w.requireCovered(0)
}

func TestALostSpenderCountsItsCreditsAgainBeforeItServes(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	for _, rule := range []string{entry.OnArrival, entry.OnceFinal} {
		for _, backedUp := range []bool{false, true} {
			t.Run(fmt.Sprint(rule, backedUp), func(t *testing.T) {
				w := format5World(t).onArrival()
				w.promiseTogether(Near, Far)
				backup := w.loseFarAfterSpending(rule, backedUp)
				w.restore(Far, backup, ledger.Restore{})
				w.requireFirstServed(0)
				w.recovered(Far)
				w.requireEarner(0, wage)
				w.requireCovered(0)
			})
		}
	}
}

func (w *World) loseFarAfterSpending(rule string, backedUp bool) *vfs.MemFS {
	w.payWage()
	w.spendWage()
	w.choose(Far, rule)
	w.pass(2 * lightTime)
	var backup *vfs.MemFS
	if backedUp {
		backup = w.backUp(Far)
	}
	w.destroy(Far)
	return backup
}

// A restored outpost sums all that it holds, to find what it has spent.
func TestARestoreClearsNoCreditBeforeItsStamp(t *testing.T) {
	longtest.Slow(t)
	w := arrivalWorld(t)
	w.promiseTogether(Near, Far)
	w.payWage()
	w.pass(2 * lightTime)
	w.destroy(Far)
	w.restore(Far, nil, ledger.Restore{})
	w.requireFirstServed(poor)
	w.recovered(Far)
	w.requireEarner(poor, 0)
	w.requireCovered(0)
	w.requireEarner(poor+wage, 0)
}

// A closing withdraws what has cleared. Unless the spent wage clears again, it swallows the earner's next credit.
func TestACreditSpentBeforeItsStampClearsAgainAfterARestore(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	for name, lost := range map[string]entry.Outpost{"a bystander": Third, "the payer": Near, "the payee": Far} {
		t.Run(name, func(t *testing.T) {
			w := format5World(t).onArrival()
			w.promiseTogether(Near, Far)
			w.payWage()
			w.spendWage()
			w.leaveFormat5()
			w.destroy(lost)
			w.restore(lost, nil, ledger.Restore{})
			w.recovered(lost)
			w.Wait(w.Pay(w.RichAccount(Third), farEarner, 20))
			w.pass(10 * time.Minute)
			w.requireEarner(20, wage)
			w.requireCovered(0)
		})
	}
}

func TestLimitARestoreClearsEveryEarlyCreditIfOneWasSpent(t *testing.T) {
	longtest.Slow(t)
	w := format5World(t).onArrival()
	w.promiseTogether(Near, Far)
	w.payWage()
	w.spendWage()
	w.leaveFormat5()
	w.payWage()
	w.pass(2 * lightTime)
	w.requireEarner(0, wage)
	w.destroy(Far)
	w.restore(Far, nil, ledger.Restore{})
	w.recovered(Far)
	w.pass(time.Minute)
	early := w.balanceOf(farEarner).Available
	knowntest.Limit(t, early == wage, "%d can be spent before its stamp", early)
}

func TestLimitARestoreWithdrawsAnEarlyCreditThatNewerOnesMadeUpFor(t *testing.T) {
	longtest.Slow(t)
	w := format5World(t).onArrival()
	w.promiseTogether(Near, Far)
	w.payWage()
	w.spendWage()
	w.leaveFormat5()
	w.Wait(w.Pay(w.RichAccount(Third), farEarner, wage+20))
	w.pass(10 * time.Minute)
	w.requireEarner(wage+20, wage)
	w.destroy(Far)
	w.restore(Far, nil, ledger.Restore{})
	w.recovered(Far)
	w.pass(time.Minute)
	left := w.balanceOf(farEarner).Available
	w.Require(left >= 20, "the earner can spend only %d", left)
	knowntest.Limit(t, left == 20, "%d of %d can still be spent", left, wage+20)
}

// requireFirstServed waits for the very command with which far serves again, and requires what the earner then has.
func (w *World) requireFirstServed(available entry.Amount) {
	w.t.Helper()
	l := w.inspect(w.Leader(Far))
	w.Require(w.Sim.RunUntil(30*time.Second, l.Serves), "far doesn't serve")
	b, err := l.Balance(farEarner)
	w.Require(err == nil && b.Available == available, "far serves, and its earner has %+v, %v", b, err)
}

// Only third survives, and it holds the debit without the wage. The cover is stamped under the promises, and so is far from final.
func TestASpentCreditThatIsLostWithBothItsHoldersIsCovered(t *testing.T) {
	longtest.Slow(t)
	w := format5World(t).onArrival()
	w.promiseTogether(Near, Far)
	w.Settle(Near) // so that far can make all final that it had shown, without the cover
	w.pass(2 * lightTime)
	w.darkenLink(Near, Third, true)
	w.darkenLink(Far, Third, true)
	w.requireLostWageIsCovered()
}

func (w *World) requireLostWageIsCovered() {
	w.payWage()
	w.awaitWage()
	sent := w.tapFar(Third)
	w.spendWage()
	w.Sim.Run(100 * ms)
	w.destroy(Near)
	w.destroy(Far)
	for _, datagram := range sent() {
		w.inject(Third, 0, datagram)
	}
	w.Blackout(Third, false)
	w.restore(Near, nil, ledger.Restore{})
	w.restore(Far, nil, ledger.Restore{})

	// Far reopens well before near has made the cover.
	near := w.inspect(w.Leader(Near))
	w.Await(time.Minute, "near to accept the cut", func() bool { return near.Summary().Answer.Accepted != nil })
	for _, from := range []entry.Outpost{Far, Third} {
		w.darkenLink(from, Near, true)
	}
	w.pass(5 * time.Second)
	w.Blackout(Near, true)
	w.Sim.After(w.Net.Wall(10*time.Minute), func() { w.Blackout(Near, false) })
	w.requireFirstServed(0)
	w.recovered(Near)
	w.recovered(Far)
	w.requireCovered(wage)
}

// Far's last disk ends with the debit, which is made again once far has reopened. The wage is not final by then.
func TestATailThatSpentOnArrivalIsMadeAgainWithNoCover(t *testing.T) {
	longtest.Slow(t)
	w := format5World(t).onArrival()
	w.promiseTogether(Near, Far)
	disk := w.loseFarWithATailThatSpends()
	w.restore(Far, disk, ledger.Restore{})
	w.Require(w.recovered(Far).Remade == 1, "the debit was not made again")
	w.requireEarner(0, wage)
	w.requireCovered(0)
}

func (w *World) loseFarWithATailThatSpends() *vfs.MemFS {
	w.payWage()
	w.awaitWage()
	w.Blackout(Far, true)
	last, _ := w.lastDiskWithTail(&ledger.Batch{Requests: []ledger.Request{w.Payment(farEarner, w.RichAccount(Third), poor+wage)}})
	disk := w.salvageLastDisk(last)
	w.destroy(Far)
	w.Blackout(Far, false)
	return disk
}

// Far spends on an advice, and both payers are lost. With credit on arrival, their covers may be stamped after that advice.
func TestAnAnswerReachesAsFarAsTheCoversOfAnAdviceThatWasSpent(t *testing.T) {
	longtest.Slow(t)
	s := arrivalWorld(t).payWages()
	s.spend(false)
	s.lose(payers...)
	s.bringBack(payers...)
	l := s.inspect(s.Leader(Far))
	s.Await(time.Minute, "far to learn the closing", func() bool { return len(l.Summary().Closings) > 0 })
	receipt, err := s.offer(Far, s.Bulk(Far, 1))
	s.Require(err == nil && receipt.Cleared == l.Summary().Closings[0].Spendable[Far], "the answer is %+v, %v", receipt, err)
	s.requirePaidOnce()
}
