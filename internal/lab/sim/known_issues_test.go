//go:build long

package sim

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
)

// A new credit should clear within three minutes of its light time, whatever backlog is ahead of it.
func TestKnownIssueANewCreditWaitsTwoLightTimesBehindABacklog(t *testing.T) {
	t.Parallel()
	net := network.Scaled(5, 1)
	net.Speed = 600
	w := newWorld(t, loop.NewSim(1), net)
	w.heal()
	w.pass(30 * time.Minute) // every outpost hears which format the others read
	w.blackout(network.Mars, true)
	w.stall(network.Mars)
	w.wait(w.submit(w.bulk(network.Earth1, 200)))
	w.wait(w.submit(w.bulk(network.Ceres, 200)))
	w.pass(50 * time.Minute)
	w.blackout(network.Mars, false)
	w.wait(w.pay(w.richAccount(network.Ceres), w.richAccount(network.Luna), 1))
	earner := entry.NewAccount(network.Mars, 1)
	w.wait(w.pay(w.richAccount(network.Earth1), earner, wage))
	paid := w.missionTime()
	w.await(net.Wall(2*time.Hour), "the wage to clear", func() bool { return w.balanceOf(earner).Ahead.Unspent == wage })
	took, limit := w.missionTime().Sub(paid), net.LightTime(network.Earth1, network.Mars)+3*time.Minute
	knowntest.ExpectFailure(t, took <= limit, "the wage cleared after %v, want at most %v", took, limit)
}

func TestKnownIssueALateFirstStartInTheDarkDatesPaymentsAtTheGenesis(t *testing.T) {
	w := startWithClocks(t, quarter, quarter, quarter)
	w.blackout(far, true)
	w.sim.Run(2 * time.Second)
	early := w.missionTime().Add(quarter).Sub(w.payLocally(far).AcceptedAt)
	knowntest.ExpectFailure(t, early < time.Minute, "with every wall clock right, a payment is dated %v early", early)
}

// With its machines a year behind, it keeps good time: TestADarkOutpostWithClocksAYearBehindKeepsGoodTime.
func TestKnownIssueADarkOutpostWithClocksADayBehindDatesPaymentsEarly(t *testing.T) {
	w := calmWorld(t)
	leader, _, _ := w.roles(far)
	w.blackout(far, true)
	leader.everywhere(func(m *machine) { m.clockOffset = -24 * time.Hour })()
	w.pass(10 * time.Minute)
	early := w.missionTime().Sub(w.payLocally(far).AcceptedAt)
	knowntest.ExpectFailure(t, early < 5*time.Second, "after 10 minutes in the dark, a payment is dated %v early", early)
}

func TestKnownIssueSmallStepsOfOneOutpostsClocksPullTheOthersAhead(t *testing.T) {
	w := calmWorld(t)
	_, second, last := w.roles(far)
	for _, offset := range []time.Duration{32 * time.Minute, 64 * time.Minute, 96 * time.Minute, 0} {
		second.clockOffset, last.clockOffset = offset, offset
		w.sim.Run(2 * time.Second)
	}
	ahead := w.payLocally(near).AcceptedAt.Sub(w.missionTime())
	knowntest.ExpectFailure(t, ahead < time.Hour, "an outpost whose wall clocks were always right dates a payment %v ahead", ahead)
}
