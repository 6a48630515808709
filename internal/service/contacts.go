package service

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica"
)

// PreviewContacts is a call of its own, since an earlier release would ignore a new field and load the plan.
func (s *controls) PreviewContacts(ctx context.Context, in *api.LoadContactsRequest) (*api.LoadContactsResponse, error) {
	plan, out, err := s.readContacts(ctx, in)
	if err != nil {
		return nil, err
	}
	if out.Drops, err = s.drops(ctx, plan); err != nil {
		return nil, err
	}
	out.Plan = s.describeContacts(plan)
	out.Plan.LoadedBy, out.Plan.Unconfirmed = "", nil
	return out, nil
}

func (s *controls) LoadContacts(ctx context.Context, in *api.LoadContactsRequest) (*api.LoadContactsResponse, error) {
	const procedure = apiconnect.LedgerLoadContactsProcedure
	plan, out, err := s.readContacts(ctx, in) // before it goes to the leader, which may be of an earlier release
	if err != nil {
		return nil, err
	}
	return once(ctx, s.writing, procedure, in, func(call *ledger.Call) (*api.LoadContactsResponse, error) {
		if out.Drops, err = s.drops(ctx, plan); err != nil {
			return nil, err
		}
		logged := &api.LoadContactsRequest{Key: in.Key, Start: cmp.Or(in.Start, stamp(s.node.Now())), Favor: in.Favor, LongestPromise: in.LongestPromise} // the file is too large for the log
		if err := s.control(ctx, procedure, logged, ledger.Control{Call: call, LoadContacts: plan.Encoded()}); err != nil {
			return nil, err
		}
		l, err := s.readBack(ctx)
		if err != nil {
			return nil, err
		}
		out.Plan = s.describeContacts(l.Summary().Contacts)
		return out, nil
	})
}

// readContacts gives the plan that a request asks for, and all of its answer but the plan's description.
func (s *controls) readContacts(ctx context.Context, in *api.LoadContactsRequest) (*contacts.Plan, *api.LoadContactsResponse, error) {
	if _, err := s.ledgerFrom(ctx, s.node.Inspect); err != nil { // the clock and the roster are behind until the log is applied
		return nil, nil, err
	}
	now := s.node.Now()
	if now == 0 {
		return nil, nil, replica.ErrNoMajority
	}
	options := contacts.Options{Map: in.Map, Start: now}
	if in.Start != nil {
		options.Start = missionTime(in.Start)
	}
	plan, notes, err := contacts.Read(in.File, s.net(), options)
	if err != nil {
		return nil, nil, malformed("%v", err)
	}
	if plan, err = s.withFavor(plan, in.Favor); err != nil {
		return nil, nil, malformed("favor: %v", err)
	}
	if _, until := plan.Period(); !plan.Lasts(now) {
		notes = append(notes, "The plan has no effect, since it ended at "+words.Time(until.UTC())+". The outpost's clock shows "+words.Time(now.UTC())+".")
	}
	promise, err := s.longestPromise(plan, in, now)
	if err == nil {
		plan, err = allowLong(plan, in, promise)
	}
	return plan, &api.LoadContactsResponse{Notes: notes, LongestPromise: promise}, err
}

// drops says what loading a plan would end of the outpost's present one.
func (s *controls) drops(ctx context.Context, next *contacts.Plan) ([]string, error) {
	return inspect(ctx, s.reading, func(l *ledger.Ledger) (drops []string, _ error) {
		old, now := l.Summary().Contacts, s.node.Now()
		dropped := old.DroppedBy(next, now)
		for _, id := range old.Links() {
			count := 0
			for count < len(dropped) && dropped[count].Link == id {
				count++
			}
			if count > 0 {
				drops = append(drops, s.describeDropped(dropped[:count]))
				dropped = dropped[count:]
			}
		}
		if was, ok := old.Favor(); ok && old.Lasts(now) {
			if is, ok := next.Favor(); !ok || is.Outpost != was.Outpost {
				drops = append(drops, fmt.Sprintf("It drops the present plan's favor, so %s will wait through the others' gaps again.", s.net().Name(was.Outpost)))
			}
		}
		return drops, nil
	})
}

