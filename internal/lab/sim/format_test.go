package sim

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/ledger"
)

func TestTheCommonFormatWaitsForEveryOutpostAndOutlastsRestarts(t *testing.T) {
	t.Parallel()
	w := NewWorld(t, loop.NewSim(1), SmallNetwork(3, 3, func() time.Duration { return lightTime }))
	common := func() ledger.Format {
		w.Sim.Run(3 * time.Second)
		leader, _, _ := w.Roles(Near)
		return w.inspect(leader).Summary().CommonFormat
	}
	w.Heal()
	w.Blackout(Far, true)
	w.Require(common() < ledger.NewestFormat, "the common format rose though an outpost was never heard")
	w.Blackout(Far, false)
	w.Require(common() == ledger.NewestFormat, "the common format did not rise")
	w.Blackout(Far, true)
	for _, m := range w.Outposts[Near] {
		m.Kill()
	}
	w.Revive(Near)
	w.Require(common() == ledger.NewestFormat, "the common format fell in a restart")
}
