package sim

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/replica/status"
)

// elect kills other leaders until m leads.
func (w *World) elect(m *Machine) {
	w.Await(2*time.Minute, "the replica to be elected", func() bool {
		if leader := w.Leader(m.Home); leader != nil && leader != m {
			leader.Kill()
			w.Sim.Run(time.Second)
			leader.Start()
			w.Sim.Run(time.Second)
		}
		return w.Leader(m.Home) == m
	})
}

// requireDatedNow requires that far dates a payment at the true time.
func (w *World) requireDatedNow() {
	w.t.Helper()
	off := w.payLocally(Far).AcceptedAt.Sub(w.missionTime())
	w.Require(off.Abs() < 3*time.Minute, "a payment is dated %v from the true time", off)
}

func TestOneReplicasClockNeverMovesTheOutposts(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for name, mislead := range map[string]func(w *World, m *Machine){
		"its uptime jumps by a year":        func(_ *World, m *Machine) { m.uptimeOffset = decade / 10 },
		"its uptime jumps by half an hour":  func(_ *World, m *Machine) { m.uptimeOffset = 30 * time.Minute },
		"its uptime jumps while it leads":   func(w *World, m *Machine) { w.elect(m); m.uptimeOffset = decade / 10 },
		"it restarts with a year of uptime": func(_ *World, m *Machine) { m.Kill(); m.uptimeOffset = decade / 10; m.Start() },
		"it sleeps through a leap, and reads of it in two steps": func(w *World, m *Machine) {
			m.Pause(true)
			m.everywhere(func(m *Machine) { m.clockOffset = 70 * time.Minute })()
			w.Sim.Run(w.Net.Wall(20 * time.Minute))
			m.Pause(false)
			w.Sim.Run(time.Second)
			m.everywhere(func(m *Machine) { m.clockOffset = 0 })()
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := CalmWorld(t)
			w.Sim.Run(2 * time.Second)
			_, second, _ := w.Roles(Far)
			mislead(w, second)
			w.Sim.Run(time.Second)
			w.elect(second)
			w.requireDatedNow()
			w.Finish()
		})
	}
}

func TestALoneReplicaTrustsNoUptimeThatItsWallClockContradicts(t *testing.T) {
	t.Parallel()
	w := NewWorld(t, loop.NewSim(1), SmallNetwork(2, 1, func() time.Duration { return lightTime }))
	for _, m := range w.Machines() {
		m.Start()
	}
	w.Sim.Run(5 * time.Second)
	m := w.Outposts[Far][0]
	m.Kill()
	m.uptimeOffset = decade / 10
	m.Start()
	w.requireDatedNow()
}

func TestASurvivorsClockOutlastsAPowerCut(t *testing.T) {
	longtest.Only(t)
	w := CalmWorld(t)
	w.Blackout(Far, true)
	survivor, second, last := w.Roles(Far)
	second.CutPower()
	last.CutPower()
	w.Sim.Run(w.Net.Wall(90 * time.Minute))
	second.Start() // it can't vote yet, so no reading is committed
	w.Await(5*time.Second, "the clocks to agree", func() bool {
		w.Sim.Run(time.Second)
		return second.Replica.Now().Sub(survivor.Replica.Now()).Abs() < time.Minute
	})
	last.Start()
	w.elect(second)
	w.requireDatedNow()
}

func TestAReplicaWithAnEmptyDiskRaisesNoClockAlarm(t *testing.T) {
	w := startWithClocks(t, quarter, quarter)
	w.Sim.Run(3 * time.Second)
	_, second, last := w.Roles(Far)
	second.Kill()
	last.Kill()
	second.Wipe()
	second.Start()
	w.Sim.Run(2 * time.Second)
	w.Require(!second.Alarmed(status.AlarmClock), "the alarms are %v", second.Own().Alarms)
}

func TestOneSlowClockOfTwoMovesNothing(t *testing.T) {
	w := CalmWorld(t)
	w.Blackout(Far, true)
	slow, _, last := w.Roles(Far)
	last.Kill()
	slow.clockOffset = -240 * time.Hour
	w.Sim.Run(10 * time.Second)
	tokens, clock := slow.Replica.Wall().Sub(w.missionTime()), slow.Replica.Now().Sub(w.missionTime())
	w.Require(tokens.Abs() < time.Second && clock.Abs() < time.Second, "the time of tokens is off by %v, and the clock by %v", tokens, clock)
	w.Require(!slow.Alarmed(status.AlarmClock), "the alarms are %v", slow.Own().Alarms)
}
