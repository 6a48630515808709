//go:build long

package sim

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/lab/emulator"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/status"
)

var restoreSeeds = flag.Uint64("restore-seeds", 32, "how many random restores to run")

// stir sends unchecked payments everywhere, and flaps single links, for a while.
func (w *World) stir(rounds int) {
	for range rounds {
		for home := range entry.Outpost(len(w.Outposts)) {
			if leader := w.Leader(home); leader != nil {
				leader.Replica.SubmitAsync(w.Bulk(home, 1+w.rand.IntN(40)), func(ledger.Receipt, error) {})
			}
		}
		w.links[w.Net.Links[w.rand.IntN(len(w.Net.Links))].ID()].Weather.Dark = w.rand.IntN(3) == 0
		w.Sim.Run(w.upTo(100 * ms))
		w.requireNoFork()
	}
}

// TestRestoreAtRandom loses an outpost in the middle of traffic on bad links, so
// that its peers hold different parts of its stream, and hurts replicas during the recovery.
func TestRestoreAtRandom(t *testing.T) {
	for i := range *restoreSeeds {
		seed := *firstSeed - 1 + i
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			sim := loop.NewSim(seed)
			w := NewWorld(t, sim, SmallNetwork(2+sim.Rand.IntN(4), 3, func() time.Duration { return time.Duration(1+sim.Rand.IntN(90)) * time.Second }))
			w.Heal()
			w.stir(10)
			backup := w.backUp(Far)
			w.weather(Far, func(weather *emulator.Weather) { weather.Loss = 0.4 * w.rand.Float64() })
			w.stir(30)
			for range 10 {
				w.Blackout(Far, w.rand.IntN(2) == 0)
				w.stir(1)
			}
			w.destroy(Far)
			w.stir(w.rand.IntN(10))
			w.restore(Far, backup, ledger.Restore{Rank: 1})
			for range 8 {
				m := w.Outposts[w.anyOutpost()][w.rand.IntN(3)]
				[]func(){m.Kill, m.CutPower, func() { m.Pause(true) }, func() { m.Isolate(true) }}[w.rand.IntN(4)]()
				w.stir(w.rand.IntN(60))
				w.Revive(m.Home)
				w.stir(20)
			}
			var held entry.Number
			for home := range entry.Outpost(len(w.Outposts)) {
				held = max(held, w.heldAt(home, Far))
			}
			recovering := w.Leader(Far).Alarmed(status.AlarmRecovering)
			w.Heal()
			got := w.recovered(Far)
			w.Require(!recovering || got.Recovered >= held, "it recovered %d entries, and a peer held %d", got.Recovered, held)
			w.stir(20)
			w.Heal()
			w.Sim.Run(time.Second)
			for home := range entry.Outpost(len(w.Outposts)) {
				w.count[home] = w.heldAt(home, home)
			}
			w.requireOneLedger()
		})
	}
}
