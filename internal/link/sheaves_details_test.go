package link

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/parcel"
)

// Nobody knows that Ceres's link is lit, so Earth sends its details only on its own link. Those of Ceres go beside its sheaf.
func TestKnownIssueARelayCarriesNoDetailsToAMuteOutpost(t *testing.T) {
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
	ofEarth := detailed(earth1)
	w.until(time.Hour, detailed(ceres))
	w.run(time.Hour)
	knowntest.ExpectFailure(t, ofEarth(), "earth-1's details have not come an hour after those of Ceres")
	w.model(mars, ceres).Weather.Dark = false
	w.until(time.Hour, ofEarth)
}