// describeDropped takes contacts of one link, in order.
func (s *controls) describeDropped(list []contacts.Contact) string {
	first, last := list[0], list[len(list)-1]
	until := "on"
	if last.End != contacts.Forever {
		until = "to " + words.Time(last.End.UTC())
	}
	return fmt.Sprintf("It drops %d of the present plan's contacts on %s>%s, from %s %s.",
		len(list), s.net().Name(first.Link.From), s.net().Name(first.Link.To), words.Time(first.Start.UTC()), until)
}

// ClearContacts loads a plan with no contacts, so that the clearing spreads as any plan does.
func (s *controls) ClearContacts(ctx context.Context, in *api.ClearContactsRequest) (*api.Done, error) {
	empty, err := contacts.New(0, nil)
	if err != nil {
		return nil, err
	}
	return s.change(ctx, apiconnect.LedgerClearContactsProcedure, in, ledger.Control{LoadContacts: empty.Encoded()})
}

// contactList is a plan, and those of its contacts that a call asks for.
type contactList struct {
	plan     *contacts.Plan
	contacts []contacts.Contact
}

func (s *controls) GetContacts(ctx context.Context, in *api.GetContactsRequest) (*api.ContactPlan, error) {
	found, err := inspect(ctx, s.reading, gated(ctx, func(l *ledger.Queries) (contactList, error) {
		plan := l.Summary().Contacts
		var since entry.Time
		if in.Upcoming > 0 {
			since = s.node.Now()
		}
		var list []contacts.Contact
		for _, id := range plan.Links() {
			list = slices.AppendSeq(list, plan.Contacts(id, since))
		}
		slices.SortStableFunc(list, func(a, b contacts.Contact) int { return cmp.Compare(a.Start, b.Start) })
		if in.Upcoming > 0 {
			list = slices.Clone(list[:min(len(list), int(in.Upcoming))])
		}
		return contactList{plan, list}, nil
	}))
	if err != nil {
		return nil, err
	}
	out := s.describeContacts(found.plan)
	out.Contacts = each(found.contacts, s.contactMessage)
	return out, nil
}

// describeContacts gives all of a plan but its list of contacts.
func (s *controls) describeContacts(plan *contacts.Plan) *api.ContactPlan {
	now := s.node.Now()
	out := &api.ContactPlan{Clock: stamp(now)}
	if plan == nil {
		return out
	}
	out.Favor = s.favorMessage(plan)
	version := plan.Version()
	from, until := plan.Period()
	out.LoadedAt, out.LoadedBy, out.Start, out.End = stamp(version.Loaded), s.net().Name(version.By), stamp(from), stamp(until)
	if from == 0 && until > 0 { // it counts from 1970
		out.Start = timestamppb.New(from.UTC())
	}
	for _, o := range s.node.LackingContacts(version) {
		out.Unconfirmed = append(out.Unconfirmed, s.net().Name(o))
	}
	for _, id := range plan.Links() {
		link := &api.PlannedLink{From: s.net().Name(id.From), To: s.net().Name(id.To), Booked: 1}
		var booked entry.Time
		for c := range plan.Contacts(id, 0) {
			link.Contacts++
			booked += min(c.End, until) - c.Start
		}
		if until > from {
			link.Booked = float64(booked) / float64(until-from)
		}
		if c, ok := plan.Next(id, now); ok {
			link.Next = s.contactMessage(&c)
		}
		out.Links = append(out.Links, link)
	}
	return out
}

func (s *controls) contactMessage(c *contacts.Contact) *api.Contact {
	return &api.Contact{
		From: s.net().Name(c.Link.From), To: s.net().Name(c.Link.To), Start: stamp(c.Start), End: stamp(c.End), Rate: c.Rate, Delay: durationpb.New(c.Delay),
	}
}
