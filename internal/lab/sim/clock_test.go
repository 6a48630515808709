package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica"
)

const decade = 10 * 365 * 24 * time.Hour

// speedUpLeaderClock makes the outpost's clock leap on its leader alone, and waits until the others
// hold a watermark from the future.
func (w *world) speedUpLeaderClock() (leader *machine) {
	leader, second, _ := w.roles(far)
	// Only the leader hears the second replica's fast clock, so only it sees a majority ahead.
	third := w.outposts[far][3-leader.slot-second.slot]
	third.kill()
	leader.clockOffset, second.clockOffset = 40*time.Minute, 40*time.Minute
	w.await(5*time.Second, "the fast watermark to arrive", func() bool {
		return w.leader(near).own().Watermarks[far] > entry.Stamp(w.missionTime().Add(30*time.Minute))
	})
	second.clockOffset, third.clockOffset = -40*time.Minute, -40*time.Minute
	third.start()
	return leader
}

func TestFastLeaderDiesAndSlowOneTakesOver(t *testing.T) {
	w := calmWorld(t)
	w.watch()
	leader := w.speedUpLeaderClock()
	defer w.finishLoad(w.load(5))
	for _, m := range w.outposts[far] {
		m.cutPower() // so that no clock survives but the one in the log
	}
	for _, m := range w.outposts[far] {
		m.clockOffset = -40 * time.Minute
		m.start()
	}
	w.settle(far)
	leader.kill()
	w.settle(far)
}

func TestLeaderAThenBThenAAgain(t *testing.T) {
	w := calmWorld(t)
	w.watch()
	defer w.finishLoad(w.load(5))
	a, _, _ := w.roles(far)
	a.pause(true)
	w.await(5*time.Second, "another leader", func() bool { return w.leader(far) != nil })
	for _, m := range w.outposts[far] {
		if m != a {
			m.clockOffset = 30 * time.Minute
		}
	}
	w.sim.Run(time.Second)
	w.settle(far)
	a.pause(false)
	w.await(20*time.Second, "the first leader to be elected again", func() bool {
		if leader := w.leader(far); leader != nil && leader != a {
			leader.kill()
			w.sim.Run(200 * ms)
			leader.start()
			w.sim.Run(500 * ms)
		}
		return w.leader(far) == a
	})
	w.settle(far)
}

// timeToFinality is how long it takes for a payment made now to be final at home.
func (w *world) timeToFinality(home entry.Outpost) time.Duration {
	start := w.sim.Now()
	// A client that first tried a follower would add its own pause, which is seconds of mission time.
	c := w.newCall(&ledger.Batch{Requests: []ledger.Request{w.payment(w.richAccount(home), w.richAccount((home+1)%3), 1)}})
	w.send(w.leader(home), c, func() {})
	w.wait(c)
	w.await(time.Minute, "finality", func() bool { return w.leader(home).own().FinalPosition == w.total() })
	return w.net.Mission(w.sim.Now() - start)
}

func TestClockCases(t *testing.T) {
	t.Parallel()
	const slack = 10 * time.Second
	for name, c := range map[string]struct {
		hurt  func(w *world, leader *machine)
		wait  time.Duration
		alarm bool
	}{
		"the leader is an hour ahead":   {func(_ *world, m *machine) { m.clockOffset = time.Hour }, lightTime, false},
		"the leader is a decade behind": {func(_ *world, m *machine) { m.clockOffset = -decade }, lightTime, false},
		"the outpost is frozen": {func(w *world, m *machine) {
			m.everywhere(func(m *machine) { m.frozenAt = w.missionTime() })()
			w.sim.Run(20 * time.Second)
		}, 2 * lightTime, false},
		"the outpost leaps a decade and restarts": {func(w *world, m *machine) {
			m.everywhere(func(m *machine) { m.clockOffset = decade; m.kill() })()
			w.sim.Run(time.Second)
			w.revive(far)
		}, lightTime, true},
	} {
		t.Run(name, func(t *testing.T) {
			w := calmWorld(t)
			w.watch()
			w.sim.Run(time.Second)
			leader, _, _ := w.roles(far)
			c.hurt(w, leader)
			w.sim.Run(3 * time.Second)
			wait := w.timeToFinality(near)
			w.require(wait < c.wait+slack, "another outpost waited %v", wait)
			w.require(w.leader(far).alarmed(replica.AlarmClock) == c.alarm, "the alarm is not %t", c.alarm)
			for _, m := range w.machines() {
				ahead := m.replica.Now().Sub(w.missionTime())
				w.require(ahead < time.Second, "the clock of %v is %v ahead", m, ahead)
			}
			w.finish()
		})
	}
}

func TestOperatorAcceptsALeap(t *testing.T) {
	w := calmWorld(t)
	w.watch()
	leader, _, _ := w.roles(far)
	leader.everywhere(func(m *machine) { m.clockOffset = 48 * time.Hour })()
	w.await(2*time.Second, "the alarm", func() bool { return leader.alarmed(replica.AlarmClock) })
	leader.replica.AcceptClockAsync(ledger.Control{}, func(_ entry.Time, err error) { w.must(err) })
	w.await(2*time.Second, "the alarm to end", func() bool { return !leader.alarmed(replica.AlarmClock) })
	w.await(5*time.Second, "the others to follow", func() bool { return w.leader(near).replica.Now().Sub(w.missionTime()) > 47*time.Hour })
	w.payEverywhere()
	w.finish()
}

