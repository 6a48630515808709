package sim

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
)

func TestANewcomerBehindARelayStopsNoFinalityInItsPlannedConjunction(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	const far = 4 * time.Minute
	for name, c := range map[string]struct {
		light, notice time.Duration // it plans nothing if it has no notice
		joins         bool
	}{
		"it plans the same blackout, and joins":  {time.Second, ledger.DefaultNotice, true},
		"it joins afterwards":                    {time.Second, 0, false},
		"its promise would reach the relay late": {far, far / 2, false},
	} {
		t.Run(name, func(t *testing.T) {
			n := WithNewcomers(SmallNetwork(3, 1, func() time.Duration { return lightTime }), 1, func(entry.Outpost) network.Link {
				return network.Link{To: Far, Delay: c.light, Rate: 2_000_000}
			})
			w := NewWorld(t, loop.NewSim(1), n)
			w.stopped = 1 << newcomer
			w.Heal()
			w.Settle(Far)
			plan := ledger.NewPlan(w.missionTime().Add(30*time.Minute), time.Hour, ledger.DefaultNotice, 0)
			w.Must(w.command(Far, ledger.Control{Plan: &plan}))
			w.Restart(newcomer)
			w.Add(newcomer)
			if w.pass(10 * time.Minute); c.notice != 0 {
				w.Must(w.command(newcomer, ledger.Control{Plan: new(ledger.NewPlan(plan.Start, time.Hour, c.notice, 0))}))
			}
			w.passUntil(plan.Start)
			w.Blackout(Far, true)
			w.passUntil(plan.End.Add(-time.Minute))
			s := w.summaryAt(Near)
			w.Require(s.Frontier > entry.Stamp(plan.Start.Add(30*time.Minute)), "finality has stopped for outpost %d", s.HeldBackBy)
			w.Require(s.Roster.Vacant.Has(newcomer) != c.joins, "the outposts with no join are %b", s.Roster.Vacant)
			w.Blackout(Far, false)
			w.Await(10*time.Minute+4*(c.light-time.Second), "the newcomer to serve", func() bool { return w.furnished != 0 })
		})
	}
}

// Far's plan keeps the relay from joining, so the ballot leaves the relay out. See journal/bugs/seed-1038.md.
func TestARestoreEndsBehindARelayThatHasNotJoined(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	const relay, restored = newcomer, newcomer + 1
	n := WithNewcomers(SmallNetwork(3, 1, func() time.Duration { return lightTime }), 2, func(o entry.Outpost) network.Link {
		return network.Link{To: map[entry.Outpost]entry.Outpost{relay: Far, restored: relay}[o], Delay: 2 * time.Second, Rate: 2_000_000}
	})
	w := NewWorld(t, loop.NewSim(1), n)
	w.stopped = 1<<relay | 1<<restored
	w.Heal()
	w.Settle(Far)
	w.plan(Far, 24*time.Hour)
	for _, o := range []entry.Outpost{relay, restored} {
		w.Restart(o)
		w.Add(o)
	}
	w.pass(10 * time.Minute)
	w.destroy(restored)
	w.beginRestore(restored, nil, ledger.Restore{})
	w.Await(30*time.Second, "the closing", func() bool { return len(w.summaryAt(Near).Closings) > 0 })
	w.Require(w.summaryAt(Near).Closings[0].Absent.Has(relay), "the relay took part in the closing")
	w.requireFinality(Near)
}
