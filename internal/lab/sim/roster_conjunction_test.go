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
	for name, plans := range map[string]bool{"it plans the same blackout, and joins": true, "it joins afterwards": false} {
		t.Run(name, func(t *testing.T) {
			n := WithNewcomers(SmallNetwork(3, 1, func() time.Duration { return lightTime }), 1, func(entry.Outpost) network.Link {
				return network.Link{To: Far, Delay: time.Second, Rate: 2_000_000}
			})
			w := NewWorld(t, loop.NewSim(1), n)
			w.stopped = 1 << newcomer
			w.Heal()
			w.Settle(Far)
			plan := ledger.NewPlan(w.missionTime().Add(30*time.Minute), time.Hour, ledger.DefaultNotice, 0)
			w.Must(w.command(Far, ledger.Control{Plan: &plan}))
			w.Restart(newcomer)
			w.Add(newcomer)
			if w.pass(10 * time.Minute); plans {
				w.Must(w.command(newcomer, ledger.Control{Plan: &plan}))
			}
			w.passUntil(plan.Start)
			w.Blackout(Far, true)
			w.passUntil(plan.End.Add(-time.Minute))
			s := w.summaryAt(Near)
			w.Require(s.Frontier > entry.Stamp(plan.Start.Add(30*time.Minute)), "finality has stopped for outpost %d", s.HeldBackBy)
			w.Require(s.Roster.Vacant.Has(newcomer) != plans, "the outposts with no join are %b", s.Roster.Vacant)
			w.Blackout(Far, false)
			w.Await(10*time.Minute, "the newcomer to serve", func() bool { return w.furnished != 0 })
		})
	}
}
