package sim

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/ledger"
)

func TestTheCommonFormatWaitsForEveryOutpostAndOutlastsRestarts(t *testing.T) {
	t.Parallel()
	w := newWorld(t, loop.NewSim(1), smallNetwork(3, 3, func() time.Duration { return lightTime }))
	common := func() ledger.Format {
		w.sim.Run(3 * time.Second)
		leader, _, _ := w.roles(near)
		return w.inspect(leader).Summary().CommonFormat
	}
	w.heal()
	w.blackout(far, true)
	w.require(common() < ledger.NewestFormat, "the common format rose though an outpost was never heard")
	w.blackout(far, false)
	w.require(common() == ledger.NewestFormat, "the common format did not rise")
	w.blackout(far, true)
	for _, m := range w.outposts[near] {
		m.kill()
	}
	w.revive(near)
	w.require(common() == ledger.NewestFormat, "the common format fell in a restart")
}
