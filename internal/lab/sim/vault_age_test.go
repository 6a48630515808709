package sim

import (
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/loop"
)

func TestAVaultsManifestAndLooseExtentsDoNotGrowWithTheHistory(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	w := NewWorld(t, loop.NewSim(1), SmallNetwork(3, 3, func() time.Duration { return lightTime }))
	w.AddVaults()
	w.Heal()
	grow := func(batches int) (manifest int64, loose, all int) {
		for range batches {
			w.Wait(w.Submit(w.Bulk(Far, 100)))
			w.Sim.Run(50 * ms)
		}
		w.AwaitVault(Far)
		for _, name := range w.Vaults[Far].Objects("files") {
			if all++; strings.Count(name, "/") == 2 {
				loose++
			}
		}
		return w.farShipping().Snapshots[0].Listing, loose, all
	}
	_, _, young := grow(100)
	manifest, loose, all := grow(900)
	t.Logf("the manifest has %d bytes; %d of %d extents are loose, and there were %d", manifest, loose, all, young)
	w.Require(all > 3*young && loose < all/4 && manifest < int64(all)*100/3, "the manifest has %d bytes, and %d of %d extents are loose", manifest, loose, all)
}
