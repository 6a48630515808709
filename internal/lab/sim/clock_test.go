package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/status"
)

// speedUpLeaderClock makes the outpost's clock leap on its leader alone, and waits until the others
// hold a watermark from the future.
func (w *World) speedUpLeaderClock() (leader *Machine) {
	leader, second, third := w.Roles(Far)
	// Only the leader hears the second replica's fast clock, so only it sees a majority ahead.
	third.Kill()
	leader.clockOffset, second.clockOffset = 40*time.Minute, 40*time.Minute
	w.Await(5*time.Second, "the fast watermark to arrive", func() bool {
		return w.Leader(Near).Own().Watermarks[Far] > entry.Stamp(w.missionTime().Add(30*time.Minute))
	})
	second.clockOffset, third.clockOffset = -40*time.Minute, -40*time.Minute
	third.Start()
	return leader
}

func TestFastLeaderDiesAndSlowOneTakesOver(t *testing.T) {
	w := CalmWorld(t)
	w.Watch()
	leader := w.speedUpLeaderClock()
	defer w.finishLoad(w.Load(5))
	for _, m := range w.Outposts[Far] {
		m.CutPower() // so that no clock survives but the one in the log
	}
	for _, m := range w.Outposts[Far] {
		m.clockOffset = -40 * time.Minute
		m.Start()
	}
	w.Settle(Far)
	leader.Kill()
	w.Settle(Far)
}

func TestLeaderAThenBThenAAgain(t *testing.T) {
	w := CalmWorld(t)
	w.Watch()
	defer w.finishLoad(w.Load(5))
	a, _, _ := w.Roles(Far)
	a.Pause(true)
	w.Await(5*time.Second, "another leader", func() bool { return w.Leader(Far) != nil })
	for _, m := range w.Outposts[Far] {
		if m != a {
			m.clockOffset = 30 * time.Minute
		}
	}
	w.Sim.Run(time.Second)
	w.Settle(Far)
	a.Pause(false)
	w.Await(20*time.Second, "the first leader to be elected again", func() bool {
		if leader := w.Leader(Far); leader != nil && leader != a {
			leader.Kill()
			w.Sim.Run(200 * ms)
			leader.Start()
			w.Sim.Run(500 * ms)
		}
		return w.Leader(Far) == a
	})
	w.Settle(Far)
}

// timeToFinality is how long it takes for a payment made now to be final at home.
func (w *World) timeToFinality(home entry.Outpost) time.Duration {
	start := w.Sim.Now()
	// A client that first tried a follower would add its own pause, which is seconds of mission time.
	c := w.newCall(&ledger.Batch{Requests: []ledger.Request{w.Payment(w.RichAccount(home), w.RichAccount((home+1)%3), 1)}})
	w.send(w.Leader(home), c, func() {})
	w.Wait(c)
	w.Await(time.Minute, "finality", func() bool { return w.Leader(home).Own().FinalPosition == w.total() })
	return w.Net.Mission(w.Sim.Now() - start)
}

func TestClockCases(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	const slack = 10 * time.Second
	for name, c := range map[string]struct {
		hurt  func(w *World, leader *Machine)
		wait  time.Duration
		alarm bool
	}{
		"the leader is an hour ahead":   {func(_ *World, m *Machine) { m.clockOffset = time.Hour }, lightTime, false},
		"the leader is a decade behind": {func(_ *World, m *Machine) { m.clockOffset = -decade }, lightTime, false},
		"the outpost is frozen": {func(w *World, m *Machine) {
			m.everywhere(func(m *Machine) { m.frozenAt = w.missionTime() })()
			w.Sim.Run(20 * time.Second)
		}, 2 * lightTime, false},
		"the outpost leaps a decade and restarts": {func(w *World, m *Machine) {
			m.everywhere(func(m *Machine) { m.clockOffset = decade; m.Kill() })()
			w.Sim.Run(time.Second)
			w.Revive(Far)
		}, lightTime, true},
	} {
		t.Run(name, func(t *testing.T) {
			w := CalmWorld(t)
			w.Watch()
			w.Sim.Run(time.Second)
			leader, _, _ := w.Roles(Far)
			c.hurt(w, leader)
			w.Sim.Run(3 * time.Second)
			wait := w.timeToFinality(Near)
			w.Require(wait < c.wait+slack, "another outpost waited %v", wait)
			w.Require(w.Leader(Far).Alarmed(status.AlarmClock) == c.alarm, "the alarm is not %t", c.alarm)
			for _, m := range w.Machines() {
				ahead := m.Replica.Now().Sub(w.missionTime())
				w.Require(ahead < time.Second, "the clock of %v is %v ahead", m, ahead)
			}
			w.Finish()
		})
	}
}

