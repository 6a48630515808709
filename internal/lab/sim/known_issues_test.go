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

// The newcomer keeps its disks, so it should lose no payment.
func TestKnownIssueFoundersThatAllForgetAJoinLoseTheNewcomersPayments(t *testing.T) {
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
	knowntest.ExpectFailure(t, kept >= made, "the history has %d of the newcomer's %d entries", kept, made)
}
