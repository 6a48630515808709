package sim

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/replica"
)

// elect kills other leaders until m leads.
func (w *world) elect(m *machine) {
	w.await(2*time.Minute, "the replica to be elected", func() bool {
		if leader := w.leader(m.home); leader != nil && leader != m {
			leader.kill()
			w.sim.Run(time.Second)
			leader.start()
			w.sim.Run(time.Second)
		}
		return w.leader(m.home) == m
	})
}

// requireDatedNow requires that far dates a payment at the true time.
func (w *world) requireDatedNow() {
	w.t.Helper()
	off := w.payLocally(far).AcceptedAt.Sub(w.missionTime())
	w.require(off.Abs() < 3*time.Minute, "a payment is dated %v from the true time", off)
}

func TestOneReplicasClockNeverMovesTheOutposts(t *testing.T) {
	t.Parallel()
	for name, mislead := range map[string]func(w *world, m *machine){
		"its uptime jumps by a year":        func(_ *world, m *machine) { m.uptimeOffset = decade / 10 },
		"its uptime jumps by half an hour":  func(_ *world, m *machine) { m.uptimeOffset = 30 * time.Minute },
		"its uptime jumps while it leads":   func(w *world, m *machine) { w.elect(m); m.uptimeOffset = decade / 10 },
		"it restarts with a year of uptime": func(_ *world, m *machine) { m.kill(); m.uptimeOffset = decade / 10; m.start() },
		"it sleeps through a leap, and reads of it in two steps": func(w *world, m *machine) {
			m.pause(true)
			m.everywhere(func(m *machine) { m.clockOffset = 70 * time.Minute })()
			w.sim.Run(w.net.Wall(20 * time.Minute))
			m.pause(false)
			w.sim.Run(time.Second)
			m.everywhere(func(m *machine) { m.clockOffset = 0 })()
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := calmWorld(t)
			w.sim.Run(2 * time.Second)
			_, second, _ := w.roles(far)
			mislead(w, second)
			w.sim.Run(time.Second)
			w.elect(second)
			w.requireDatedNow()
			w.finish()
		})
	}
}

func TestALoneReplicaTrustsNoUptimeThatItsWallClockContradicts(t *testing.T) {
	t.Parallel()
	w := newWorld(t, loop.NewSim(1), smallNetwork(2, 1, func() time.Duration { return lightTime }))
	for _, m := range w.machines() {
		m.start()
	}
	w.sim.Run(5 * time.Second)
	m := w.outposts[far][0]
	m.kill()
	m.uptimeOffset = decade / 10
	m.start()
	w.requireDatedNow()
}

func TestASurvivorsClockOutlastsAPowerCut(t *testing.T) {
	w := calmWorld(t)
	w.blackout(far, true)
	survivor, second, last := w.roles(far)
	second.cutPower()
	last.cutPower()
	w.sim.Run(w.net.Wall(90 * time.Minute))
	second.start() // it can't vote yet, so no reading is committed
	w.await(5*time.Second, "the clocks to agree", func() bool {
		w.sim.Run(time.Second)
		return second.replica.Now().Sub(survivor.replica.Now()).Abs() < time.Minute
	})
	last.start()
	w.elect(second)
	w.requireDatedNow()
}

func TestAReplicaWithAnEmptyDiskRaisesNoClockAlarm(t *testing.T) {
	w := startWithClocks(t, quarter, quarter)
	w.sim.Run(3 * time.Second)
	_, second, last := w.roles(far)
	second.kill()
	last.kill()
	second.wipe()
	second.start()
	w.sim.Run(2 * time.Second)
	w.require(!second.alarmed(replica.AlarmClock), "the alarms are %v", second.own().Alarms)
}

func TestOneSlowClockOfTwoMovesNothing(t *testing.T) {
	w := calmWorld(t)
	w.blackout(far, true)
	slow, _, last := w.roles(far)
	last.kill()
	slow.clockOffset = -240 * time.Hour
	w.sim.Run(10 * time.Second)
	tokens, clock := slow.replica.Wall().Sub(w.missionTime()), slow.replica.Now().Sub(w.missionTime())
	w.require(tokens.Abs() < time.Second && clock.Abs() < time.Second, "the time of tokens is off by %v, and the clock by %v", tokens, clock)
	w.require(!slow.alarmed(replica.AlarmClock), "the alarms are %v", slow.own().Alarms)
}
