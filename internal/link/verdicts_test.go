package link

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab/emulator"
)

// steadyContact is both directions between the first two outposts, lit for good at a rate.
func steadyContact(from time.Duration, rate int64) []contacts.Contact {
	list := shifted(twoWay(earth1, earth2, 0, 24*60), from)
	for i := range list {
		list[i].Rate = rate
	}
	return list
}

// checkPace gives a link a backlog, and checks that it is never sent more than a trial of a rate.
func (w *world) checkPace(rate int64, d time.Duration) {
	w.t.Helper()
	w.grow(earth1, 2*d.Seconds()*float64(rate)/8/blockBytes)
	for end := w.now() + d; w.now() < end; w.run(10 * time.Second) {
		if pace := w.outposts[earth1].leader.out[0].pace; float64(pace) > trialPace*float64(rate) {
			w.t.Fatalf("after %v, a contact of %d bit/s is sent %d", w.now(), rate, pace)
		}
	}
}

func TestARightPlanStandsThoughTheFileOverstatesTheLoss(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	const rate = 32_000
	w := production(t, 2, hop, true, func(l *network.Link) { l.Loss = 0.15 })
	w.rate = 0
	for id := range w.models {
		truth, _ := w.net.Link(id)
		truth.Rate, truth.Loss = rate, 0.02
		w.models[id] = emulator.NewModel(truth, 1, 1)
	}
	w.announce(steadyContact(0, rate))
	w.run(time.Minute)
	w.checkPace(rate, time.Hour)
}

func TestAVerdictOnAPlanEndsWithThatPlan(t *testing.T) {
	t.Parallel()
	const rate = 100_000
	w := production(t, 2, hop, true, nil)
	w.rate = 0
	w.announce(steadyContact(24*time.Hour, rate))
	w.until(5*hop, func() bool { return len(w.outposts[earth1].leader.verdicts.misplanned) > 0 })
	right := newPlan(t, clockOrigin, shifted(steadyContact(0, rate), time.Duration(clockOrigin)))
	right = right.Replacing(w.outposts[earth1].holdings.Contacts, earth1, clockOrigin.Add(w.now()))
	for _, o := range w.outposts {
		o.holdings.Contacts = right
	}
	w.run(time.Minute)
	w.checkPace(rate, hop)
}

// The uplink's passes come at other times than were booked, and never while the downlink is up.
func TestASenderLearnsOfOneWayPassesInItsGaps(t *testing.T) {
	t.Parallel()
	for _, start := range []float64{15, 20} { // the second kind ends just as it should have begun
		down := pass(earth2, earth1, 5, 10)
		w := newWorld(t, pair(hop, passRate), 1, 1, Options{})
		w.rate = 0
		w.follow(newPlan(t, 0, every(30, pass(earth1, earth2, start, start+10), down)))
		w.announce(every(30, pass(earth1, earth2, 0, 10), down))
		w.grow(earth1, 10)
		t.Log(w.until(time.Hour, w.caughtUp()))
	}
}

func TestShortPassesInAGapAreNoticed(t *testing.T) {
	t.Parallel()
	for _, planned := range [][]contacts.Contact{
		steadyContact(24*time.Hour, passRate), every(4, twoWay(earth1, earth2, 0.65, 0.98)), every(4, twoWay(earth1, earth2, 1.35, 1.68)),
	} {
		w := newWorld(t, pair(hop, passRate), 1, 1, Options{})
		w.rate = 0
		w.follow(newPlan(t, 0, every(4, twoWay(earth1, earth2, 1, 1.33))))
		w.announce(planned)
		w.grow(earth1, 10)
		w.until(time.Hour, w.caughtUp())
	}
}

func TestRestartsAndAPauseInAGapDoNotProveThePlanWrong(t *testing.T) {
	t.Parallel()
	plan := every(120, twoWay(earth1, earth2, 0, 10))
	w := newWorld(t, pair(hop, passRate), 1, 1, Options{})
	w.follow(newPlan(t, 0, plan))
	w.announce(plan)
	w.run(8 * time.Minute)
	w.holdBack(2*time.Minute, 20*time.Minute)
	for range 3 {
		w.run(10 * time.Minute)
		for _, o := range w.outposts {
			if len(o.leader.verdicts.misplanned) > 0 {
				t.Fatalf("at %v, %d takes the plan for wrong", w.now(), o.id)
			}
		}
		w.outposts[earth2].killLeader(failoverGap)
	}
}
