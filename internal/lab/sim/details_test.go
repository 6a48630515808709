package sim

import (
	"syscall"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/loop"
)

// Payments of every kind have details, amid every fault, full disks, cold files and a slow coder.
func TestRandomFaultsWithDetails(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	eachHundredthSeed(t, func(t *testing.T, v Variant) {
		v.Details, v.Shops, v.Dated, v.Cold = true, true, v.Seed%2 == 0, v.Seed%3 == 0
		RunStorm(t, v, func(s *Storm, m *Machine) []Fault {
			if v.Cold && s.rand.IntN(2) == 0 {
				return s.ColdFaults(m)
			}
			share, wait := pick(s.Sim, 0.1, 1), pick(s.Sim, 50*ms, time.Second)
			noRoom := func(m *Machine) { m.onWrite = s.failing("details", share, syscall.ENOSPC) }
			return append(s.repairs(m),
				Fault{"no room for details", func() { noRoom(m) }},
				Fault{"no room for details in the outpost", m.everywhere(noRoom)},
				Fault{"details can't be read", func() { m.onRead = s.failing("details", share, syscall.EIO) }},
				Fault{"its details loop waits", func() { s.slowLoops[m.loopName("details")] = wait }},
			)
		})
	})
}

// Both ends of a route, and the outposts between them, are lost and restored from copies of every kind.
func TestRandomRestoresWithDetails(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	eachHundredthSeed(t, func(t *testing.T, v Variant) {
		v.Shops, v.Dated = v.Seed%2 == 1, v.Seed%3 == 1
		prepare := []func(*World){(*World).AddDetails}
		if v.Seed%4 == 0 {
			prepare = append(prepare, (*World).AddVaults)
		}
		t.Logf("%+v", runLosses(t, v, nil, prepare...))
	})
}

func TestRandomJoinsAndLeavesWithDetails(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	eachHundredthSeed(t, func(t *testing.T, v Variant) {
		if v.Seed%2 == 0 {
			joinAndLeaveWithRestores(t, v, (*World).AddDetails)
			return
		}
		sim, begun := loop.NewSim(v.Seed), false
		v.Details, v.Shops = true, true
		RunStormOn(t, v, sim, growingNetwork(sim, v, 3), func(s *Storm, _ *Machine) []Fault {
			if !begun {
				begun = true
				s.changeRoster(3 * time.Second)
			}
			return []Fault{{"nothing", func() {}}, {"heal all for a while", func() { s.Heal(); sim.Run(s.upTo(2 * time.Second)) }}}
		})
	})
}

func TestRandomMovesWithDetails(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	eachHundredthSeed(t, func(t *testing.T, v Variant) { moveOutposts(t, v, (*World).AddDetails) })
}
