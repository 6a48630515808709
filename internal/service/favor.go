package service

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/ledger"
)

// withFavor gives a plan the favor that the operator asked for, if any.
func (s *controls) withFavor(plan *contacts.Plan, in *api.Favor) (*contacts.Plan, error) {
	if in == nil {
		return plan, nil
	}
	outpost, err := s.net().Outpost(in.Outpost)
	if err == nil {
		err = s.net().CheckActive(outpost)
	}
	if err != nil {
		return nil, err
	}
	favor := contacts.Favor{Outpost: outpost, Notice: contacts.DefaultNotice, Drain: contacts.DefaultDrain}
	if in.Notice != nil {
		favor.Notice = in.Notice.AsDuration()
	}
	if in.Drain != nil {
		favor.Drain = in.Drain.AsDuration()
	}
	return plan.Favoring(favor)
}

func (s *controls) favorMessage(plan *contacts.Plan) *api.Favor {
	favor, ok := plan.Favor()
	if !ok {
		return nil
	}
	return &api.Favor{Outpost: s.net().Name(favor.Outpost), Notice: durationpb.New(favor.Notice), Drain: durationpb.New(favor.Drain)}
}

// longestPromise refuses a plan that would promise further ahead than the operator allows. No replica
// ever promises more than this gives.
func (s *controls) longestPromise(plan *contacts.Plan, in *api.LoadContactsRequest, now entry.Time) (*api.PlannedPromise, error) {
	allowed := durationOr(in.LongestPromise, contacts.DefaultLongestPromise)
	switch {
	case in.LongestPromise != nil && in.Favor == nil:
		return nil, malformed("longest_promise needs a favor")
	case allowed <= 0 || allowed > ledger.MaxPromise:
		return nil, malformed("the longest promise must be above 0, and at most %s", days(ledger.MaxPromise))
	}
	p := plan.LongestPromise(s.net(), now)
	if p.Reach() == 0 {
		return nil, nil
	}
	p.Until = min(p.Until, p.At.Add(ledger.MaxPromise))
	if p.Reach() > allowed {
		const day = 24 * time.Hour
		return nil, malformed("the favor would hold %s's payments from %s until %s, which is more than the %s allowed, and can't be undone. Check the contacts around that gap. If it is meant, add --longest-promise %dd",
			s.net().Name(p.Of), words.Time(p.At.UTC()), words.Time(p.Until.UTC()), days(allowed), (p.Reach()+day-1)/day)
	}
	return &api.PlannedPromise{Outpost: s.net().Name(p.Of), PromiseAt: stamp(p.At), Until: stamp(p.Until)}, nil
}

// allowLong writes the operator's consent into a plan that needs a promise of over two days. No replica makes one without it.
func allowLong(plan *contacts.Plan, in *api.LoadContactsRequest, longest *api.PlannedPromise) (*contacts.Plan, error) {
	if longest.GetUntil().AsTime().Sub(longest.GetPromiseAt().AsTime()) <= contacts.DefaultLongestPromise {
		return plan, nil
	}
	favor, _ := plan.Favor()
	favor.Longest = in.LongestPromise.AsDuration()
	return plan.Favoring(favor)
}

func days(d time.Duration) string { return fmt.Sprintf("%.3g days", d.Hours()/24) }
