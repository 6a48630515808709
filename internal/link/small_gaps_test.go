package link

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/storage/block"
)

func TestASmallGapClosesOnAShortLinkThatCarriesAHundredthOfItsRate(t *testing.T) {
	t.Parallel()
	w := production(t, 2, 1300*time.Millisecond, true, func(l *network.Link) { l.Rate, l.Loss = 100e6, 0.001 })
	w.rate, w.wordy = 3, 5
	w.run(time.Minute)
	w.setRate(1e6, earth2)
	w.setDark(true, earth1, earth2)
	w.grow(earth1, 12_000)
	w.run(3 * time.Second)
	w.setDark(false, earth1, earth2)
	t.Log(w.until(time.Minute, w.caughtUp()))
}

// The backlog is less than a block, and needs two or three passes.
func TestABacklogCrossesInPassesThatAreShorterThanItsStripe(t *testing.T) {
	t.Parallel()
	const rate = 8000
	for _, planned := range []bool{true, false} {
		list := passes(0, 5*time.Minute, 25*time.Minute, 5*time.Minute, func() int64 { return rate })
		w := newWorld(t, pair(5*time.Minute, rate), 1, 1, Options{})
		w.rate, w.wordy = 0, 10
		if w.follow(newPlan(t, 0, list)); planned {
			w.announce(list)
		}
		w.run(10 * time.Minute)
		w.grow(earth1, block.Size-1)
		t.Log(w.until(3*time.Hour, w.caughtUp()))
	}
}

// A full datagram takes longer than the silence that the network file's rate allows.
func TestAVerySlowContactIsNotTakenForDarkness(t *testing.T) {
	t.Parallel()
	const delay = 1300 * time.Millisecond
	w := production(t, 2, delay, true, func(l *network.Link) { l.Rate, l.Loss = 100e6, 0.001 })
	list := passes(0, 48*time.Hour, 48*time.Hour, delay, func() int64 { return 1500 })
	w.rate = 0
	for _, o := range w.outposts {
		o.holdings.Status = o.holdings.Status[:40]
	}
	w.follow(newPlan(t, 0, list))
	w.announce(list)
	w.run(time.Minute)
	w.grow(earth1, 600)
	caughtUp := w.caughtUp()
	t.Log(w.until(3*time.Minute, func() bool {
		if !w.outposts[earth2].leader.in[earth1].inboundState(w.now()).lit {
			t.Fatalf("at %v the link counts as dark", w.now())
		}
		return caughtUp()
	}))
}

// Every run of losses is longer than an outage's.
func TestAShortLinkThatCarriesAFiftiethOfItsRateShowsIt(t *testing.T) {
	t.Parallel()
	const stated = 5_000_000
	w := production(t, 2, time.Second, true, func(l *network.Link) { l.Rate = stated })
	w.rate = 0
	w.run(30 * time.Second)
	w.setRate(stated/50, earth2)
	w.grow(earth1, 1e7)
	w.run(time.Minute)
	if rate := w.outbound(earth1, earth2).Rate; rate > stated/25 {
		t.Errorf("it is taken to carry %d bit/s, want about %d", rate, stated/50)
	}
}

func TestABacklogCrossesAShortLinkWhoseOppositeIsDark(t *testing.T) {
	t.Parallel()
	w := newWorld(t, pair(time.Second, 500_000), 1, 1, Options{})
	w.run(time.Minute)
	w.setChannelDark(backwardOnly, true)
	w.run(time.Minute)
	w.grow(earth1, 200*block.Size)
	t.Log(w.until(10*time.Minute, w.outposts[earth2].caughtUpWith(w.outposts[earth1])))
}
