package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/replica/status"
)

// hastyWorld has a clock so fast that hours are cheap.
func hastyWorld(t *testing.T, replicas int, rate int64) *World {
	net := SmallNetwork(3, replicas, func() time.Duration { return 2 * farAway })
	net.Speed = 1200
	for i := range net.Links {
		net.Links[i].Rate = rate
	}
	return settledWorld(t, net)
}

// stalledAlarm is the alarm of an outpost in a replica's status, or nil.
func (m *Machine) stalledAlarm(of entry.Outpost) *api.OutpostStatus_Alarm {
	alarms := m.Replica.Status().Outposts[of].Alarms
	if i := slices.IndexFunc(alarms, func(a *api.OutpostStatus_Alarm) bool { return a.Kind == string(status.AlarmStalled) }); i >= 0 {
		return alarms[i]
	}
	return nil
}

// passUnalarmed lets time pass, in which no replica may call finality stalled.
func (w *World) passUnalarmed(mission time.Duration) {
	w.t.Helper()
	for range mission / time.Minute {
		w.pass(time.Minute)
		for _, m := range w.Machines() {
			w.Require(!m.Alarmed(status.AlarmStalled), "%v has the alarm", m)
		}
	}
}

// News and live entries get through, so nothing else shows that anything is wrong.
func TestEveryReplicaRaisesTheAlarmWhileABacklogNeverArrives(t *testing.T) {
	longtest.Only(t)
	w := hastyWorld(t, 3, fastLink)
	w.behind()
	w.passUnalarmed(55 * time.Minute)
	w.pass(20 * time.Minute)
	requireAlarm := func() {
		for _, m := range w.Outposts[Far] {
			w.Require(strings.Contains(m.stalledAlarm(Far).GetDetail(), "it waits for "), "%v has the alarms %v", m, m.Own().Alarms)
			w.Require(strings.Contains(m.stalledAlarm(Far).GetDetail(), "credit set "+w.Net.Name(Far)+" on-arrival"), "%v doesn't name the way out: %v", m, m.Own().Alarms)
		}
	}
	requireAlarm()
	w.Require(w.Leader(Near).stalledAlarm(Far) != nil && w.Leader(Near).stalledAlarm(Near) == nil, "near doesn't show it as far's alone")
	for _, m := range w.Outposts[Far] {
		m.Kill()
		m.Start()
		w.Await(5*time.Second, "a leader", func() bool { return m.votes() && w.Leader(Far) != nil })
		w.Sim.Run(500 * ms)
		requireAlarm()
	}
	clear(w.stalled)
	w.pass(30 * time.Minute)
	w.passUnalarmed(time.Minute)
	w.Finish()
}
