package link

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/contacts"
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
	w.until(5*hop, func() bool { return len(w.outposts[earth1].leader.misplanned) > 0 })
	right := newPlan(t, clockOrigin, shifted(steadyContact(0, rate), time.Duration(clockOrigin)))
	right = right.Replacing(w.outposts[earth1].holdings.Contacts, earth1, clockOrigin.Add(w.now()))
	for _, o := range w.outposts {
		o.holdings.Contacts = right
	}
	w.run(time.Minute)
	w.checkPace(rate, hop)
}
