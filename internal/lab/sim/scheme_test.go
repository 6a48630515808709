package sim

import (
	"fmt"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/request"
)

// eachSchemeSeed runs a fifth of the seeds that the shops' own tests do, which cover much of the same ground.
func eachSchemeSeed(t *testing.T, run func(*testing.T, Variant)) {
	longtest.Slow(t)
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+max(*seeds/50, 1); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			run(t, Variant{Seed: seed, Speed: network.DefaultSpeed, Shops: true, Scheme: true})
		})
	}
}

// TestRandomSchemes has every kind of fault, and credits that clear ahead.
func TestRandomSchemes(t *testing.T) {
	eachSchemeSeed(t, func(t *testing.T, v Variant) {
		v.Dated, v.Details = v.Seed%4 == 0, v.Seed%5 < 2
		RunStorm(t, v, []func(*Storm, *Machine) []Fault{(*Storm).roughFaults, (*Storm).creditFaults}[v.Seed%2])
	})
}

// TestRandomSchemeRestores loses whole outposts too.
func TestRandomSchemeRestores(t *testing.T) {
	eachSchemeSeed(t, func(t *testing.T, v Variant) {
		v.Dated = v.Seed%5 == 0
		t.Logf("%+v", runLosses(t, v, []func(*Storm, *Machine) []Fault{nil, (*Storm).creditFaults}[v.Seed%2], func(*World) {}))
	})
}

// TestRandomSchemesWithRetirements has outposts join and leave meanwhile.
func TestRandomSchemesWithRetirements(t *testing.T) {
	eachSchemeSeed(t, func(t *testing.T, v Variant) {
		sim, begun := loop.NewSim(v.Seed), false
		v.Dated, v.Details = v.Seed%2 == 1, v.Seed%3 == 1
		RunStormOn(t, v, sim, growingNetwork(sim, v, 3), func(s *Storm, _ *Machine) []Fault {
			if !begun {
				begun = true
				s.changeRoster(3 * time.Second)
			}
			return []Fault{{"nothing", func() {}}, {"heal all for a while", func() { s.Heal(); sim.Run(s.upTo(2 * time.Second)) }}}
		})
	})
}

// restoreWithTail has Near accept some requests that only its last disk keeps, restores it from that disk, and sends them again.
func (w *World) restoreWithTail(tail ...ledger.Request) ledger.Receipt {
	w.Blackout(Near, true)
	last, _ := w.lastDiskWithTail(&ledger.Batch{Requests: tail})
	disk := w.salvageLastDisk(last)
	w.destroy(Near)
	w.restore(Near, disk, ledger.Restore{})
	w.Blackout(Near, false)
	w.recovered(Near)
	again, err := w.offer(Near, &ledger.Batch{Requests: tail})
	w.Must(err)
	for _, a := range again.Answers {
		w.Require(a.Outcome == ledger.Accepted && a.Replayed && a.Incarnation != 0, "the tail is answered with %+v", again.Answers)
		w.count[Near] = a.Number
	}
	return again
}

func TestAReturnFromAFrozenAccountIsMadeAgainFromALastDisk(t *testing.T) {
	longtest.Slow(t)
	w := CalmWorld(t)
	payer, frozen := entry.NewAccount(Near, 1), entry.NewAccount(Near, 2)
	why, _ := entry.ParseReturnReason("AC06")
	back := func(id entry.ID, key string) ledger.Request {
		return ledger.Request{Kind: request.Return, From: frozen, To: payer, Amount: 30, Of: &id, Why: why, Key: key}
	}
	again := w.restoreWithTail(
		ledger.Request{From: payer, To: frozen, Amount: 45, Key: "paid"},
		ledger.Request{Kind: entry.Freeze, From: frozen, Key: "freeze"},
		back(entry.ID{Stream: Near, Number: w.ledgerOf(w.Leader(Near)).Count(Near) + 1}, "back"),
		ledger.Request{From: payer, To: frozen, Amount: 1, Key: "later"})
	second, err := w.offer(Near, &ledger.Batch{Requests: []ledger.Request{back(again.Answers[0].ID(Near), "twice")}})
	w.Must(err)
	w.Require(second.Answers[0].Reason == request.ExceedsPayment, "a second return gets %+v", second.Answers[0])
	w.Require(w.balanceOf(frozen).Available == poor+16, "the frozen account has %+v", w.balanceOf(frozen))
	w.requireOneLedger()
}
