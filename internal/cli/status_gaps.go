package cli

import (
	"fmt"
	"slices"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/words"
)

// plannedLinkState is what the contact plan says of a link now.
type plannedLinkState struct {
	From string `json:"from"`
	To   string `json:"to"`
	// GapUntil is when the next contact starts. It is left out during a contact.
	GapUntil time.Time `json:"gap_until,omitzero"`
	// Missed is the booked time since the link was last heard, if its receiver was reached.
	Missed float64 `json:"missed_s"`
}

// takePlannedLinks adds the planned links at an outpost, from the answers of its replicas.
func (r *statusReport) takePlannedLinks(best *api.Status, answers []*api.Status) {
	here := best.Location.Outpost
	for _, l := range best.PlannedLinks {
		if l.From != here && l.To != here {
			continue
		}
		missed := l.Missed.AsDuration()
		for _, a := range answers { // a link has been heard if any replica has heard it
			if i := slices.IndexFunc(a.PlannedLinks, func(other *api.PlannedLinkStatus) bool { return other.From == l.From && other.To == l.To }); i >= 0 {
				missed = min(missed, a.PlannedLinks[i].Missed.AsDuration())
			}
		}
		if known := r.plannedLink(l.From, l.To); known != nil {
			known.Missed = max(known.Missed, missed.Seconds())
		} else {
			r.PlannedLinks = append(r.PlannedLinks, plannedLinkState{l.From, l.To, timeIfSet(l.GapUntil), missed.Seconds()})
		}
	}
}

// plannedLink is nil if the plan says nothing of the link.
func (r *statusReport) plannedLink(from, to string) *plannedLinkState {
	if i := slices.IndexFunc(r.PlannedLinks, func(l plannedLinkState) bool { return l.From == from && l.To == to }); i >= 0 {
		return &r.PlannedLinks[i]
	}
	return nil
}

// gapNotes names the promises that are out.
func (r *statusReport) gapNotes() (notes []string) {
	for _, o := range r.Outposts {
		if !o.PromisedUntil.IsZero() {
			notes = append(notes, fmt.Sprintf("%s has promised to stamp nothing before %s, so its new payments are not final until then.", o.Name, words.Time(o.PromisedUntil)))
		}
	}
	return notes
}
