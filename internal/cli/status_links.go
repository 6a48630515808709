package cli

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/words"
)

// linkReport is a link's figures, as its sender has them.
type linkReport struct {
	From           string  `json:"from"`
	To             string  `json:"to"`
	State          string  `json:"state"`
	Dark           bool    `json:"dark"`
	BacklogEntries uint64  `json:"backlog_entries"`
	BacklogBytes   uint64  `json:"backlog_bytes"`
	Use            float64 `json:"use"`
	Loss           float64 `json:"loss"`
	// CatchUp is null if no end of the backlog is known.
	CatchUp    *float64 `json:"catch_up_s"`
	Shortfall  float64  `json:"shortfall,omitempty"`
	SendErrors uint64   `json:"send_errors"`
	SendError  string   `json:"send_error,omitempty"`
	Delay      float64  `json:"delay_s"`
	FileDelay  float64  `json:"file_delay_s"`
	Rate       int64    `json:"rate"`
	FileRate   int64    `json:"file_rate"`
}

// linkStateReport is the verdict on a link from the outpost that has the latest word of it. That is its receiver, if it was reached.
type linkStateReport struct {
	From   string    `json:"from"`
	To     string    `json:"to"`
	State  string    `json:"state"`
	AsOf   time.Time `json:"as_of,omitzero"`
	Missed float64   `json:"missed_s,omitempty"`
}

// takeLinks adds what one outpost says of the links.
func (r *statusReport) takeLinks(s *api.Status) {
	for _, l := range s.Links {
		out := linkReport{
			From: l.From, To: l.To, State: l.State, Dark: l.Dark, BacklogEntries: l.BacklogEntries, BacklogBytes: l.BacklogBytes,
			Use: l.Use, Loss: l.Loss, Shortfall: l.Shortfall, SendErrors: l.SendErrors, SendError: l.SendError,
			Delay: l.Delay.AsDuration().Seconds(), FileDelay: l.FileDelay.AsDuration().Seconds(), Rate: l.Rate, FileRate: l.FileRate,
		}
		// A replica of the last release gives no state, and gives a time even to a backlog that is growing.
		if l.CatchUp != nil && (l.State != "" || l.BacklogEntries == 0) {
			out.CatchUp = new(l.CatchUp.AsDuration().Seconds())
		}
		r.Links = append(r.Links, out)
	}
	for _, l := range s.LinkStates {
		said := linkStateReport{l.From, l.To, l.State, timeIfSet(l.AsOf), l.Missed.AsDuration().Seconds()}
		switch known := r.linkState(l.From, l.To); {
		case known == nil:
			r.LinkStates = append(r.LinkStates, said)
		case said.AsOf.After(known.AsOf):
			*known = said
		}
	}
}

func (r *statusReport) linkState(from, to string) *linkStateReport {
	if i := slices.IndexFunc(r.LinkStates, func(l linkStateReport) bool { return l.From == from && l.To == to }); i >= 0 {
		return &r.LinkStates[i]
	}
	return nil
}

// settleLinks gives each link one state. Only its sender knows of a backlog that the receiver has yet to miss.
func (r *statusReport) settleLinks() {
	for i := range r.Links {
		l := &r.Links[i]
		best := r.linkState(l.From, l.To)
		if best == nil { // a replica of the last release gives no verdict
			l.State = api.LinkUnknown
			continue
		}
		if best.State == api.LinkUp && l.State == api.LinkBehind {
			best.State = api.LinkBehind
		}
		if l.State = best.State; l.State != api.LinkUnknown {
			l.Dark = l.State == api.LinkDark || l.State == api.LinkGap
		}
	}
}

func (r *statusReport) linkWords(l linkReport) string {
	if planned := r.plannedLink(l.From, l.To); l.State == api.LinkGap && planned != nil && !planned.GapUntil.IsZero() {
		return "planned gap until " + words.Time(planned.GapUntil)
	}
	return cmp.Or(map[string]string{api.LinkGap: "planned gap", api.LinkUnknown: "not known"}[l.State], l.State)
}

// linkAsOf says of when a link's state is. Nothing here can know of a later cut.
func (r *statusReport) linkAsOf(l linkReport) string {
	if known := r.linkState(l.From, l.To); known != nil && !known.AsOf.IsZero() {
		return words.Time(known.AsOf.Truncate(time.Second))
	}
	return "-"
}

func (l linkReport) catchUpWords() string {
	switch {
	case l.CatchUp != nil:
		return roughSeconds(*l.CatchUp)
	case l.Shortfall > 0:
		return "never"
	}
	return "not known"
}

// linkNotes names the links that their receivers don't hear.
func (r *statusReport) linkNotes() (notes []string) {
	var dark []string
	for _, l := range r.LinkStates {
		if l.Missed > 0 {
			notes = append(notes, fmt.Sprintf("MISSED CONTACT: %s has heard nothing from %s in %s of booked time.", l.To, l.From, roughSeconds(l.Missed)))
		} else if l.State == api.LinkDark {
			dark = append(dark, l.From+">"+l.To)
		}
	}
	if len(dark) > 0 {
		notes = append(notes, fmt.Sprintf("Nothing is heard on %s.", strings.Join(dark, ", ")))
	}
	return notes
}
