//go:build long

package sim

import (
	"strings"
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
	w := NewWorld(t, loop.NewSim(1), net)
	w.Heal()
	w.pass(30 * time.Minute) // every outpost hears which format the others read
	w.Blackout(network.Mars, true)
	w.stall(network.Mars)
	w.Wait(w.Submit(w.Bulk(network.Earth1, 200)))
	w.Wait(w.Submit(w.Bulk(network.Ceres, 200)))
	w.pass(50 * time.Minute)
	w.Blackout(network.Mars, false)
	w.Wait(w.Pay(w.RichAccount(network.Ceres), w.RichAccount(network.Luna), 1))
	earner := entry.NewAccount(network.Mars, 1)
	w.Wait(w.Pay(w.RichAccount(network.Earth1), earner, wage))
	paid := w.missionTime()
	w.Await(net.Wall(2*time.Hour), "the wage to clear", func() bool { return w.balanceOf(earner).Ahead.Unspent == wage })
	took, limit := w.missionTime().Sub(paid), net.LightTime(network.Earth1, network.Mars)+3*time.Minute
	knowntest.ExpectFailure(t, took <= limit, "the wage cleared after %v, want at most %v", took, limit)
}

// On real processes a step that makes a blackout's entries final has taken 0.6 wall seconds, and an advice needs several at each end.
// The same credits clear in time while steps are quick.
func TestKnownIssueLongStepsInACatchUpDelayANewCredit(t *testing.T) {
	const longStep, limit = 600 * ms, 3 * time.Minute
	w := CalmWorld(t)
	w.Watch()
	earner := w.behind()
	w.spendAhead(earner)
	longestWait := func() (longest time.Duration) {
		for i := range time.Duration(12) {
			w.pass(i * 7 * time.Second) // so that they meet every part of a round
			want := w.balanceOf(earner).Available + wage
			w.Wait(w.Pay(w.RichAccount(Near), earner, wage))
			paid := w.missionTime()
			w.Await(w.Net.Wall(time.Hour), "the wage to clear", func() bool { return w.balanceOf(earner).Available == want })
			longest = max(longest, w.missionTime().Sub(paid)-w.Net.LightTime(Near, Far))
		}
		return longest
	}
	quick, usual := longestWait(), w.Sim.Delay
	w.Require(quick <= limit, "with quick steps a wage cleared %v beyond light time", quick)
	w.Sim.Delay = func(name string) time.Duration {
		if strings.HasPrefix(name, "final ") {
			return longStep
		}
		return usual(name)
	}
	slow := longestWait()
	knowntest.ExpectFailure(t, slow <= limit, "a wage cleared %v beyond light time, and %v with quick steps, want at most %v", slow, quick, limit)
}

// The newcomer keeps its disks, but journal/bugs/K1.md shows that the founders can't know of it.
func TestLimitFoundersThatAllForgetAJoinLoseTheNewcomersPayments(t *testing.T) {
	w := joinAThird(t)
	w.trade()
	made := w.summaryAt(Third).View.Count(Third)
	w.Require(made > 0, "the newcomer has made no entry")
	w.forgetTheJoin()
	w.seatTheThird()
	w.Restart(Third)
	w.Heal()
	w.Sim.Run(time.Minute)
	kept := w.summaryAt(Near).View.Count(Third)
	knowntest.Limit(t, kept == 0, "the history has %d of the newcomer's %d entries", kept, made)
}
