package link

import (
	"fmt"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/network"
)

func TestEachLaneGetsAThird(t *testing.T) {
	t.Parallel()
	w := newWorld(t, pair(2*time.Minute, 250_000), 1, 1, Options{})
	w.rate = 30_000 // 50 kB/s from earth-1, on a link of 31
	w.grow(earth1, 5e6)
	w.run(5 * time.Minute)
	before := w.outbound(earth1, earth2)
	w.run(10 * time.Minute)
	after := w.outbound(earth1, earth2)
	const capacity = 250_000 / 8 * 600
	for lane, sent := range []uint64{after.SentLive - before.SentLive, after.SentBacklog - before.SentBacklog} {
		if share := float64(sent) / capacity; share < 0.32 {
			t.Errorf("lane %d had %.2f of the link", lane, share)
		}
	}
	w.rate = 0
	w.until(time.Hour, w.caughtUp())
}

// The money, which advices carry, and the watermarks must not queue behind the live entries.
func TestNeitherLaneStarvesWhenLiveEntriesAloneWouldFillTheLink(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	const delay, rate, minutes = 2 * time.Minute, 250_000, 10
	w := newWorld(t, pair(delay, rate), 1, 1, Options{})
	w.rate = 30_000 // 50 kB/s from earth-1, on a link of 31
	w.grow(earth1, 5e6)
	w.run(5 * time.Minute)
	before, began := w.outbound(earth1, earth2), w.now()
	for w.now() < began+minutes*time.Minute {
		w.advise(earth1, earth2, 1<<40, 100)
		written, far := entry.Stamp(w.now()), w.outposts[earth2]
		w.until(delay+time.Minute, func() bool { return len(far.advices) > 0 && far.advices[len(far.advices)-1].Through == written })
		atMost(t, "the watermark's age", w.now()-time.Duration(far.watermarks[2*int(earth1)].Clock), delay+time.Minute)
	}
	after, capacity := w.outbound(earth1, earth2), rate/8*(w.now()-began).Seconds()
	live, backlog := float64(after.SentLive-before.SentLive)/capacity, float64(after.SentBacklog-before.SentBacklog)/capacity
	if live < 0.32 || backlog < 0.6 {
		t.Errorf("live entries had %.2f of the link, and the backlog %.2f", live, backlog)
	}
	w.rate = 0
	w.until(time.Hour, w.caughtUp())
}

func TestTrafficThatOutrunsALinkKeepsArrivingInOrder(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	const rate, span = 250_000, 10 * time.Minute
	for _, delay := range []time.Duration{time.Second, 2 * time.Minute} {
		w := newWorld(t, pair(delay, rate), 1, 1, Options{GroupBlocks: 32})
		w.rate = 30_000 // 44 kB/s from earth-1, on a link of 31
		w.run(8 * time.Minute)
		far := w.outposts[earth2]
		before := far.streams()[earth1]
		w.run(span)
		after := far.streams()[earth1]
		shareOf := func(n entry.Number) float64 { return float64(n) * blockBytes * 8 / rate / span.Seconds() }
		if all, inOrder := shareOf(after.Size()-before.Size()), shareOf(after.Prefix()-before.Prefix()); all < 0.8 || inOrder < 0.6 {
			t.Errorf("%v away, what came took only %.2f of the link, and what came in order %.2f", delay, all, inOrder)
		}
		atMost(t, "the watermark's age", w.now()-time.Duration(far.watermarks[2*int(earth1)].Clock), delay+time.Minute)
		w.rate = peakRate
		w.until(time.Hour, w.caughtUp())
		w.run(2*delay + time.Minute)
		w.watch()
		w.run(5 * time.Minute)
		atMost(t, "p99 once the load has fallen", w.finalityLateness(), 15*time.Second)
	}
}

