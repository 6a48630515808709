package roster

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
)

// Overlooked is a newcomer whose join this outpost held in format 5, but never read. Finality went on without it.
//
// The newcomer must not serve before it stamps above all that. So the outpost goes on reporting that it lacks
// the join, until the newcomer's watermark has passed Through. That holds a newcomer of any release back.
type Overlooked struct {
	Of      entry.Outpost
	Through entry.Stamp
}

// Mend takes in an event that may have been missed, and reports whether it was. through is the frontier that the outpost at home had without it.
func (r *Roster) Mend(e Event, home entry.Outpost, through entry.Stamp) (missed bool) {
	if slices.Contains(r.Events, e) {
		return false
	}
	if e.Act == entry.Join && e.Of != home && r.First(entry.Join, e.Of) == nil && through > e.FirstWatermark() {
		r.Overlooked = append(slices.Clip(r.Overlooked), Overlooked{e.Of, through})
	}
	r.Note(e)
	return true
}

// Count ends the wait for a newcomer that was overlooked.
func (r *Roster) Count(newcomer entry.Outpost) {
	if r.Overlooked = slices.DeleteFunc(slices.Clone(r.Overlooked), func(o Overlooked) bool { return o.Of == newcomer }); len(r.Overlooked) == 0 {
		r.Overlooked = nil
	}
}

// Unreported has the outposts whose joins this one doesn't report as held.
func (r *Roster) Unreported() entry.Outposts {
	unreported := r.Vacant
	for _, o := range r.Overlooked {
		unreported |= 1 << o.Of
	}
	return unreported & entry.FirstOutposts(len(r.Members))
}
