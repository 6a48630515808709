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
