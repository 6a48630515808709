package link

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/parcel"
)

// Nobody knows that Ceres's link is lit, so it must have been given Earth's details in the blackout. They go beside its sheaf.
func TestARelayCarriesDetailsToAMuteOutpost(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	var w *world
	c := twoLinks
	c.returning = []entry.Outpost{ceres}
	c.atStart = func(started *world) { w, started.detailBytes = started, 30 }
	c.during = func(w *world) { w.model(mars, ceres).Weather.Dark = true }
	c.run(t)
	detailed := func(from entry.Outpost) func() bool {
		last := w.lastDetailed(w.outposts[from].streams().Count(from), mars)
		return func() bool { return w.outposts[mars].parcels.of(parcel.Route{Stream: from, To: mars}).Prefix() >= last }
	}
	ofCeres, ofEarth := detailed(ceres), detailed(earth1)
	w.until(4*time.Hour, func() bool { return ofCeres() && ofEarth() }) // they get 9% of the link, and go round
}
