package link

import (
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/base/longtest"
)

// A sender that hears nothing can't know that its sheaf is of no use. Only the members that go by themselves end the catch-up.
func TestKnownIssueAMuteOutpostWithNoRoomForASheafCatchesUpSlowly(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	c := twoLinks
	c.returning = []entry.Outpost{ceres}
	c.during = func(w *world) {
		w.model(mars, ceres).Weather.Dark = true
		w.outposts[mars].spareDisk = func() int64 { return -1 << 30 }
	}
	o := c.run(t)
	knowntest.ExpectFailure(t, o.overFloor() <= 3, "it took %.2f times the floor, want at most 3", o.overFloor())
	atMost(t, "the catch-up", o.took, scale(o.trueFloor, 22))
}
