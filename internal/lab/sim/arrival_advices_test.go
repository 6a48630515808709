package sim

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
)

// missOneStream leaves an outpost with a gap in one stream, while the others go on arriving. They then overtake its advices.
func (w *World) missOneStream(home, stream entry.Outpost, meanwhile func()) {
	w.Blackout(stream, true)
	w.stall(home)
	meanwhile()
	w.pass(3 * time.Minute)
	w.Blackout(stream, false)
}

func TestAdvisedAndArrivedCreditsAddUpUnderLoad(t *testing.T) {
	longtest.Slow(t)
	w := arrivalWorld(t)
	w.Watch()
	w.missOneStream(Far, Third, func() {
		b := w.Bulk(Third, 200)
		b.Requests = append(b.Requests, w.Payment(w.RichAccount(Third), farEarner, wage))
		w.Wait(w.Submit(b))
	})
	w.Await(w.Net.Wall(6*time.Minute), "an advice", func() bool { return w.balanceOf(farEarner).Ahead.Through != 0 })
	w.Blackout(Third, true) // so no later advice can have the second wage
	w.pass(time.Minute)
	w.payWage()
	w.Await(w.Net.Wall(2*lightTime), "both wages", func() bool { return w.balanceOf(farEarner).Available == poor+2*wage })
	w.Blackout(Third, false)
	stop := w.Load(3)
	w.pass(5 * time.Minute)
	stop()
	w.Finish()
	w.Require(w.Checker.Credits() > 100, "too few credits were read")
}

// Debits rely on advices and on later arrivals together. Then the choice may end, and any outposts are lost.
func TestRandomLossesWhileAdvicesAreOvertaken(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	eachHundredthSeed(t, func(t *testing.T, v Variant) {
		s, stop := beginLosses(t, v)
		s.Heal()
		s.Sim.Run(3 * time.Second)
		behind := s.anyOutpost()
		s.ChooseCredit(behind, entry.OnArrival)
		s.missOneStream(behind, (behind+1)%entry.Outpost(len(s.Outposts)), func() {})
		s.pass(2*time.Minute + s.upTo(3*time.Minute))
		for _, rule := range []string{entry.OnceFinal, entry.OnArrival}[:s.rand.IntN(3)] {
			s.ChooseCredit(behind, rule)
			s.pass(s.upTo(time.Minute))
		}
		for _, machines := range s.Outposts {
			if s.rand.IntN(2) == 0 {
				s.lose(pick(s.Sim, machines...))
			}
		}
		s.Heal()
		s.recover()
		stop()
		t.Logf("%+v", s.judge())
	})
}
