package sim

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/network"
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
	w.Blackout(Near, true)
	var late [][]byte
	w.tap = func(id network.LinkID, datagram []byte) {
		if id == (network.LinkID{From: Near, To: Far}) {
			late = append(late, bytes.Clone(datagram))
		}
	}
	lost := w.payWage()
	w.Sim.Run(100 * ms)
	w.destroy(Near)
	w.tap = nil
	w.Blackout(Near, false)
	w.Blackout(Third, true)
	w.restore(Near, nil, ledger.Restore{})
	w.awaitPromise(Far)
	w.requireEarner(poor, 0)
	w.Blackout(Third, false)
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
				w.payWage()
				w.spendWage()
				w.choose(Far, rule)
				w.pass(2 * lightTime)
				var backup *vfs.MemFS
				if backedUp {
					backup = w.backUp(Far)
				}
				w.destroy(Far)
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

func TestATailThatSpentInASilenceIsMadeAgainWithNoCover(t *testing.T) {
	longtest.Slow(t)
	w := arrivalWorld(t).silenceThird()
	w.payWage()
	w.awaitWage()
	w.Blackout(Far, true)
	last, _ := w.lastDiskWithTail(&ledger.Batch{Requests: []ledger.Request{w.Payment(farEarner, w.RichAccount(Third), poor+wage)}})
	disk := w.salvageLastDisk(last)
	w.destroy(Far)
	w.Blackout(Far, false)
	w.Blackout(Third, false)
	w.restore(Far, disk, ledger.Restore{})
	w.Require(w.recovered(Far).Remade == 1, "the debit was not made again")
	w.requireEarner(0, 0)
	w.requireCovered(0)
}
