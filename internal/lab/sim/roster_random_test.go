package sim

import (
	"fmt"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
)

// growingNetwork is a ring of founders, with one or two newcomers.
func growingNetwork(sim *loop.Sim, v Variant, replicas int) *network.Network {
	delay := func() time.Duration {
		if v.Speed == 1 {
			return 1300 * ms
		}
		return pick(sim, 1300*ms, 20*time.Second, 70*time.Second)
	}
	return WithNewcomers(SmallNetwork(pick(sim, 2, 3, 3), replicas, delay), pick(sim, 1, 1, 2), func(newcomer entry.Outpost) network.Link {
		return network.Link{To: entry.Outpost(sim.Rand.IntN(int(newcomer))), Delay: delay(), Jitter: time.Second, Rate: 2_000_000, Loss: 0.02}
	})
}

// eachRosterSeed is eachHundredthSeed, with a tenth of the seeds at speed 1 too.
func eachRosterSeed(t *testing.T, run func(*testing.T, Variant)) {
	eachHundredthSeed(t, run)
	for seed := *firstSeed; seed < *firstSeed+*speed1Seeds/10; seed++ {
		t.Run(fmt.Sprint(seed, "-speed1"), func(t *testing.T) {
			t.Parallel()
			run(t, Variant{Seed: seed, Speed: 1})
		})
	}
}

// changeRoster adds every newcomer, and retires up to two outposts, each at some time within a span.
func (w *World) changeRoster(within time.Duration) {
	later := func(what string, change func()) {
		begun := new(false)
		w.errands = append(w.errands, begun)
		w.Sim.After(w.upTo(within), func() {
			if *begun = true; *narrate {
				fmt.Printf("at=%v ROSTER %s\n", w.Sim.Now(), what)
			}
			change()
		})
	}
	all, stays := w.Net.Active(), entry.Outpost(w.rand.IntN(w.Net.Founders()))
	for newcomer := range (all &^ entry.FirstOutposts(w.Net.Founders())).All() {
		later("add "+w.Net.Name(newcomer), func() { w.Add(newcomer) })
	}
	rest := all
	w.forgetful = all &^ (1 << stays)
	for range pick(w.Sim, 1, 2, 4) {
		leaver := entry.Outpost(w.rand.IntN(len(w.Outposts)))
		_, alone := w.Net.Gap(all &^ (1 << leaver))
		if _, together := w.Net.Gap(rest &^ (1 << leaver)); leaver != stays && rest.Has(leaver) && !alone && !together {
			rest &^= 1 << leaver
			later("retire "+w.Net.Name(leaver), func() { w.Retire(leaver, entry.NewAccount(stays, accountsEach)) })
		}
	}
}

// Outposts join and leave amid every other fault, with leads, promises, holds and dated payments.
func TestRandomJoinsAndLeaves(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	eachRosterSeed(t, func(t *testing.T, v Variant) {
		sim, begun := loop.NewSim(v.Seed), false
		v.Dated, v.Shops = v.Seed%2 == 1, v.Seed%3 == 1
		RunStormOn(t, v, sim, growingNetwork(sim, v, 3), func(s *Storm, m *Machine) []Fault {
			if !begun {
				begun = true
				s.changeRoster(3 * time.Second)
			}
			if v.Seed%3 == 2 && s.rand.IntN(2) == 0 {
				return s.creditFaults(m)
			}
			return []Fault{{"nothing", func() {}}, {"nothing", func() {}}, {"nothing", func() {}}, {"heal all for a while", func() { s.Heal(); sim.Run(s.upTo(2 * time.Second)) }}}
		})
	})
}

// Outposts join and leave while others, and they themselves, are lost and restored.
func TestRandomJoinsAndLeavesWithRestores(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	eachTenthSeed(t, func(t *testing.T, v Variant) { joinAndLeaveWithRestores(t, v) })
}

// journal/bugs/seeds-7283-and-7297.md says what these once showed.
func TestJoinsAndLeavesWithRestoresThatOnceFailed(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, seed := range []uint64{7283, 7297} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			joinAndLeaveWithRestores(t, Variant{Seed: seed, Speed: network.DefaultSpeed})
		})
	}
}

func joinAndLeaveWithRestores(t *testing.T, v Variant, prepare ...func(*World)) {
	sim := loop.NewSim(v.Seed)
	v.Dated, v.Shops = v.Seed%4 == 1, v.Seed%4 == 2
	s, stop := beginLossesOn(t, v, sim, growingNetwork(sim, v, pick(sim, 1, 1, 3)), prepare...)
	s.furnish = s.users.begin
	s.changeRoster(20 * time.Second)
	var extra func(*Storm, *Machine) []Fault
	if v.Seed%4 == 3 {
		extra = (*Storm).creditFaults
	}
	t.Logf("%+v", s.run(stop, extra))
}

// Keys and replicas change while outposts join and leave, amid every other fault.
func TestRandomUpkeep(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	eachRosterSeed(t, func(t *testing.T, v Variant) {
		sim := loop.NewSim(v.Seed)
		var a *admins
		var z *resizer
		RunStormOn(t, v, sim, growingNetwork(sim, v, pick(sim, 1, 3)), func(s *Storm, m *Machine) []Fault {
			if a == nil {
				a, z = s.admins(), s.resizer()
				s.resizing, s.beforeFinish = z.busy, z.wait
				s.changeRoster(6 * time.Second)
			}
			if s.rand.IntN(3) == 0 { // the storm spares a newcomer until it serves
				m = pick(sim, s.Machines()...)
			}
			if s.rand.IntN(2) == 0 {
				return a.faults(m)
			}
			return z.faults(s, m)
		})
		a.awaitOneKey()
	})
}

// Keys change while outposts join, leave, and are lost and restored.
func TestRandomUpkeepWithRestores(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	eachRosterSeed(t, func(t *testing.T, v Variant) {
		sim := loop.NewSim(v.Seed)
		s, stop := beginLossesOn(t, v, sim, growingNetwork(sim, v, pick(sim, 1, 1, 3)), (*World).AddVaults)
		s.furnish = s.users.begin
		s.changeRoster(20 * time.Second)
		a := s.admins()
		t.Logf("%+v", s.run(stop, func(_ *Storm, m *Machine) []Fault { return a.faults(m) }))
		a.awaitOneKey()
	})
}

// Outposts are destroyed with their links, and restored at another's site, amid every other fault and loss.
func TestRandomMoves(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	eachRosterSeed(t, func(t *testing.T, v Variant) { moveOutposts(t, v) })
}

func moveOutposts(t *testing.T, v Variant, prepare ...func(*World)) {
	s, stop := beginLosses(t, v, prepare...)
	beside, moved := s.anyOutpost(), entry.Outposts(0)
	t.Logf("%+v", s.run(stop, func(_ *Storm, m *Machine) []Fault {
		_, needed := s.Net.Gap(s.Net.Active() &^ (1 << m.Home))
		if needed || m.Home == beside || moved.Has(m.Home) || s.sites[m.Home].lost != nil || s.rand.IntN(6) > 0 {
			return []Fault{{"nothing", func() {}}}
		}
		return []Fault{{"destroy the outpost, and move it", func() {
			moved |= 1 << m.Home
			s.Move(m.Home, beside)
			s.lose(m)
		}}}
	}))
}
