package cli

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/words"
)

// unheardReport is a replica's verdict on an outpost whose news is not current.
type unheardReport struct {
	Name          string    `json:"name"`
	News          string    `json:"news"`
	DueAt         time.Time `json:"due_at,omitzero"`
	ConjunctionOf string    `json:"conjunction_of,omitempty"`
}

func (o *outpostReport) takeUnheard(s *api.Status) {
	for _, other := range s.Outposts {
		if other.News != api.NewsCurrent && other.News != "" { // a replica of an earlier release gives no verdict
			o.Unheard = append(o.Unheard, unheardReport{other.Name, other.News, timeIfSet(other.DueAt), other.ConjunctionOf})
		}
	}
}

// newsNotes gives the replicas' verdicts, with one line for all the outposts that have come to the same.
func (r *statusReport) newsNotes() (notes []string) {
	var verdicts []unheardReport
	where, due := map[unheardReport][]string{}, map[unheardReport]string{}
	soonest := map[unheardReport]time.Time{}
	for _, o := range r.Outposts {
		if i := slices.IndexFunc(o.Unheard, func(u unheardReport) bool { return u.Name == o.Name }); i >= 0 {
			notes = append(notes, o.Unheard[i].describeOwn())
			continue
		}
		for _, u := range o.Unheard {
			at := u.DueAt
			u.DueAt = time.Time{}
			if where[u] == nil {
				verdicts = append(verdicts, u)
			}
			if where[u] == nil || at.Before(soonest[u]) {
				soonest[u], due[u] = at, fmt.Sprintf("next due to be heard at %s at %s", o.Name, words.Time(at))
			}
			where[u] = append(where[u], o.Name)
		}
	}
	for _, u := range verdicts {
		notes = append(notes, u.describe(strings.Join(where[u], ", "), due[u]))
	}
	return notes
}

func (u unheardReport) describe(where, due string) string {
	switch {
	case u.News == api.NewsGap:
		return fmt.Sprintf("%s is in a planned gap, and is %s.", u.Name, due)
	case u.News == api.NewsConjunction && u.ConjunctionOf == u.Name:
		return fmt.Sprintf("%s is in a planned conjunction, and is %s.", u.Name, due)
	case u.News == api.NewsConjunction:
		return fmt.Sprintf("%s is out of reach in the planned conjunction of %s, and is %s.", u.Name, u.ConjunctionOf, due)
	case u.News == api.NewsLate:
		return fmt.Sprintf("LATE: news of %s reaches %s later than it should, as it does when a link on the way is out.", u.Name, where)
	}
	return fmt.Sprintf("DARK: news of %s is overdue at %s, and no plan explains it.", u.Name, where)
}

func (u unheardReport) describeOwn() string {
	if u.News == api.NewsDark {
		return fmt.Sprintf("CUT OFF: %s hears no other outpost, and no plan explains it.", u.Name)
	}
	return fmt.Sprintf("%s hears no other outpost in its planned %s. News is next due there at %s.", u.Name, u.News, words.Time(u.DueAt))
}
