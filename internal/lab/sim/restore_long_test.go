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
	"meridian.example/meridian/internal/replica"
)

var restoreSeeds = flag.Uint64("restore-seeds", 32, "how many random restores to run")

// stir sends unchecked payments everywhere, and flaps single links, for a while.
func (w *world) stir(rounds int) {
	for range rounds {
		for home := range entry.Outpost(len(w.outposts)) {
			if leader := w.leader(home); leader != nil {
				leader.replica.SubmitAsync(w.bulk(home, 1+w.rand.IntN(40)), func(ledger.Receipt, error) {})
			}
		}
		w.links[w.net.Links[w.rand.IntN(len(w.net.Links))].ID()].Weather.Dark = w.rand.IntN(3) == 0
		w.sim.Run(w.upTo(100 * ms))
		w.requireNoFork()
	}
}

// TestRestoreAtRandom loses an outpost in the middle of traffic on bad links, so
// that its peers hold different parts of its stream, and hurts replicas during the recovery.
func TestRestoreAtRandom(t *testing.T) {
	for seed := range *restoreSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			sim := loop.NewSim(seed)
			w := newWorld(t, sim, smallNetwork(2+sim.Rand.IntN(4), 3, func() time.Duration { return time.Duration(1+sim.Rand.IntN(90)) * time.Second }))
			w.heal()
			w.stir(10)
			backup := w.backUp(far)
			w.weather(far, func(weather *emulator.Weather) { weather.Loss = 0.4 * w.rand.Float64() })
			w.stir(30)
			for range 10 {
				w.blackout(far, w.rand.IntN(2) == 0)
				w.stir(1)
			}
			w.destroy(far)
			w.stir(w.rand.IntN(10))
			w.restore(far, backup, ledger.Restore{Rank: 1})
			for range 8 {
				m := w.outposts[w.anyOutpost()][w.rand.IntN(3)]
				[]func(){m.kill, m.cutPower, func() { m.pause(true) }, func() { m.isolate(true) }}[w.rand.IntN(4)]()
				w.stir(w.rand.IntN(60))
				w.revive(m.home)
				w.stir(20)
			}
			var held entry.Number
			for home := range entry.Outpost(len(w.outposts)) {
				held = max(held, w.heldAt(home, far))
			}
			recovering := w.leader(far).alarmed(replica.AlarmRecovering)
			w.heal()
			got := w.recovered(far)
			w.require(!recovering || got.Recovered >= held, "it recovered %d entries, and a peer held %d", got.Recovered, held)
			w.stir(20)
			w.heal()
			w.sim.Run(time.Second)
			for home := range entry.Outpost(len(w.outposts)) {
				w.count[home] = w.heldAt(home, home)
			}
			w.requireOneLedger()
		})
	}
}
