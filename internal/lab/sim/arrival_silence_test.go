package sim

import (
	"fmt"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/ledger"
)

// These are the cases of format5World in the newest format. There only third's silence can keep a cleared wage from being final.

// silenceThird also keeps an advice from clearing the wage.
func (w *World) silenceThird() *World {
	w.pass(2 * lightTime) // for a choice to reach it
	w.Blackout(Third, true)
	w.pass(2 * lightTime)
	return w
}

func TestTheChoiceIsMadeAsABacklogBecomesFinalBeforeASilence(t *testing.T) {
	longtest.Slow(t)
	w := CalmWorld(t).silenceThird()
	for range 6 {
		w.Wait(w.Submit(w.Bulk(Near, 5000)))
	}
	w.Await(time.Minute, "the backlog", func() bool { return w.heldAt(Far, Near) == w.count[Near] })
	l := w.ledgerOf(w.Leader(Far))
	for _, m := range w.Outposts[Far] {
		w.slowLoops[m.loopName("final")] = 100 * ms
	}
	before := l.FinalPosition()
	w.Blackout(Third, false)
	w.pass(lightTime + 10*time.Second)
	w.Blackout(Third, true)
	w.payWage()
	w.Await(time.Minute, "finality to move", func() bool { return l.FinalPosition() > before+100 })
	w.choose(Far, entry.OnArrival)
	w.Require(l.FinalPosition() < 20_000, "the backlog was final too soon")
	w.pass(3 * time.Minute)
	w.Require(l.FinalPosition() >= 30_000, "the backlog is not final")
	w.requireEarner(poor+wage, wage)
	w.requireOneLedger()
}

func TestNothingClearsDuringAClosingAfterASilence(t *testing.T) {
	longtest.Slow(t)
	w := arrivalWorld(t).silenceThird()
	kept := w.payWage()
	w.awaitWage()
	lost, late := w.loseNearWithAWageInFlight()
	w.Blackout(Third, true)
	w.restore(Near, nil, ledger.Restore{})
	w.awaitPromise(Far)
	w.requireEarner(poor, 0)
	w.Blackout(Third, false)
	w.requireLateWageDoesNotClear(lost, late)
	w.Require(w.recovered(Near).Recovered == kept, "the late wage was kept")
	w.pass(3 * lightTime)
	w.requireEarner(poor+wage, 0)
	w.requireCovered(0)
}

func TestASpenderThatIsLostInASilenceCountsItsCreditsAgainBeforeItServes(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	for _, rule := range []string{entry.OnArrival, entry.OnceFinal} {
		for _, backedUp := range []bool{false, true} {
			t.Run(fmt.Sprint(rule, backedUp), func(t *testing.T) {
				w := arrivalWorld(t).silenceThird()
				backup := w.loseFarAfterSpending(rule, backedUp)
				w.Blackout(Third, false)
				w.restore(Far, backup, ledger.Restore{})
				w.requireFirstServed(0)
				w.recovered(Far)
				w.requireEarner(0, 0)
				w.requireCovered(0)
			})
		}
	}
}

func TestACreditThatIsSpentInASilenceAndLostWithBothItsHoldersIsCovered(t *testing.T) {
	longtest.Slow(t)
	w := arrivalWorld(t).silenceThird()
	w.requireLostWageIsCovered()
}

func TestATailThatSpentInASilenceIsMadeAgainWithNoCover(t *testing.T) {
	longtest.Slow(t)
	w := arrivalWorld(t).silenceThird()
	disk := w.loseFarWithATailThatSpends()
	w.Blackout(Third, false)
	w.restore(Far, disk, ledger.Restore{})
	w.Require(w.recovered(Far).Remade == 1, "the debit was not made again")
	w.requireEarner(0, 0)
	w.requireCovered(0)
}