func TestALeapThatWasNotCommittedMovesNoClock(t *testing.T) {
	w := calmWorld(t)
	w.watch()
	leader, _, _ := w.roles(far)
	leader.everywhere(func(m *machine) { m.clockOffset = 48 * time.Hour })()
	w.await(2*time.Second, "the alarm", func() bool { return leader.alarmed(replica.AlarmClock) })
	leader.isolate(true)
	var failure error
	leader.replica.AcceptClockAsync(ledger.Control{}, func(_ entry.Time, err error) { failure = err })
	w.await(10*time.Second, "the call to fail", func() bool { return failure != nil })
	leader.everywhere(func(m *machine) { m.clockOffset = 0 })()
	w.sim.Run(3 * time.Second)
	leader.isolate(false)
	w.payEverywhere()
	for _, m := range w.machines() {
		ahead := m.replica.Now().Sub(w.missionTime())
		w.require(ahead < time.Second, "the clock of %v is %v ahead", m, ahead)
	}
	w.finish()
}

// requireClockAlarm requires a clock alarm at the outpost that says the given thing.
func (w *world) requireClockAlarm(home entry.Outpost, says string) {
	w.t.Helper()
	alarms := w.leader(home).own().Alarms
	w.require(slices.ContainsFunc(alarms, func(a replica.Alarm) bool {
		return a.Kind == replica.AlarmClock && strings.Contains(a.Detail, says)
	}), "the alarms of outpost %d are %v", home, alarms)
}

func TestClocksThatWereWronglyAcceptedComeBack(t *testing.T) {
	w := calmWorld(t)
	w.watch()
	_, second, last := w.roles(far)
	second.clockOffset, last.clockOffset = 64*time.Minute, 64*time.Minute
	w.sim.Run(2 * time.Second)
	w.leader(far).replica.AcceptClockAsync(ledger.Control{}, func(_ entry.Time, err error) { w.must(err) })
	w.sim.Run(2 * time.Second)
	second.clockOffset, last.clockOffset = 0, 0
	w.sim.Run(2 * time.Second)
	for home := range entry.Outpost(len(w.outposts)) {
		w.requireClockAlarm(home, "has followed wall clocks that were ahead")
		w.requireClockAlarm(home, "will be level with them in 21 hours")
	}
	w.await(w.net.Wall(20*4*time.Minute), "every alarm to end", func() bool {
		w.sim.Run(time.Second)
		return !slices.ContainsFunc(w.machines(), func(m *machine) bool { return m.alarmed(replica.AlarmClock) })
	})
	w.payEverywhere()
	w.finish()
}

func TestADarkOutpostWithClocksAYearBehindKeepsGoodTime(t *testing.T) {
	w := calmWorld(t)
	w.watch()
	leader, _, _ := w.roles(far)
	for _, l := range w.links {
		l.Weather.Dark = true
	}
	leader.everywhere(func(m *machine) { m.clockOffset = -decade / 10 })()
	w.sim.Run(10 * time.Second)
	off := leader.replica.Now().Sub(w.missionTime())
	w.require(off.Abs() < time.Second, "its clock is off by %v", off)
	w.requireClockAlarm(far, "keeps its own time")
	w.finish()
}

func TestADarkOutpostWithClocksADayBehindKeepsGoodTime(t *testing.T) {
	w := calmWorld(t)
	leader, _, _ := w.roles(far)
	w.blackout(far, true)
	leader.everywhere(func(m *machine) { m.clockOffset = -24 * time.Hour })()
	w.pass(10 * time.Minute)
	early := w.missionTime().Sub(w.payLocally(far).AcceptedAt)
	w.require(early < 5*time.Second, "after 10 minutes in the dark, a payment is dated %v early", early)
}

func TestSmallStepsOfOneOutpostsClocksPullTheOthersLessThanAnHour(t *testing.T) {
	w := calmWorld(t)
	_, second, last := w.roles(far)
	for _, offset := range []time.Duration{32 * time.Minute, 64 * time.Minute, 96 * time.Minute, 0} {
		second.clockOffset, last.clockOffset = offset, offset
		w.sim.Run(2 * time.Second)
		w.require(w.leader(far).alarmed(replica.AlarmClock) == (offset > time.Hour), "%v ahead, the alarms are %v", offset, w.leader(far).own().Alarms)
	}
	ahead := w.payLocally(near).AcceptedAt.Sub(w.missionTime())
	w.require(ahead < time.Hour, "an outpost whose wall clocks were always right dates a payment %v ahead", ahead)
	w.sim.Run(w.net.Wall(40 * time.Minute))
	later := w.payLocally(near).AcceptedAt.Sub(w.missionTime())
	w.require(later < ahead-time.Minute, "its dates were %v ahead, and 40 minutes later %v", ahead, later)
}

// Tokens expire by Wall. A leader that took them all for expired would stop its outpost's payments.
func TestOneWrongClockDoesNotMoveTheTimeOfTokens(t *testing.T) {
	w := calmWorld(t)
	leader, second, last := w.roles(far)
	check := func(when string, off time.Duration, machines ...*machine) {
		for _, wait := range []time.Duration{0, 3 * time.Second} {
			w.sim.Run(wait)
			for _, m := range machines {
				got := m.replica.Wall().Sub(w.missionTime())
				w.require((got-off).Abs() < time.Second, "%s, %v is off by %v after %v", when, m, got, wait)
			}
		}
	}
	for _, offset := range []time.Duration{-decade, time.Minute, decade} {
		leader.clockOffset = offset
		check("with one wrong clock", 0, leader, second, last)
	}
	leader.isolate(true)
	check("with that one cut off", 0, leader, second, last)

	// After a long power cut it is the outpost's clock that is wrong.
	w.heal()
	leader.everywhere(func(m *machine) { m.clockOffset = 48 * time.Hour })()
	w.sim.Run(time.Second)
	check("when all agree", 48*time.Hour, leader, second, last)
}
