package outlook

import (
	"slices"
	"time"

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
		} else {
			o.HeldBackBy = farthestOfTheSlowest(net, at, o)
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

// farthestOfTheSlowest chooses among the outposts whose watermarks are about the lowest. Those take turns at being the very
// lowest, by when each was sent. The allowance is for that, and for a busy machine where mission time runs fast.
func farthestOfTheSlowest(net *network.Network, at entry.Outpost, o *status.Outpost) entry.Outpost {
	allowance := max(2*handling, net.Mission(500*time.Millisecond))
	chosen, farthest, lowest := o.HeldBackBy, time.Duration(-1), o.Watermarks[o.HeldBackBy]
	for s := range (entry.FirstOutposts(min(len(o.Watermarks), len(net.Outposts))) &^ (o.Roster.Vacant | o.Roster.Gone)).All() {
		ahead := time.Duration(o.Watermarks[s] - lowest)
		if light := net.LightTime(s, at); ahead >= 0 && ahead <= allowance && light > farthest && light != network.Unreachable {
			chosen, farthest = s, light
		}
	}
	return chosen
}
