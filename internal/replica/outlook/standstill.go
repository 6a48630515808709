package outlook

import (
	"slices"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/replica/status"
)

const (
	// longestStandstill is how long finality may stand still beyond what the links explain. It leaves room for a detour
	// round a dark link, and for the light time in which a sender doesn't know that its link is back.
	longestStandstill = time.Hour
	// groupEntries is about the most of one stream's backlog that must arrive before any of it can be final.
	groupEntries = 1 << 20
)

// FinalityDue reports whether what finality waits for here should be arriving now, and for how long it may fail to.
// That is longer than usual if a repair's round trip is, and by the time that the link needs for a group of each stream.
func (o *Outlook) FinalityDue() (limit time.Duration, due bool) {
	here, f := &o.statuses[o.home], o.withBlackouts()
	if slices.ContainsFunc(here.Alarms, status.HoldsUpFinality) { // that alarm says why
		return 0, false
	}
	s, since := here.WaitsFor(o.home)
	silence, way := f.Silence(s, o.home, entry.Time(since)), f.Route(s, o.home, o.Now)
	limit = max(longestStandstill, 2*way.Delay) + Airtime(float64((len(o.statuses)-1)*groupEntries), way.Rate)
	return limit, silence.Late > 0 && silence.Until == 0
}
