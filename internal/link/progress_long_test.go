//go:build long

package link

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/storage/block"
)

// Whatever the link is like and whichever addresses are dead, a backlog arrives, and so do the entries made meanwhile.
func TestALinkThatCarriesDatagramsMakesProgress(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(seed, 0))
			link := network.Link{
				Rate: 30_000 << r.IntN(4), Delay: []time.Duration{time.Second, 20 * time.Second, 2 * time.Minute}[r.IntN(3)],
				Loss: 0.4 * r.Float64(), Burst: float64(2 + r.IntN(20)),
			}
			receivers := r.IntN(2) == 0
			w := production(t, 2, link.Delay, receivers, func(l *network.Link) { l.Rate, l.Loss, l.Burst = link.Rate, link.Loss, link.Burst })
			delivers := float64(link.Rate) / 8 * (1 - link.Loss)
			w.rate, w.outposts[earth1].share, w.outposts[earth2].share = 0.3*r.Float64()*delivers/plainBytes, 1, 0
			w.run(5 * time.Minute)
			far := w.outposts[earth2]
			for _, i := range r.Perm(4)[:r.IntN(3)] {
				far.blocked = append(far.blocked, network.Destination(i-1))
			}
			t.Logf("%d bit/s, %v, loss %.2f in runs of %v, receivers %t, %v blocked, %.0f entries a second", link.Rate, link.Delay, link.Loss, link.Burst, receivers, far.blocked, w.rate)
			w.grow(earth1, 300*delivers/blockBytes)
			for range r.IntN(3) {
				w.run(time.Duration(1+r.IntN(5)) * time.Minute)
				w.outposts[r.IntN(2)].killLeader(time.Second)
			}
			t.Log("the backlog took", w.until(3*time.Hour, w.caughtUp()))
			t.Log("what was made meanwhile took", w.until(3*time.Hour, w.caughtUp()))
		})
	}
}

var progressSeeds = flag.Uint64("progress-seeds", 12, "how many seeds TestTheOldestEntryCrossesAnyLinkThatCarriesDatagrams runs")

// Each seed draws a link that is slower than stated, lit only in passes, or both, with any memos, plan and changes of leader.
// Its backlog is a few passes' worth, or less than a block.
func TestTheOldestEntryCrossesAnyLinkThatCarriesDatagrams(t *testing.T) {
	t.Parallel()
	for seed := range *progressSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(seed, 1))
			delay := []time.Duration{time.Second, 20 * time.Second, 3 * time.Minute}[r.IntN(3)]
			truth, slower, loss := int64(4000)<<r.IntN(4), []int64{1, 1, 5, 30}[r.IntN(4)], 0.2*r.Float64()
			net := network.Scaled(2, 3)
			net.Speed = []float64{1, 60}[seed%2]
			for i := range net.Links {
				l := &net.Links[i]
				l.Delay, l.Rate, l.Loss, l.MTU = delay, truth*slower, loss, []int{0, 576}[seed/2%2]
			}
			w := newWorld(t, net, 2, seed, Options{})
			w.rate, w.wordy = 0, []int{1, 10, 60}[r.IntN(3)]
			for _, o := range w.outposts {
				o.holdings.Status = o.holdings.Status[:40]
			}
			w.run(delay + 2*time.Minute) // to hear a report
			w.setRate(truth, earth2)

			lit := time.Duration(30+r.IntN(300)) * time.Second
			period := lit + time.Duration(r.IntN(2)*r.IntN(600))*time.Second
			schedule := func(first time.Duration) []contacts.Contact {
				return passes(w.now()+first, lit, period, delay, func() int64 { return truth * slower })
			}
			w.follow(newPlan(t, 0, schedule(0)))
			plan := []string{"no", "a right", "a wrong"}[r.IntN(3)]
			if plan != "no" {
				w.announce(schedule(map[string]time.Duration{"a wrong": lit}[plan]))
			}
			reign := time.Duration(r.IntN(2)*(5+r.IntN(20))) * time.Minute
			var failOver func()
			failOver = func() {
				w.outposts[r.IntN(2)].killLeader(failoverGap)
				w.after(reign, failOver)
			}
			if reign > 0 {
				w.after(reign, failOver)
			}

			const sending = 20 * time.Minute // of the link, with its gaps
			perSecond := float64(truth) / 8 * (1 - loss) * float64(lit) / float64(period) / (plainBytes * float64(w.wordy))
			w.grow(earth1, 1+perSecond*sending.Seconds())
			w.rate, w.outposts[earth1].share, w.outposts[earth2].share = perSecond/100, 1, 0
			t.Logf("%vx, %v away, 1/%d of the stated rate at %d bit/s, loss %.2f, lit for %v in %v, %s plan, entries %d times as long, leaders for %v",
				net.Speed, delay, slower, truth, loss, lit, period, plan, w.wordy, reign)
			t.Log("the backlog took", w.until(12*sending, w.caughtUp()))
			t.Log("what was made meanwhile took", w.until(12*sending, w.caughtUp()))
		})
	}
}

// Four blocks are too large for a group, and one is too large for a stripe at this loss.
func TestLongMemosCrossALinkThatCarriesATwentiethOfItsRate(t *testing.T) {
	t.Parallel()
	w := newWorld(t, pair(2*time.Minute, 1e6), 1, 1, Options{})
	w.rate, w.wordy = 0, 100
	w.run(5 * time.Minute)
	w.setRate(50_000, earth2)
	w.grow(earth1, 4*block.Size)
	t.Log(w.until(time.Hour, w.caughtUp()))
}

// returnsVerySlow is a narrow channel that has just come back with a backlog, at a twentieth of its stated rate.
func returnsVerySlow(t *testing.T) *world {
	t.Parallel()
	const stated = 250_000
	w := newWorld(t, pair(marsLight, stated), 1, 1, Options{})
	w.rate = peakRate / 20
	w.run(marsLight + 3*time.Minute)
	w.setChannelDark(bothWays, true)
	w.run(2 * marsLight)
	w.grow(earth1, 2e6)
	w.advise(earth1, earth2, 1<<40, marsAccounts)
	w.setRate(stated/20, earth2)
	w.run(marsLight)
	w.setChannelDark(bothWays, false)
	return w
}

// A round trip tells the sender the true rate, and a light time later the oldest entries should be arriving.
func TestACatchUpGetsGoingOnAVerySlowLink(t *testing.T) {
	const limit = 3*marsLight + 2*time.Minute
	w := returnsVerySlow(t)
	far := w.outposts[earth2]
	before := far.streams().Count(earth1)
	atMost(t, "the backlog's first entry in order", w.until(24*time.Hour, func() bool { return far.streams().Count(earth1) > before }), limit)
}

// The sender needs one round trip to learn that its live stripes are all lost. The limit is TestFullTrouble's.
func TestLiveEntriesWaitOneRoundTripOnAVerySlowLink(t *testing.T) {
	w := returnsVerySlow(t)
	w.watch()
	w.run(3 * time.Hour)
	far := w.outposts[earth2]
	atMost(t, "the live p99 beyond light time", far.lateness(far.seen, 0.99), 2*marsLight+2*time.Minute)
}