func TestOperatorAcceptsALeap(t *testing.T) {
	w := CalmWorld(t)
	w.Watch()
	leader, _, _ := w.Roles(Far)
	leader.everywhere(func(m *Machine) { m.clockOffset = 48 * time.Hour })()
	w.Await(2*time.Second, "the alarm", func() bool { return leader.Alarmed(status.AlarmClock) })
	leader.Replica.AcceptClockAsync(ledger.Control{}, func(_ entry.Time, err error) { w.Must(err) })
	w.Await(2*time.Second, "the alarm to end", func() bool { return !leader.Alarmed(status.AlarmClock) })
	w.Await(5*time.Second, "the others to follow", func() bool { return w.Leader(Near).Replica.Now().Sub(w.missionTime()) > 47*time.Hour })
	w.payEverywhere()
	w.Finish()
}

func TestALeapThatWasNotCommittedMovesNoClock(t *testing.T) {
	w := CalmWorld(t)
	w.Watch()
	leader, _, _ := w.Roles(Far)
	leader.everywhere(func(m *Machine) { m.clockOffset = 48 * time.Hour })()
	w.Await(2*time.Second, "the alarm", func() bool { return leader.Alarmed(status.AlarmClock) })
	leader.Isolate(true)
	var failure error
	leader.Replica.AcceptClockAsync(ledger.Control{}, func(_ entry.Time, err error) { failure = err })
	w.Await(10*time.Second, "the call to fail", func() bool { return failure != nil })
	leader.everywhere(func(m *Machine) { m.clockOffset = 0 })()
	w.Sim.Run(3 * time.Second)
	leader.Isolate(false)
	w.payEverywhere()
	for _, m := range w.Machines() {
		ahead := m.Replica.Now().Sub(w.missionTime())
		w.Require(ahead < time.Second, "the clock of %v is %v ahead", m, ahead)
	}
	w.Finish()
}

// requireClockAlarm requires a clock alarm at the outpost that says the given thing.
func (w *World) requireClockAlarm(home entry.Outpost, says string) {
	w.t.Helper()
	alarms := w.Leader(home).Own().Alarms
	w.Require(slices.ContainsFunc(alarms, func(a status.Alarm) bool {
		return a.Kind == status.AlarmClock && strings.Contains(a.Detail, says)
	}), "the alarms of outpost %d are %v", home, alarms)
}

func TestClocksThatWereWronglyAcceptedComeBack(t *testing.T) {
	longtest.Only(t)
	w := CalmWorld(t)
	w.Watch()
	_, second, last := w.Roles(Far)
	second.clockOffset, last.clockOffset = 64*time.Minute, 64*time.Minute
	w.Sim.Run(2 * time.Second)
	w.Leader(Far).Replica.AcceptClockAsync(ledger.Control{}, func(_ entry.Time, err error) { w.Must(err) })
	w.Sim.Run(2 * time.Second)
	second.clockOffset, last.clockOffset = 0, 0
	w.Sim.Run(2 * time.Second)
	for home := range entry.Outpost(len(w.Outposts)) {
		w.requireClockAlarm(home, "has followed wall clocks that were ahead")
		w.requireClockAlarm(home, "will be level with them in 21 hours")
	}
	w.Await(w.Net.Wall(20*4*time.Minute), "every alarm to end", func() bool {
		w.Sim.Run(time.Second)
		return !slices.ContainsFunc(w.Machines(), func(m *Machine) bool { return m.Alarmed(status.AlarmClock) })
	})
	w.payEverywhere()
	w.Finish()
}

