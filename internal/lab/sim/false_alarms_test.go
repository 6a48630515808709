package sim

import (
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/longtest"
)

// watchStatuses shows check what every running replica says, every few milliseconds for some time.
func (w *World) watchStatuses(span time.Duration, check func(*Machine, *api.Status)) {
	for range span / (5 * ms) {
		w.Sim.Run(5 * ms)
		for _, m := range w.Machines() {
			if m.process != nil {
				check(m, m.Replica.Status())
			}
		}
	}
}

func (w *World) requireNobodyDark(m *Machine, s *api.Status) {
	for _, o := range s.Outposts {
		w.Require(o.News != api.NewsDark, "%v says that %s is dark", m, o.Name)
	}
}

func TestAReplicaThatRestartsSaysOfNoOutpostThatItIsDark(t *testing.T) {
	longtest.Slow(t)
	w := vaultWorld(t)
	w.Sim.Run(20 * time.Second)
	for range 3 {
		leader, _, _ := w.Roles(Far)
		leader.Kill()
		for _, then := range []func(){leader.Start, func() {}} {
			w.watchStatuses(2*time.Second, w.requireNobodyDark)
			then()
		}
	}
}

func TestAFollowerThatCatchesUpAfterARestartRaisesNoFalseAlarm(t *testing.T) {
	longtest.Slow(t)
	w := vaultWorld(t)
	leader, _, last := w.Roles(Far)
	last.Kill()
	w.grow(1)
	last.Start()
	for last.Replica.Status().FinalHash == "" { // until its ledger is open
		w.Sim.Run(50 * time.Microsecond)
	}
	last.process.Hold(last.loopName("apply"))
	w.Sim.Run(4 * time.Second)
	w.Require(leader.Replica.Status().Replicas[last.Slot].Why != "", "it has passed the check for old disks")
	w.Require(leader.vaultAlarm() == "", "the alarm says: %s", leader.vaultAlarm())

	// It has sent nothing meanwhile. Word that it is missed, and word of the reason, reach the leader apart.
	w.Sim.Run(4 * time.Second)
	last.process.Release()
	w.watchStatuses(2*time.Second, func(m *Machine, s *api.Status) {
		w.Require(!strings.Contains(s.Replicas[last.Slot].Sick, "isn't heard"), "%v says that it is sick: %s", m, s.Replicas[last.Slot].Sick)
	})
}

func TestAReplicaWithNoDataIsNotCalledDamagedAndCallsNobodyDark(t *testing.T) {
	longtest.Slow(t)
	w := vaultWorld(t)
	w.Sim.Run(20 * time.Second)
	_, _, last := w.Roles(Far)
	last.Kill()
	last.Wipe()
	last.Start()
	w.watchStatuses(2*time.Second, func(m *Machine, s *api.Status) {
		w.Require(!strings.Contains(s.Replica.Why, "damaged"), "%v says: %s", m, s.Replica.Why)
		w.requireNobodyDark(m, s)
	})
}
