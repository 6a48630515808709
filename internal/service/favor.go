package service

import (
	"fmt"

	"google.golang.org/protobuf/types/known/durationpb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/contacts"
)

// withFavor gives a plan the favor that the operator asked for, if any.
func (s *service) withFavor(plan *contacts.Plan, in *api.Favor) (*contacts.Plan, error) {
	if in == nil {
		return plan, nil
	}
	outpost, err := s.net.Outpost(in.Outpost)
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

func (s *service) favorMessage(plan *contacts.Plan) *api.Favor {
	favor, ok := plan.Favor()
	if !ok {
		return nil
	}
	return &api.Favor{Outpost: s.net.Name(favor.Outpost), Notice: durationpb.New(favor.Notice), Drain: durationpb.New(favor.Drain)}
}

// favorNotes names the longest gap that a plan will promise across, so that a mistake in it is seen in time.
func (s *service) favorNotes(plan *contacts.Plan) []string {
	favor, ok := plan.Favor()
	if !ok {
		return nil
	}
	wait, of := plan.LongestWait(s.net.Links, favor.Outpost)
	if wait == 0 {
		return nil
	}
	return []string{fmt.Sprintf("The longest promise will be %s's, across a gap of %.1f hours. Once it is out, it can't be taken back.", s.net.Name(of), wait.Hours())}
}
