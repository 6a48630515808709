package sim

import (
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/status"
)

const longCut = 3 * time.Hour

// cutFarsPower has far's machines off for longCut, during a blackout.
func (w *World) cutFarsPower() {
	w.Blackout(Far, true)
	for _, m := range w.Outposts[Far] {
		m.CutPower()
	}
	w.Sim.Run(w.Net.Wall(longCut))
	w.Revive(Far)
}

func (w *World) acceptClock(home entry.Outpost) (err error) {
	answered := false
	w.Leader(home).Replica.AcceptClockAsync(ledger.Control{}, func(_ entry.Time, e error) { answered, err = true, e })
	w.Await(2*time.Second, "an answer to clock accept", func() bool { return answered })
	return err
}

// awaitsFar reports whether an outpost waits for far before it calls the period complete that ends with an entry, by its date and by its stamp.
func (w *World) awaitsFar(at entry.Outpost, e entry.Entry) bool {
	l := w.ledgerOf(w.Leader(at))
	byDate, err := l.Coverage(e.AcceptedAt)
	w.Must(err)
	byStamp, err := l.StampCoverage(e.Stamp)
	w.Must(err)
	awaited := slices.Contains(byDate.Awaited, Far)
	w.Require(awaited == slices.Contains(byStamp.Awaited, Far), "by date it has %+v, and by stamp %+v", byDate, byStamp)
	return awaited
}

// requireDoubtEnded requires that every outpost knows a span that has both the date of one of far's entries and the time that it truly
// was made, that the entry's period is complete, and that a feed from the true time has the entry.
func (w *World) requireDoubtEnded(e entry.Entry, truly entry.Time) {
	w.t.Helper()
	w.Require(!w.payLocally(Far).Extras.InDoubt(), "far's dates are still in doubt")
	w.Converge()
	for home := range entry.Outpost(len(w.Outposts)) {
		l := w.ledgerOf(w.Leader(home))
		spans := l.Doubts(truly, truly+1)
		w.Require(len(spans) == 1 && spans[0].Stream == Far && spans[0].From <= e.AcceptedAt && spans[0].Until >= truly, "outpost %d has the spans %+v", home, spans)
		w.Require(len(l.Doubts(spans[0].Until+1, math.MaxInt64))+len(l.Doubts(0, spans[0].From)) == 0, "outpost %d doubts other periods", home)
		w.Require(!w.awaitsFar(home, e), "outpost %d still awaits far", home)
		for since, want := range map[entry.Time]bool{truly: true, spans[0].Until + 1: false} {
			cursor, err := l.FeedCursor(ledger.Bound{Accepted: since})
			w.Must(err)
			page, err := l.Feed(e.To, cursor, 100)
			w.Must(err)
			w.Require(slices.ContainsFunc(page.Rows, func(r ledger.Row) bool { return r.Entry == e }) == want, "a feed since %d at outpost %d has %+v", since, home, page.Rows)
		}
	}
}

func TestDatesAreInDoubtAfterAPowerCutInTheDark(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for name, end := range map[string]func(*World){
		"until a peer is heard": func(*World) {},
		"until an operator accepts the clock": func(w *World) {
			w.Must(w.acceptClock(Far))
			w.requireDatedNow()
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := CalmWorld(t)
			w.Require(!w.payLocally(Far).Extras.InDoubt(), "a date is in doubt before the cut")
			w.cutFarsPower()
			truly := w.missionTime()
			e := w.payLocally(Far)
			w.Require(e.Extras.InDoubt() && truly.Sub(e.AcceptedAt) > longCut-time.Minute, "the first payment is %+v", e)

			// The doubt outlasts the process that found it, and the others hear of it while far hears nothing.
			leader := w.Leader(Far)
			leader.Kill()
			leader.Start()
			for _, to := range []entry.Outpost{Near, Third} {
				w.links[network.LinkID{From: Far, To: to}].Weather.Dark = false
			}
			w.Require(w.payLocally(Far).Extras.InDoubt(), "the next leader has no doubt")
			w.pass(10 * lightTime)
			w.Require(w.heldAt(Near, Far) == w.count[Far] && w.awaitsFar(Near, e) && w.awaitsFar(Far, e), "a period in doubt is complete")

			end(w)
			w.Blackout(Far, false)
			w.pass(10 * lightTime)
			w.requireDoubtEnded(e, truly)
			w.Finish()
		})
	}
}

func TestDatesAreInDoubtAfterALateFirstStartInTheDark(t *testing.T) {
	w := startWithClocks(t, quarter, quarter, quarter)
	w.Blackout(Far, true)
	w.Sim.Run(2 * time.Second)
	truly := w.missionTime().Add(quarter)
	e := w.payLocally(Far)
	w.Require(e.Extras.InDoubt() && w.awaitsFar(Far, e), "the first payment is %+v", e)
	w.Blackout(Far, false)
	w.pass(10 * lightTime)
	w.requireDoubtEnded(e, truly)
}

func TestAShortPowerCutLeavesNoDoubt(t *testing.T) {
	w := CalmWorld(t)
	w.Blackout(Far, true)
	for _, m := range w.Outposts[Far] {
		m.CutPower()
	}
	w.Sim.Run(w.Net.Wall(10 * time.Minute))
	w.Revive(Far)
	w.Require(!w.payLocally(Far).Extras.InDoubt(), "a date is in doubt")
	w.requireDatedNow()
}

func TestPeersVouchForAClockWhoseMachinesAreWrong(t *testing.T) {
	longtest.Slow(t)
	w := CalmWorld(t)
	w.Leader(Far).everywhere(func(m *Machine) { m.clockOffset = decade })()
	w.pass(10 * time.Minute)
	w.Blackout(Far, true)
	w.pass(10 * time.Minute)
	w.Require(!w.payLocally(Far).Extras.InDoubt(), "a date is in doubt")
	w.requireDatedNow()

	w.Leader(Far).everywhere(func(m *Machine) { m.clockOffset += longCut })() // as after a pause
	w.pass(time.Minute)
	w.Require(w.payLocally(Far).Extras.InDoubt(), "what peers vouched for outlasts another leap")
}

// One machine's clock stood still in the cut, and another machine dies just after it.
func TestTwoMachinesThatDisagreeEndNoDoubt(t *testing.T) {
	longtest.Only(t)
	w := CalmWorld(t)
	slow, down := w.Outposts[Far][0], w.Outposts[Far][2]
	w.Blackout(Far, true)
	w.Sim.After(time.Second, func() { slow.clockOffset = -longCut })
	w.cutFarsPower()
	w.Require(w.payLocally(Far).Extras.InDoubt(), "a date is in no doubt")
	down.Kill()
	w.pass(10 * time.Minute)
	w.Require(w.payLocally(Far).Extras.InDoubt() && w.Leader(Far).Alarmed(status.AlarmClock), "the doubt has ended, with the alarms %v", w.Leader(Far).Own().Alarms)
	w.Require(errors.Is(w.acceptClock(Far), ledger.ErrControl), "one of two times was accepted")

	slow.clockOffset = 0
	w.pass(time.Minute)
	w.Must(w.acceptClock(Far))
	w.Require(!w.payLocally(Far).Extras.InDoubt(), "a date is still in doubt")
	w.requireDatedNow()
}
