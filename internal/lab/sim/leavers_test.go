package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/roster"
)

func (w *World) hasRetired(at, leaver entry.Outpost) bool {
	return w.Leader(at) != nil && w.summaryAt(at).Roster.Retired().Has(leaver)
}

// stopOnceRetired switches each leaver off as soon as Near has it as retired, and returns once all are off.
func (w *World) stopOnceRetired(leavers ...entry.Outpost) {
	w.t.Helper()
	w.Await(3*time.Minute, "every leaver to retire", func() bool {
		leavers = slices.DeleteFunc(leavers, func(o entry.Outpost) bool {
			if !w.hasRetired(Near, o) {
				return false
			}
			w.Stop(o)
			return true
		})
		return len(leavers) == 0
	})
}

// In a ring of four, the outpost opposite Near is reached through either of the others. It is held up until it names another account.
func TestRelaysWaitForAnEarlierLeaverBehindThem(t *testing.T) {
	const left, opposite, right entry.Outpost = 1, 2, 3
	w := ringWorld(t, 4, 0)
	into := w.RichAccount(Near)
	w.Must(w.changeAt(opposite, roster.Command{Leave: w.RichAccount(left)})) // no leaver closes its accounts into another
	for _, relay := range []entry.Outpost{left, right} {
		w.Must(w.changeAt(relay, roster.Command{Leave: into}))
	}
	w.pass(time.Hour)
	w.Require(!w.hasRetired(Near, opposite), "the first leaver was not held up")
	w.Require(!w.hasRetired(Near, left) || !w.hasRetired(Near, right), "both relays have retired")
	w.Must(w.changeAt(opposite, roster.Command{Leave: into}))
	w.stopOnceRetired(left, opposite, right)
	w.requireFinality(Near)
}

// All but Near leave a ring of five, in every order, and before they have heard of each other.
func TestNoOrderOfLeaversCutsOneOff(t *testing.T) {
	longtest.Slow(t)
	var try func(order, rest []entry.Outpost)
	try = func(order, rest []entry.Outpost) {
		for i, o := range rest {
			try(append(slices.Clip(order), o), slices.Delete(slices.Clone(rest), i, i+1))
		}
		if len(rest) > 0 || order[0] > 2 { // the ring's mirror image is the same case
			return
		}
		t.Run(fmt.Sprintf("%d", order), func(t *testing.T) {
			w := ringWorld(t, 5, 0)
			for _, o := range order {
				w.Blackout(o, true)
			}
			for _, o := range order {
				w.Must(w.changeAt(o, roster.Command{Leave: w.RichAccount(Near)}))
				w.pass(10 * time.Second)
			}
			w.Heal()
			w.stopOnceRetired(slices.Clone(order)...)
			w.requireFinality(Near)
		})
	}
	try(nil, []entry.Outpost{1, 2, 3, 4})
}

func TestALeaverRetiresOnlyOnceItHasNoLastCopy(t *testing.T) {
	w, lost, paid := leaverHolds(t, 0)
	w.darkenLink(Near, Third, false) // it hears that its last entry is final
	w.pass(10 * time.Minute)
	w.Require(!w.hasRetired(Third, Third), "it has retired with the only copy of a payment")
	w.darkenLink(Third, Near, false)
	w.Await(time.Minute, "the leaver to retire", func() bool { return w.hasRetired(Third, Third) })
	w.Require(w.heldAt(Near, lost) >= paid, "it has retired, and Near lacks the payment")
}

func TestALeaverThatHasRetiredTakesInNoLastCopy(t *testing.T) {
	w := ringWorld(t, 3, 0)
	w.Retire(Third, w.RichAccount(Near))
	w.Await(time.Minute, "the leaver to retire", func() bool { return w.hasRetired(Third, Third) })
	w.darkenLink(Far, Near, true)
	w.darkenLink(Third, Near, true)
	w.darkenLink(Third, Far, true) // so Far goes on sending to it
	paid := w.payUnchecked(Far, w.fromFar(31)).Number
	w.pass(5 * lightTime)
	w.Require(w.heldAt(Third, Far) < paid, "the payment's only other copy is on machines that are called needless")
}

// retireAtOnce has a leaver close its links without handing over its copies, as the previous release does.
func (w *World) retireAtOnce(leaver entry.Outpost) {
	w.t.Helper()
	w.Await(time.Minute, "its last entry to be final", func() bool { return w.summaryAt(leaver).Answer.Roster.Gone.Has(leaver) })
	site := w.summaryAt(leaver).Roster.Site(leaver)
	site.Edition = network.Retired
	w.Must(w.command(leaver, ledger.Control{Roster: &roster.Command{Adopt: []roster.Site{site}}}))
	w.Require(w.hasRetired(leaver, leaver), "it has not retired")
}
