package link

import (
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/parcel"
)

// Nobody knows that Ceres's link is lit, so it must have been given Earth's details in the blackout. They go beside its sheaf.
// One lap of them all would fit in 83 minutes of their 9% of the link.
func TestKnownIssueARelayCarriesDetailsToAMuteOutpostSlowly(t *testing.T) {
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
	ofCeres, ofEarth1, ofEarth2, ofLuna, start := detailed(ceres), detailed(earth1), detailed(earth2), detailed(luna), w.now()
	took := w.until(3*time.Hour, ofCeres)
	knowntest.ExpectFailure(t, took <= time.Hour, "Ceres's own details took %v, want at most an hour", took)
	w.until(start+4*time.Hour-w.now(), func() bool { return ofEarth1() && ofEarth2() })

	// A small group of Luna's has missed its lap. Once Mars reports, that comes too, and the relays let go of everything.
	w.rate, w.model(mars, ceres).Weather.Dark = 0, false
	w.until(time.Hour, func() bool {
		return ofLuna() && !slices.ContainsFunc(w.outposts, func(o *outpost) bool { return o.carriedFiles() > 0 })
	})
}
