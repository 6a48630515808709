package order

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

// Limits on what operators may ask for.
const (
	// MaxPromise caps how far ahead a promise reaches, as it can't be taken back.
	MaxPromise = 30 * 24 * time.Hour
	// MaxPlans caps the plans that are not yet over.
	MaxPlans = 16
)

// Schedule is the planned conjunctions that are not over.
type Schedule struct {
	Plans []Plan
	// PlansMade counts every plan so far, and gives the next its ID.
	PlansMade uint64
}

// Plan is a planned conjunction of this outpost. It lets the others go on finalizing, which takes the median
// wait in a 14-day blackout from 7.2 days to 26 minutes. None is made unless an operator asks, since this outpost's own
// payments then wait until Until, whatever the links do. Plan each blackout that is certain to come (journal/waiting.md).
type Plan struct {
	ID         uint64     // given by the ledger
	Start, End entry.Time // the blackout
	PromiseAt  entry.Time // when the promise is made: a little before Start
	Until      entry.Time // what is promised: a little after End
	Promised   bool
	// Restored, from format 6 on, says that the plan came from a copy, and that the outpost has not known the time since.
	Restored bool `json:",omitempty"`
}

// Repeats reports whether p asks for just what other does. The same blackout
// with a longer drain is a plan of its own, which is how a promise is extended.
func (p Plan) Repeats(other Plan) bool {
	p.ID, p.Promised, p.Restored = other.ID, other.Promised, other.Restored
	return p == other
}

// AddPlan schedules a conjunction. Repeating a plan only confirms it after a restore.
func (s *State) AddPlan(p Plan) error {
	switch {
	case p.PromiseAt > p.Start || p.Start >= p.End || p.End > p.Until:
		return errors.New("a blackout needs a positive length, and its notice and drain can't be negative")
	case p.End <= s.Reading:
		return fmt.Errorf("that blackout is over: it is now %s", s.Reading.UTC().Format(time.RFC3339))
	case p.Until > max(p.PromiseAt, s.Reading).Add(MaxPromise):
		return errors.New("a promise can't be taken back, so it may reach at most 30 days ahead, notice and drain included")
	}
	if i := slices.IndexFunc(s.Plans, p.Repeats); i >= 0 {
		s.Plans = slices.Clone(s.Plans)
		s.Plans[i].Restored = false
		return nil
	}
	if len(s.Plans) >= MaxPlans {
		return fmt.Errorf("this outpost has %d plans already", MaxPlans)
	}
	s.PlansMade++
	p.ID, p.Promised = s.PlansMade, false
	s.Plans = append(slices.Clone(s.Plans), p)
	return nil
}

// CancelPlan removes a plan whose promise has not been made.
func (s *State) CancelPlan(id uint64) error {
	i := slices.IndexFunc(s.Plans, func(p Plan) bool { return p.ID == id })
	switch {
	case id > s.PlansMade:
		return fmt.Errorf("there is no plan %d", id)
	case i < 0:
		return nil
	case s.Plans[i].Promised:
		return fmt.Errorf("the promise of plan %d is out and can't be taken back; it ends at %s", id, s.Plans[i].Until.UTC().Format(time.RFC3339))
	}
	s.Plans = slices.Delete(slices.Clone(s.Plans), i, i+1)
	return nil
}

// keepPlans makes the promises that are due and forgets the plans that are over.
func (s *State) keepPlans(count entry.Number) {
	over := func(p Plan) bool { return p.Until <= s.Reading }
	if !slices.ContainsFunc(s.Plans, over) && !slices.ContainsFunc(s.Plans, s.due) {
		return
	}
	s.Plans = slices.DeleteFunc(slices.Clone(s.Plans), over)
	for i, p := range s.Plans {
		if s.due(p) {
			s.Plans[i].Promised = true
			s.promise(p.Until, count)
		}
	}
}

// promise raises the watermark to until, and keeps it with the stream's length for the links to repeat.
func (s *Stamps) promise(until entry.Time, count entry.Number) {
	s.Pass(entry.Stamp(until))
	s.Promise = entry.Watermark{Count: count, Time: s.Watermark}
}

// FollowContacts takes the lead, and makes the promise, that the leader has drawn from the contact plan.
// until is 0 if there is no promise to make. Neither can lower the watermark.
func (s *Stamps) FollowContacts(lead time.Duration, until entry.Time, count entry.Number) {
	s.PlannedLead = min(max(lead, 0), network.MaxLead)
	if until = min(until, s.Reading.Add(MaxPromise)); entry.Stamp(until) > s.Watermark {
		s.promise(until, count)
	}
}

// ForgetUnpromised drops the plans whose promises have not been made.
func (s *Schedule) ForgetUnpromised() {
	s.Plans = slices.DeleteFunc(slices.Clone(s.Plans), func(p Plan) bool { return !p.Promised })
}

// MarkRestored marks the plans whose promises have not been made.
func (s *Schedule) MarkRestored() {
	s.Plans = slices.Clone(s.Plans)
	for i, p := range s.Plans {
		s.Plans[i].Restored = !p.Promised
	}
}

// ForgetOverdue drops the restored plans whose promises are due, and counts them. The rest are restored no more, unless the clock may be behind.
func (s *State) ForgetOverdue(clockInDoubt bool) int {
	if !slices.ContainsFunc(s.Plans, func(p Plan) bool { return p.Restored }) {
		return 0
	}
	had := len(s.Plans)
	s.Plans = slices.DeleteFunc(slices.Clone(s.Plans), func(p Plan) bool { return p.Restored && s.due(p) })
	for i, p := range s.Plans {
		s.Plans[i].Restored = p.Restored && clockInDoubt
	}
	return had - len(s.Plans)
}

func (s *State) due(p Plan) bool { return !p.Promised && p.PromiseAt <= s.Reading }
