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

func (s *Storm) linkFaults(m *Machine) []Fault {
	one := s.links[pick(s.Sim, s.Net.Links...).ID()]
	flap := func() {
		for i := range 10 {
			s.Sim.After(time.Duration(i)*70*ms, func() { one.Weather.Dark = i%2 == 0 })
		}
	}
	return []Fault{
		{"blackout", func() { s.Blackout(m.Home, true) }},
		{"one link dark", func() { one.Weather.Dark = true }},
		{"one link flaps", flap},
		{"bad weather", func() {
			s.weather(m.Home, func(w *emulator.Weather) {
				w.Loss, w.Burst = pick(s.Sim, 0.05, 0.1, 0.3), pick[float64](s.Sim, 0, 20)
				w.Reorder, w.Repeat, w.Corrupt = pick(s.Sim, 0, 0.2), pick(s.Sim, 0, 0.2), pick(s.Sim, 0, 0.05)
			})
		}},
	}
}

// changeLinks changes a delay, a rate or the contacts in one round of five. It has random numbers of
// its own, so that a seed's other faults don't depend on how many kinds of change there are.
func (s *Storm) changeLinks(m *Machine) {
	usual := s.rand
	s.rand, s.Sim.Rand = s.changes, s.changes
	if s.rand.IntN(5) == 0 {
		s.strike(m, pick(s.Sim, s.driftFaults, s.contactFaults)(m))
	}
	s.rand, s.Sim.Rand = usual, usual
}

func (s *Storm) driftFaults(m *Machine) []Fault {
	link := pick(s.Sim, s.Net.Links...)
	one, name := s.links[link.ID()], s.Net.FormatLink(link.ID())
	delay, rate := s.otherDelay(link), s.otherRate(link)
	return []Fault{
		{fmt.Sprint("the delay of ", name, " is ", delay), func() { one.Weather.Delay = delay }},
		{fmt.Sprint("the rate of ", name, " is ", rate), func() { one.Weather.Rate = rate }},
		{fmt.Sprint("its links' delay is ", delay, " and their rate ", rate), func() {
			s.weather(m.Home, func(w *emulator.Weather) { w.Delay, w.Rate = delay, rate })
		}},
	}
}

// contactFaults change the contacts that the links keep to, the plan that is loaded, or both. Each
// replaces the last, and healing leaves a loaded plan in force.
func (s *Storm) contactFaults(m *Machine) []Fault {
	load := func(m *Machine, plan *contacts.Plan) {
		m.Receive(0, func(r *replica.Replica) { r.ControlAsync(ledger.Control{LoadContacts: plan.Encoded()}, func(error) {}) })
	}
	plan, other := s.passes(m.Home), s.passes(m.Home)
	return []Fault{
		{"its links keep to passes that nobody is told of", func() { s.keepTo(plan) }},
		{"load a right contact plan", func() { s.keepTo(plan); load(m, plan) }},
		{"load a right contact plan in another place", func() { s.keepTo(plan); load(s.anyReplica(s.anyOutpost()), plan) }},
		{"load a contact plan, and keep to another", func() { s.keepTo(other); load(m, plan) }},
		{"load two contact plans at once", func() { load(m, plan); load(s.anyReplica(s.anyOutpost()), other) }},
		{"load a contact plan that has its links dark for a month", func() { load(m, s.darkMonth(m.Home)) }},
		{"clear the contact plan", func() { load(m, s.plan(nil)) }},
	}
}

func (s *Storm) otherDelay(l network.Link) time.Duration {
	return ms + time.Duration(float64(l.Delay)*pick(s.Sim, 0, 0.15, 0.9, 1.1, 2, 4))
}

func (s *Storm) otherRate(l network.Link) int64 {
	return max(network.MinRate, int64(float64(l.Rate)*pick(s.Sim, 0.001, 0.1, 0.5, 0.5, 4)))
}

// passes makes a plan of a few contacts for most of an outpost's links, each with its own rate and delay.
// About half of such plans favor another outpost.
func (s *Storm) passes(home entry.Outpost) *contacts.Plan {
	now, longest := s.missionTime(), s.Net.Mission(pick(s.Sim, 100*ms, time.Second, 3*time.Second))
	var list []contacts.Contact
	for _, l := range s.Net.Links {
		if l.From != home && l.To != home || s.rand.IntN(5) == 0 {
			continue
		}
		end := now
		for range 1 + s.rand.IntN(4) {
			start := end.Add(pick(s.Sim, 0, s.upTo(longest), s.upTo(longest)))
			end = start.Add(2*ms + s.upTo(longest))
			list = append(list, contacts.Contact{
				Link: l.ID(), Start: start, End: end, Rate: pick(s.Sim, l.Rate, s.otherRate(l)), Delay: pick(s.Sim, l.Delay, s.otherDelay(l)),
			})
		}
	}
	if len(list)%2 == 1 {
		return s.plan(list)
	}
	plan, err := s.plan(list).Favoring(contacts.Favor{Outpost: (home + 1) % entry.Outpost(len(s.Outposts)), Notice: 10 * time.Second, Drain: 5 * time.Second})
	s.Must(err)
	return plan
}

func (s *Storm) darkMonth(home entry.Outpost) *contacts.Plan {
	var list []contacts.Contact
	for _, l := range s.Net.Links {
		if l.From == home || l.To == home {
			list = append(list, contacts.Contact{Link: l.ID(), Start: s.missionTime().Add(30 * 24 * time.Hour), End: contacts.Forever, Rate: l.Rate, Delay: l.Delay})
		}
	}
	return s.plan(list)
}

func (s *Storm) plan(list []contacts.Contact) *contacts.Plan {
	plan, err := contacts.New(s.missionTime(), list)
	s.Must(err)
	return plan
}

// keepTo makes a plan the truth on every link. Nil ends that.
func (w *World) keepTo(actual *contacts.Plan) {
	for _, model := range w.links {
		model.Follow(actual, entry.TimeOf(w.Net.Genesis))
	}
}
