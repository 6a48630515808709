package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/ledger"
)

// cutAllPower has every machine off for a while, and then starts the outposts some minutes apart.
func (w *World) cutAllPower(off time.Duration) {
	for _, m := range w.Machines() {
		m.CutPower()
		w.Sim.Run(w.upTo(30 * ms))
	}
	w.Sim.Run(w.Net.Wall(off))
	for _, home := range w.rand.Perm(len(w.Outposts)) {
		w.Revive(entry.Outpost(home))
		for _, m := range w.Outposts[home] {
			m.diskDelay = pick(w.Sim, 0, 5*ms, 20*ms)
		}
		w.pass(5 * time.Minute)
	}
}

func (w *World) requireDoubtEverywhere(want bool) {
	w.t.Helper()
	for home := range entry.Outpost(len(w.Outposts)) {
		e := w.payLocally(home)
		w.Require(e.Extras.InDoubt() == want, "outpost %d dates a payment %v early, with the extra fields %q", home, w.missionTime().Sub(e.AcceptedAt), e.Extras)
	}
}

// As it starts, an outpost may still send its last reading from before the cut, which was in no doubt.
func TestNoOutpostVouchesForAnotherAfterAPowerCutOfAll(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := CalmWorldOf(t, seed)
			w.cutAllPower(longCut)
			w.requireDoubtEverywhere(true)
			w.Must(w.acceptClock(entry.Outpost(seed % 3)))
			w.pass(5 * time.Minute)
			w.requireDoubtEverywhere(false)
			w.requireDatedNow()
			w.Finish()
		})
	}
}

// A wrong time was once accepted, and the whole network restarts before its clocks have come back. No machine bears them out.
func TestAnOperatorEndsTheDoubtOfAClockThatIsAhead(t *testing.T) {
	longtest.Slow(t)
	w := CalmWorld(t)
	w.Leader(Far).everywhere(func(m *Machine) { m.clockOffset = longCut })()
	w.pass(time.Minute)
	w.Must(w.acceptClock(Far))
	w.Leader(Far).everywhere(func(m *Machine) { m.clockOffset = 0 })()
	w.pass(5 * time.Minute)
	w.cutAllPower(time.Minute)
	w.requireDoubtEverywhere(true)
	w.Require(w.Leader(Far).alarmSays("clock accept"), "the alarms are %v", w.Leader(Far).Own().Alarms)

	w.Must(w.acceptClock(Far))
	w.pass(5 * time.Minute)
	for home := range entry.Outpost(len(w.Outposts)) {
		w.Leader(home).Kill()
	}
	w.requireDoubtEverywhere(false)
	w.Require(errors.Is(w.acceptClock(Far), ledger.ErrControl), "a clock that is ahead, and in no doubt, was accepted")
	w.Heal()
	w.Finish()
}