// Earth-1 relays earth-2's stream to Luna, whose link has a backlog. Bytes on the link count for nothing unless Luna can read them.
func TestNewEntriesCanBeReadBesideABacklogAtAnyLoad(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	const delay, rate, span = 2 * time.Minute, 500_000, 5 * time.Minute
	// Both are shares of the link, at a stored block's size. The lightest load fits, so all of it must come.
	for load, least := range map[float64]float64{0.38: 0.37, 0.75: 0.2, 4: 0.2} {
		t.Run(fmt.Sprint(load), func(t *testing.T) {
			t.Parallel()
			net := network.Scaled(3, 1)
			net.Links = nil
			for _, l := range []network.Link{{To: earth2, Delay: time.Second, Rate: 100e6}, {To: luna, Delay: delay, Rate: rate, Loss: 0.02}} {
				back := l
				back.From, back.To = l.To, earth1
				net.Links = append(net.Links, l, back)
			}
			w := newWorld(t, net, 1, 1, Options{GroupBlocks: 32})
			home, far := w.outposts[earth2], w.outposts[luna]
			const perSecond = rate / 8 / blockBytes
			w.rate, home.share, w.outposts[earth1].share, far.share = load*perSecond, 1, 0, 0
			w.grow(earth2, 2e7, earth1)
			w.run(span)
			first, inOrder := home.streams().Count(earth2), far.streams().Count(earth2)
			w.run(span)
			last := home.streams().Count(earth2)
			w.run(delay + time.Minute)
			if got := float64(far.readable[earth2].After(first).UpTo(last).Size()) / perSecond / span.Seconds(); got < least {
				t.Errorf("the new entries that can be read took %.2f of the link, want %.2f", got, least)
			}
			if got := float64(far.streams().Count(earth2)-inOrder) / perSecond / (span + delay + time.Minute).Seconds(); got < 0.3 {
				t.Errorf("the backlog advanced by %.2f of the link", got)
			}
		})
	}
}

func TestAnOverloadedLinkBoundsWhatWaitsBehindAGap(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	const delay, rate, bound = time.Minute, 250_000, 4 << 20
	for _, mute := range []bool{false, true} {
		w := newWorld(t, pair(delay, rate), 1, 1, Options{AheadBytes: bound})
		w.rate = 30_000
		w.grow(earth1, 2e7)
		backlog := w.outposts[earth1].streams().Count(earth1)
		w.model(earth2, earth1).Weather.Dark = mute
		w.run(30 * time.Minute)
		inFlight := rate / 8 * (2*delay + time.Minute).Seconds() / 2
		if ahead := float64(w.outposts[earth2].streams()[earth1].After(backlog).Size()) * plainBlockBytes; ahead < bound/2 || ahead > bound+inFlight {
			t.Errorf("mute %t: %.0f bytes wait behind the gap, where the bound is %d", mute, ahead, bound)
		}
	}
}

// The bound is 4 MiB here, where a replica's is 2 GiB.
func TestKnownIssueLiveEntriesPauseOnceTooManyWaitBehindAGap(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	w := newWorld(t, pair(time.Minute, 250_000), 1, 1, Options{AheadBytes: 4 << 20})
	w.rate = 30_000
	w.grow(earth1, 2e7)
	backlog := w.outposts[earth1].streams().Count(earth1)
	arrivedIn := func(d time.Duration) int {
		ahead := func() int { return int(w.outposts[earth2].streams()[earth1].After(backlog).Size()) }
		before := ahead()
		w.run(d)
		return ahead() - before
	}
	if arrivedIn(15*time.Minute) == 0 {
		t.Fatal("no live entry went ahead of the backlog")
	}
	later := arrivedIn(5 * time.Minute)
	knowntest.ExpectFailure(t, later > 0, "%d live entries arrived in five minutes", later)
}

// The link is overloaded only while the burst lasts. What was passed over then must not wait an hour for the backlog.
func TestABurstBesideABacklogGoesAheadOnceItIsOver(t *testing.T) {
	t.Parallel()
	w := newWorld(t, pair(2*time.Minute, 100_000), 1, 1, Options{})
	home, far := w.outposts[earth1], w.outposts[earth2]
	w.rate = 10
	w.grow(earth1, 1e7)
	w.run(5 * time.Minute)
	burst := entry.Range{First: home.streams().Count(earth1) + 1}
	w.rate = 30_000
	w.run(30 * time.Second)
	w.rate, burst.Last = 10, home.streams().Count(earth1)
	t.Log(w.until(12*time.Minute, func() bool { return far.readable[earth1].Covers(burst) }))
}
