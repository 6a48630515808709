package sim

import (
	"fmt"
	"time"

	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab/emulator"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica"
)

func (s *storm) linkFaults(m *machine) []fault {
	one := s.links[pick(s.sim, s.net.Links...).ID()]
	flap := func() {
		for i := range 10 {
			s.sim.After(time.Duration(i)*70*ms, func() { one.Weather.Dark = i%2 == 0 })
		}
	}
	return []fault{
		{"blackout", func() { s.blackout(m.home, true) }},
		{"one link dark", func() { one.Weather.Dark = true }},
		{"one link flaps", flap},
		{"bad weather", func() {
			s.weather(m.home, func(w *emulator.Weather) {
				w.Loss, w.Burst = pick(s.sim, 0.05, 0.1, 0.3), pick[float64](s.sim, 0, 20)
				w.Reorder, w.Repeat, w.Corrupt = pick(s.sim, 0, 0.2), pick(s.sim, 0, 0.2), pick(s.sim, 0, 0.05)
			})
		}},
	}
}

// changeLinks changes a delay, a rate or the contacts in one round of five. It has random numbers of
// its own, so that a seed's other faults don't depend on how many kinds of change there are.
func (s *storm) changeLinks(m *machine) {
	usual := s.rand
	s.rand, s.sim.Rand = s.changes, s.changes
	if s.rand.IntN(5) == 0 {
		s.strike(m, pick(s.sim, s.driftFaults, s.contactFaults)(m))
	}
	s.rand, s.sim.Rand = usual, usual
}

func (s *storm) driftFaults(m *machine) []fault {
	link := pick(s.sim, s.net.Links...)
	one, name := s.links[link.ID()], s.net.FormatLink(link.ID())
	delay, rate := s.otherDelay(link), s.otherRate(link)
	return []fault{
		{fmt.Sprint("the delay of ", name, " is ", delay), func() { one.Weather.Delay = delay }},
		{fmt.Sprint("the rate of ", name, " is ", rate), func() { one.Weather.Rate = rate }},
		{fmt.Sprint("its links' delay is ", delay, " and their rate ", rate), func() {
			s.weather(m.home, func(w *emulator.Weather) { w.Delay, w.Rate = delay, rate })
		}},
	}
}

// contactFaults change the contacts that the links keep to, the plan that is loaded, or both. Each
// replaces the last, and healing leaves a loaded plan in force.
func (s *storm) contactFaults(m *machine) []fault {
	load := func(m *machine, plan *contacts.Plan) {
		m.receive(0, func(r *replica.Replica) { r.ControlAsync(ledger.Control{LoadContacts: plan.Encoded()}, func(error) {}) })
	}
	plan, other := s.passes(m.home), s.passes(m.home)
	return []fault{
		{"its links keep to passes that nobody is told of", func() { s.keepTo(plan) }},
		{"load a right contact plan", func() { s.keepTo(plan); load(m, plan) }},
		{"load a right contact plan in another place", func() { s.keepTo(plan); load(s.anyReplica(s.anyOutpost()), plan) }},
		{"load a contact plan, and keep to another", func() { s.keepTo(other); load(m, plan) }},
		{"load two contact plans at once", func() { load(m, plan); load(s.anyReplica(s.anyOutpost()), other) }},
		{"load a contact plan that has its links dark for a month", func() { load(m, s.darkMonth(m.home)) }},
		{"clear the contact plan", func() { load(m, s.plan(nil)) }},
	}
}

func (s *storm) otherDelay(l network.Link) time.Duration {
	return ms + time.Duration(float64(l.Delay)*pick(s.sim, 0, 0.15, 0.9, 1.1, 2, 4))
}

func (s *storm) otherRate(l network.Link) int64 {
	return max(network.MinRate, int64(float64(l.Rate)*pick(s.sim, 0.001, 0.1, 0.5, 0.5, 4)))
}

// passes makes a plan of a few contacts for most of an outpost's links, each with its own rate and delay.
// About half of such plans favor another outpost.
func (s *storm) passes(home entry.Outpost) *contacts.Plan {
	now, longest := s.missionTime(), s.net.Mission(pick(s.sim, 100*ms, time.Second, 3*time.Second))
	var list []contacts.Contact
	for _, l := range s.net.Links {
		if l.From != home && l.To != home || s.rand.IntN(5) == 0 {
			continue
		}
		end := now
		for range 1 + s.rand.IntN(4) {
			start := end.Add(pick(s.sim, 0, s.upTo(longest), s.upTo(longest)))
			end = start.Add(2*ms + s.upTo(longest))
			list = append(list, contacts.Contact{
				Link: l.ID(), Start: start, End: end, Rate: pick(s.sim, l.Rate, s.otherRate(l)), Delay: pick(s.sim, l.Delay, s.otherDelay(l)),
			})
		}
	}
	if len(list)%2 == 1 {
		return s.plan(list)
	}
	plan, err := s.plan(list).Favoring(contacts.Favor{Outpost: (home + 1) % entry.Outpost(len(s.outposts)), Notice: 10 * time.Second, Drain: 5 * time.Second})
	s.must(err)
	return plan
}

func (s *storm) darkMonth(home entry.Outpost) *contacts.Plan {
	var list []contacts.Contact
	for _, l := range s.net.Links {
		if l.From == home || l.To == home {
			list = append(list, contacts.Contact{Link: l.ID(), Start: s.missionTime().Add(30 * 24 * time.Hour), End: contacts.Forever, Rate: l.Rate, Delay: l.Delay})
		}
	}
	return s.plan(list)
}

func (s *storm) plan(list []contacts.Contact) *contacts.Plan {
	plan, err := contacts.New(s.missionTime(), list)
	s.must(err)
	return plan
}

// keepTo makes a plan the truth on every link. Nil ends that.
func (w *world) keepTo(actual *contacts.Plan) {
	for _, model := range w.links {
		model.Follow(actual, entry.TimeOf(w.net.Genesis))
	}
}
