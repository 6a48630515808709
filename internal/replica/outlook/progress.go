package outlook

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/status"
)

// ExplainProgress says of each outpost what holds its finality back, and which streams it is behind on.
func ExplainProgress(net *network.Network, statuses []status.Outpost) {
	for at := range entry.Outpost(len(statuses)) {
		o := &statuses[at]
		if !o.Heard {
			continue
		}
		// An outpost that can't finalize has stopped all its watermarks, so the lowest one does not show the cause.
		if len(o.Watermarks) == 0 || slices.ContainsFunc(o.Alarms, status.StopsFinality) {
			o.HeldBackBy = at
		}
		o.Behind = make([]bool, len(o.Held))
		for s := range entry.Outpost(len(o.Held)) {
			if home := &statuses[s]; len(home.Held) > 0 && home.Held[s] > o.Held[s] {
				age := o.Clock.Sub(entry.Time(o.Watermarks[s])) + home.Lead
				o.Behind[s] = age > overdueAfter && age-overdueAfter > net.LightTime(s, at)
			}
		}
	}
}
