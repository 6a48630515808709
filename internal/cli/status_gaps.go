package cli

import (
	"fmt"
	"slices"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/words"
)

// missedAfter is how many booked mission seconds a link must go unheard to be reported. It is as in deploy/alerts.yml.
const missedAfter = 900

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

// linkState is a link's state in words.
func (r *statusReport) linkState(l linkReport) string {
	switch planned := r.plannedLink(l.From, l.To); {
	case planned != nil && !planned.GapUntil.IsZero():
		return "planned gap until " + words.Time(planned.GapUntil)
	case l.Dark:
		return "dark"
	}
	return "up"
}

// gapNotes names the contacts that did not come, and the promises that are out.
func (r *statusReport) gapNotes() (notes []string) {
	for _, l := range r.PlannedLinks {
		if l.Missed > missedAfter {
			notes = append(notes, fmt.Sprintf("MISSED CONTACT: %s has heard nothing from %s in %s of booked time.", l.To, l.From, roughSeconds(l.Missed)))
		}
	}
	for _, o := range r.Outposts {
		if !o.PromisedUntil.IsZero() {
			notes = append(notes, fmt.Sprintf("%s has promised to stamp nothing before %s, so its new payments are not final until then.", o.Name, words.Time(o.PromisedUntil)))
		}
	}
	return notes
}
