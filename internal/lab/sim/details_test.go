package sim

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/ledger"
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

// awaitNotUpgraded sends a payment with details, which must be turned away by an outpost in that format.
func (w *World) awaitNotUpgraded(format ledger.Format) *Call {
	r := ledger.Request{From: w.RichAccount(Near), To: w.RichAccount(Near), Amount: 1, Key: "detailed", Details: &entry.Details{EndToEndID: "inv-1"}}
	w.Sim.Run(3 * time.Second)
	c := w.Submit(&ledger.Batch{Requests: []ledger.Request{r}})
	w.Await(5*time.Second, "the payment to be turned away", func() bool { return errors.Is(c.lastErr, ledger.ErrDetailsNotUpgraded) })
	w.Require(w.inspect(w.Leader(Near)).Format() == format, "the outpost is not in format %d", format)
	return c
}

// Such a command would stop every replica.
func TestNoCommandOfFormat6HoldsDetails(t *testing.T) {
	w, m := storedByTheThirdRelease(t)
	m.Start()
	w.awaitNotUpgraded(ledger.Format6)
}

func TestDetailsAreTurnedAwayUntilADarkOutpostIsKnownToReadThem(t *testing.T) {
	longtest.Slow(t)
	w := foundedIn(t, 0)
	w.AddDetails()
	c := w.awaitNotUpgraded(ledger.NewestFormat)
	w.Finish()
	w.Require(c.Answers[0].Outcome == ledger.Accepted, "once all were upgraded it got %v", c.Answers)
}
