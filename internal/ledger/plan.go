package ledger

import (
	"slices"
	"time"

	"meridian.example/meridian/internal/base/entry"
)

// Plan is a planned conjunction of this outpost.
type Plan struct {
	ID         uint64     // given by the ledger
	Start, End entry.Time // the blackout
	PromiseAt  entry.Time // when the promise is made: a little before Start
	Until      entry.Time // what is promised: a little after End
	Promised   bool
}

// NewPlan plans a blackout of the given length.
func NewPlan(start entry.Time, length, notice, drain time.Duration) Plan {
	end := start.Add(length)
	return Plan{Start: start, End: end, PromiseAt: start.Add(-notice), Until: end.Add(drain)}
}

// Repeats reports whether p asks for just what other does. The same blackout
// with a longer drain is a plan of its own, which is how a promise is extended.
func (p Plan) Repeats(other Plan) bool {
	p.ID, p.Promised = other.ID, other.Promised
	return p == other
}

func (s *state) plan(p Plan) error {
	switch {
	case p.PromiseAt > p.Start || p.Start >= p.End || p.End > p.Until:
		return refuse("a blackout needs a positive length, and its notice and drain can't be negative")
	case p.End <= s.Reading:
		return refuse("that blackout is over: it is now %s", s.Reading.UTC().Format(time.RFC3339))
	case p.Until > max(p.PromiseAt, s.Reading).Add(MaxPromise):
		return refuse("a promise can't be taken back, so it may reach at most 30 days ahead, notice and drain included")
	}
	if slices.ContainsFunc(s.Plans, p.Repeats) {
		return nil
	}
	if len(s.Plans) >= MaxPlans {
		return refuse("this outpost has %d plans already", MaxPlans)
	}
	s.PlansMade++
	p.ID, p.Promised = s.PlansMade, false
	s.Plans = append(slices.Clone(s.Plans), p)
	return nil
}

func (s *state) cancel(id uint64) error {
	i := slices.IndexFunc(s.Plans, func(p Plan) bool { return p.ID == id })
	switch {
	case id > s.PlansMade:
		return refuse("there is no plan %d", id)
	case i < 0:
		return nil
	case s.Plans[i].Promised:
		return refuse("the promise of plan %d is out and can't be taken back; it ends at %s", id, s.Plans[i].Until.UTC().Format(time.RFC3339))
	}
	s.Plans = slices.Delete(slices.Clone(s.Plans), i, i+1)
	return nil
}

// keepPlans makes the promises that are due and forgets the plans that are over.
func (s *state) keepPlans(count entry.Number) {
	over := func(p Plan) bool { return p.Until <= s.Reading }
	due := func(p Plan) bool { return !p.Promised && p.PromiseAt <= s.Reading }
	if !slices.ContainsFunc(s.Plans, over) && !slices.ContainsFunc(s.Plans, due) {
		return
	}
	s.Plans = slices.DeleteFunc(slices.Clone(s.Plans), over)
	for i, p := range s.Plans {
		if due(p) {
			s.Plans[i].Promised = true
			s.Watermark = max(s.Watermark, entry.Stamp(p.Until))
			s.Promise = entry.Watermark{Count: count, Time: s.Watermark}
		}
	}
}