func TestADarkOutpostWithClocksAYearBehindKeepsGoodTime(t *testing.T) {
	longtest.Slow(t)
	w := CalmWorld(t)
	w.Watch()
	leader, _, _ := w.Roles(Far)
	for _, l := range w.links {
		l.Weather.Dark = true
	}
	leader.everywhere(func(m *Machine) { m.clockOffset = -decade / 10 })()
	w.Sim.Run(10 * time.Second)
	off := leader.Replica.Now().Sub(w.missionTime())
	w.Require(off.Abs() < time.Second, "its clock is off by %v", off)
	w.requireClockAlarm(Far, "keeps its own time")
	w.Finish()
}

func TestADarkOutpostWithClocksADayBehindKeepsGoodTime(t *testing.T) {
	longtest.Slow(t)
	w := CalmWorld(t)
	leader, _, _ := w.Roles(Far)
	w.Blackout(Far, true)
	leader.everywhere(func(m *Machine) { m.clockOffset = -24 * time.Hour })()
	w.pass(10 * time.Minute)
	early := w.missionTime().Sub(w.payLocally(Far).AcceptedAt)
	w.Require(early < 5*time.Second, "after 10 minutes in the dark, a payment is dated %v early", early)
}

func TestSmallStepsOfOneOutpostsClocksPullTheOthersLessThanAnHour(t *testing.T) {
	longtest.Slow(t)
	w := CalmWorld(t)
	_, second, last := w.Roles(Far)
	for _, offset := range []time.Duration{32 * time.Minute, 64 * time.Minute, 96 * time.Minute, 0} {
		second.clockOffset, last.clockOffset = offset, offset
		w.Sim.Run(2 * time.Second)
		w.Require(w.Leader(Far).Alarmed(status.AlarmClock) == (offset > time.Hour), "%v ahead, the alarms are %v", offset, w.Leader(Far).Own().Alarms)
	}
	ahead := w.payLocally(Near).AcceptedAt.Sub(w.missionTime())
	w.Require(ahead < time.Hour, "an outpost whose wall clocks were always right dates a payment %v ahead", ahead)
	w.Sim.Run(w.Net.Wall(40 * time.Minute))
	later := w.payLocally(Near).AcceptedAt.Sub(w.missionTime())
	w.Require(later < ahead-time.Minute, "its dates were %v ahead, and 40 minutes later %v", ahead, later)
}

// Tokens expire by Wall. A leader that took them all for expired would stop its outpost's payments.
func TestOneWrongClockDoesNotMoveTheTimeOfTokens(t *testing.T) {
	longtest.Slow(t)
	w := CalmWorld(t)
	leader, second, last := w.Roles(Far)
	check := func(when string, off time.Duration, machines ...*Machine) {
		for _, wait := range []time.Duration{0, 3 * time.Second} {
			w.Sim.Run(wait)
			for _, m := range machines {
				got := m.Replica.Wall().Sub(w.missionTime())
				w.Require((got-off).Abs() < time.Second, "%s, %v is off by %v after %v", when, m, got, wait)
			}
		}
	}
	for _, offset := range []time.Duration{-decade, time.Minute, decade} {
		leader.clockOffset = offset
		check("with one wrong clock", 0, leader, second, last)
	}
	leader.Isolate(true)
	check("with that one cut off", 0, leader, second, last)

	// After a long power cut it is the outpost's clock that is wrong.
	w.Heal()
	leader.everywhere(func(m *Machine) { m.clockOffset = 48 * time.Hour })()
	w.Sim.Run(time.Second)
	check("when all agree", 48*time.Hour, leader, second, last)
}
