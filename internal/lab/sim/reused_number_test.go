package sim

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/request"
)

func TestAPayerWithAFastClockPaysNoNewHolderOfALostNumber(t *testing.T) {
	longtest.Slow(t)
	w := CalmWorld(t)
	w.opened = nil
	for _, m := range w.Outposts[Far] {
		m.clockOffset += time.Minute
	}
	w.Sim.Run(5 * time.Second)
	w.Must(w.acceptClock(Far))
	w.setLead(20 * time.Hour)
	payer, payee := w.RichAccount(Far), entry.NewAccount(Near, 777)
	open := func(name string) {
		opened := w.requestUnchecked(Near, ledger.Request{Kind: entry.Open, To: payee, Memo: name})
		w.Require(opened.Outcome == ledger.Accepted, "the opening for %s got %+v", name, opened)
		w.Await(10*time.Second, "the opening", func() bool { return w.heldAt(Far, Near) == opened.Number })
		w.Sim.Run(time.Second)
	}
	hold := func(memo string) entry.ID {
		held := w.requestUnchecked(Far, ledger.Request{Kind: entry.Hold, From: payer, To: payee, Amount: 5, Memo: memo, Release: ledger.ReleaseAfter(30 * 24 * time.Hour)})
		w.Require(held.Outcome == ledger.Accepted, "the hold got %+v", held)
		return held.ID(Far)
	}
	capture := func(hold entry.ID) ledger.Answer {
		return w.requestUnchecked(Far, ledger.Request{Kind: request.Capture, From: payer, To: payee, Amount: 5, Of: &hold})
	}

	// Third gets the hold and not the opening, and the other two are lost.
	w.Blackout(Third, true)
	open("The shop")
	sent := w.tapFar(Third)
	forTheShop := hold("For the shop")
	w.Sim.Run(100 * ms)
	w.destroy(Near)
	w.destroy(Far)
	for _, datagram := range sent() {
		w.inject(Third, 0, datagram)
	}
	w.Sim.Run(time.Second)
	w.restore(Near, nil, ledger.Restore{})
	w.restore(Far, nil, ledger.Restore{})
	w.Blackout(Third, false)
	w.count[Near], w.count[Far] = w.recovered(Near).Recovered, w.recovered(Far).Recovered

	open("A stranger")
	got := capture(hold("For the stranger"))
	w.Require(got.Outcome == ledger.Accepted, "the capture of a hold for the stranger got %+v", got)
	got = capture(forTheShop)
	w.Require(got.Reason == request.UnknownPayee, "the capture of the shop's hold got %+v", got)
}
