package link

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/link/frame"
	"meridian.example/meridian/internal/link/policy"
	"meridian.example/meridian/internal/storage/block"
)

var linkSeeds = flag.Uint64("link-seeds", 2, "how many seeds TestAnyLinkDeliversNearItsFloor runs")

// deliver gives earth-1 a backlog that would take sending at the stated rate. It returns how long that
// takes to cross, and the least that the true link allows.
func (w *world) deliver(sending time.Duration) (took, floor time.Duration) {
	link, _ := w.net.Link(outward)
	start, unsent := w.now(), sending.Seconds()*float64(link.Rate)/8
	w.grow(earth1, unsent/blockBytes)
	caughtUp := w.outposts[earth2].caughtUpWith(w.outposts[earth1])
	took = w.until(200*sending+4*link.Delay, func() bool {
		if unsent > 0 {
			unsent += w.rate*share(earth1)*blockBytes - w.capacity(outward)
			floor = w.now() - start + w.models[outward].At(w.now()).Delay
		}
		return caughtUp()
	})
	return took, floor
}

// passes gives both directions a contact in each period, for two days.
func passes(first, lit, period, delay time.Duration, rate func() int64) (list []contacts.Contact) {
	for at := first; at < 48*time.Hour; at += period {
		c := contacts.Contact{Link: outward, Start: entry.Time(at), End: entry.Time(at + lit), Rate: rate(), Delay: delay}
		back := c
		back.Link = network.LinkID{From: earth2, To: earth1}
		list = append(list, c, back)
	}
	return list
}

// Each seed draws a true rate, loss, delay and rhythm of outages, and a plan that has nothing to do with them.
func TestAnyLinkDeliversNearItsFloor(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const stated, multiple = 200_000, 1.5
	for seed := range *linkSeeds {
		r := rand.New(rand.NewPCG(seed, 0))
		minutes := func(least, most int) time.Duration {
			return time.Duration(60*least+r.IntN(60*(most-least))) * time.Second
		}
		delay, slower, loss := minutes(3, 40), []int64{1, 1, 2, 5, 20}[r.IntN(5)], []float64{0, 0.02, 0.1, 0.4}[r.IntN(4)]
		lit := minutes(1, 75)
		outages := rhythm{lit, scale(lit, r.Float64()), []direction{"", bothWays, forwardOnly, backwardOnly}[r.IntN(4)]}
		var plan []contacts.Contact
		if r.IntN(2) == 0 {
			plan = passes(minutes(0, 60), minutes(5, 30), minutes(40, 120), minutes(3, 40), func() int64 { return stated + r.Int64N(stated) })
		}
		speed := []float64{1, 60}[seed%2]
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			net := pair(22*time.Minute, stated)
			net.Speed = speed
			w := newWorld(t, net, 1, seed, Options{GroupBlocks: 32})
			w.rate = 4
			for _, o := range w.outposts {
				o.holdings.Status = o.holdings.Status[:40]
			}
			w.setDelay(delay, earth2)
			w.run(delay + 2*time.Minute) // to hear a report
			w.setRate(stated/slower, earth2)
			for _, m := range w.models {
				m.Weather.Loss = loss
			}
			if outages.way != "" {
				outages.start(w)
			}
			w.announce(shifted(plan, w.now()))
			took, floor := w.deliver(40 * time.Minute / time.Duration(min(slower, 4)))
			t.Logf("seed %d, %vx, %v away, 1/%d of the rate, loss %v, outages %v, %d contacts: %v where the floor is %v", seed, speed, delay, slower, loss, outages, len(plan), took, floor)
			limit := scale(floor, multiple) + 2*delay
			withinLimit(t, took, limit)
		})
	}
}

// backlogged is a pair whose far end has about half of each group of a backlog, because the link has
// turned lossy and then gone dark.
func backlogged(t *testing.T, replicas int) *world {
	w := newWorld(t, pair(2*time.Minute, 500_000), replicas, 1, Options{GroupBlocks: 32})
	w.rate = 0
	w.run(5 * time.Minute)
	w.model(earth1, earth2).Weather.Loss = 0.5
	w.grow(earth1, 8*32*4096)
	w.run(110 * time.Second)
	w.setDark(true, earth1, earth2)
	w.model(earth1, earth2).Weather.Loss = 0.02
	w.run(3 * time.Minute)
	return w
}

func (r *replica) keptShards() (shards int) {
	for _, g := range r.keeper.store.Groups {
		shards += g.Shards - g.Lacks
	}
	return shards
}

func TestKeptShardsOutlastARestartAndMayBeLost(t *testing.T) {
	t.Parallel()
	for _, wiped := range []bool{false, true} {
		w := backlogged(t, 1)
		far := w.outposts[earth2]
		before := far.leader.keptShards()
		if wiped {
			_ = far.leader.disk.RemoveAll("shards")
		}
		far.killLeader(failoverGap)
		w.run(time.Minute)
		if after := far.leader.keptShards(); before < 1000 || wiped != (after == 0) || !wiped && after != before {
			t.Errorf("wiped is %v, and %d shards became %d", wiped, before, after)
		}
		w.setDark(false, earth1, earth2)
		w.until(10*time.Minute, w.caughtUp())
		w.run(time.Minute)
		if files, _ := far.leader.disk.List("shards"); len(files) > 0 {
			t.Errorf("%d files are left", len(files))
		}
	}
}

func TestAGroupThatOnlyAFollowerHasWholeIsForwarded(t *testing.T) {
	t.Parallel()
	w := newWorld(t, pair(10*time.Minute, 500_000), 2, 1, Options{GroupBlocks: 32})
	w.rate = 0
	w.run(35 * time.Minute)
	far := w.outposts[earth2]
	far.replicas[1].Forward = far.leader.AcceptForwarded
	w.grow(earth1, 2*32*4096)
	w.run(time.Minute)
	w.setDark(true, earth1, earth2)
	far.replicas = far.replicas[1:] // the leader hears nothing
	w.until(18*time.Minute, w.caughtUp())
}

func TestGroupsWaitOnDiskWhileTheInboxIsFull(t *testing.T) {
	t.Parallel()
	w := newWorld(t, pair(time.Minute, 2e6), 1, 1, Options{InboxBytes: 2 << 20, GroupBlocks: 32})
	w.rate = 0
	w.run(3 * time.Minute)
	far := w.outposts[earth2]
	far.stalled = true
	w.grow(earth1, 20*32*4096)
	w.run(4 * time.Minute)
	w.setDark(true, earth1, earth2)
	w.run(2 * time.Minute)
	far.stalled = false
	w.until(time.Minute, w.caughtUp())
	if dropped := far.leader.Status().Refused.Overflow; dropped > 0 {
		t.Errorf("%d pieces were dropped", dropped)
	}
}

func TestGroupsEndWhenARestoreTakesTheirEntriesAway(t *testing.T) {
	t.Parallel()
	w := newWorld(t, pair(5*time.Minute, 500_000), 1, 1, Options{GroupBlocks: 8})
	w.rate = 0
	w.run(6 * time.Minute)
	w.grow(earth1, 2e6)
	o := w.outposts[earth1]
	s := o.leader.out[0]
	w.until(5*time.Minute, func() bool { return s.repair.lastReason == policy.Extra })
	o.holdings.Streams = make(fakeStreams, 2)
	w.run(time.Minute) // the world fails the test if what is no longer held is asked for
	if len(s.repair.backlog.groups) > 0 {
		t.Errorf("%d groups go on", len(s.repair.backlog.groups))
	}
}

func TestAGroupThatIsTooLargeForSmallDatagramsIsHalved(t *testing.T) {
	t.Parallel()
	net := pair(time.Second, 20e6)
	for i := range net.Links {
		net.Links[i].MTU = 1000
	}
	w := newWorld(t, net, 1, 1, Options{})
	w.run(30 * time.Second)
	w.grow(earth1, 2*256*4096)
	w.until(time.Minute, w.caughtUp())
	if sent := w.outposts[earth1].leader.out[0].paced.Sent[frame.Group].Load(); sent < 5e6 {
		t.Errorf("only %d bytes went in groups", sent)
	}
}

func TestASlowLinkIsSentItsStatedRateAndShowsItsTrueOne(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	const rate = 500_000
	w := newWorld(t, pair(time.Minute, rate), 2, 1, Options{GroupBlocks: 32})
	near, model := w.outposts[earth1], w.model(earth1, earth2)
	w.run(3 * time.Minute)
	w.grow(earth1, 1e8)
	for _, truth := range []int64{rate / 2, rate / 6, 4 * rate} {
		model.Weather.Rate = truth
		near.killLeader(failoverGap)
		w.run(6 * time.Minute)
		near.knows(outward, time.Minute, min(truth, rate))
		if share := float64(w.bytesSent(outward, time.Minute)) * 8 / 60 / rate; share < 0.97 || share > 1.001 {
			t.Errorf("the link is sent %.3f of the file's rate", share)
		}
	}
}

func TestOnlyAnEmulatedLinkIsCapped(t *testing.T) {
	for speed, want := range map[float64]bool{1: false, 60: true} {
		net := pair(time.Second, 10e9)
		net.Speed = speed
		s := newWorld(t, net, 1, 1, Options{}).outposts[earth1].replicas[0].out[0]
		if capped := s.pace < 10e9; capped != want {
			t.Errorf("at speed %v the pace is %d", speed, s.pace)
		}
	}
}

func TestABusyStreamDoesNotWaitForWholeBlocks(t *testing.T) {
	t.Parallel()
	lateness := func(perSecond float64) time.Duration {
		w := production(t, 2, 1300*time.Millisecond, true, func(l *network.Link) { l.Rate = 100e6 })
		w.rate = perSecond / share(earth1)
		w.run(time.Minute)
		return w.finalityLateness()
	}
	light := lateness(100)
	for perSecond, more := range map[float64]time.Duration{1100: 0, 3000: 0, 5000: 2 * time.Second} {
		atMost(t, fmt.Sprint("p99 at ", perSecond), lateness(perSecond), light+more)
	}
}

// Passes that come 20 minutes late are over before a light time of 22 can tell of them.
func TestAPlanThatIsAlwaysWrongIsNotObeyed(t *testing.T) {
	longtest.Only(t)
	if testing.Short() {
		t.Skip("it runs on one thread, and takes 20 minutes under the race detector")
	}
	t.Parallel()
	const delay, rate = 22 * time.Minute, 100_000
	planned := passes(0, 15*time.Minute, 40*time.Minute, delay, func() int64 { return rate })
	wait := func(plan []contacts.Contact) time.Duration {
		w := newWorld(t, pair(delay, rate), 1, 1, Options{GroupBlocks: 16})
		w.rate = 20
		w.run(delay + 2*time.Minute)
		w.follow(newPlan(t, entry.Time(w.now()), shifted(planned, w.now()+20*time.Minute)))
		w.announce(shifted(plan, w.now()))
		took, _ := w.deliver(30 * time.Minute)
		return took
	}
	atMost(t, "delivery", wait(planned), scale(wait(nil), 1.2)+2*delay)
}

func TestAPlanIsObeyedOnceItIsRightAgain(t *testing.T) {
	t.Parallel()
	planned := every(20, twoWay(earth1, earth2, 0, 8))
	w := newWorld(t, pair(hop, passRate), 1, 1, Options{})
	w.rate = 20
	w.follow(newPlan(t, 0, append(twoWay(earth1, earth2, 10, 15), planned...)))
	w.announce(planned)
	for _, step := range []struct {
		at    time.Duration
		rests bool
	}{{9, true}, {17, false}, {35, false}, {55, true}} {
		w.run(step.at*time.Minute - w.now())
		if got := w.outposts[earth1].leader.out[0].state; (got == resting) != step.rests {
			t.Errorf("at minute %d the state is %v", step.at, got)
		}
	}
}

func TestAPlannedRateIsOverruledOnlyIfItIsTooLow(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const delay, rate, planned = 5 * time.Minute, 400_000, 50_000
	wait := func(file, truth int64, plan []contacts.Contact, sending time.Duration) (took time.Duration, offered float64) {
		w := newWorld(t, pair(delay, file), 1, 1, Options{GroupBlocks: 16})
		w.rate = 20
		w.setRate(truth, earth2)
		w.announce(plan)
		w.run(delay + 2*time.Minute)
		before := w.models[outward].Counters.Sent.Bytes
		took, _ = w.deliver(sending)
		return took, 8 * float64(w.models[outward].Counters.Sent.Bytes-before) / took.Seconds()
	}
	plan := passes(0, 48*time.Hour, 48*time.Hour, delay, func() int64 { return planned })
	unplanned, _ := wait(rate, rate, nil, 25*time.Minute)
	wrong, _ := wait(rate, rate, plan, 25*time.Minute)
	atMost(t, "delivery with too low a rate", wrong, scale(unplanned, 1.2)+2*delay)

	filed, _ := wait(planned, planned, nil, 40*time.Minute)
	right, offered := wait(rate, planned, plan, 5*time.Minute)
	if atMost(t, "delivery with the right rate", right, scale(filed, 1.1)); offered > trialPace*planned {
		t.Errorf("a link whose plan is right was sent %.0f bit/s", offered)
	}
}

func TestWhatWaitedThroughABlackoutIsSentOldestFirst(t *testing.T) {
	t.Parallel()
	const delay = 2 * time.Minute
	w := newWorld(t, pair(delay, 250_000), 1, 1, Options{GroupBlocks: 64})
	w.rate = 0
	w.run(2 * delay)
	w.setChannelDark(bothWays, true)
	w.run(2 * delay)
	w.grow(earth1, 4096*block.Size)
	w.run(3 * delay)
	w.setChannelDark(bothWays, false)
	w.run(delay + 30*time.Second)
	s := w.outposts[earth1].leader.out[0]
	w.until(delay, func() bool { return s.state != silent })
	if newest := slices.MaxFunc(s.repair.backlog.groups, func(a, b *sentGroup) int { return cmp.Compare(a.cell.Middle, b.cell.Middle) }); newest.Urgent {
		t.Errorf("the newest of %d groups goes ahead of the oldest, though it has no live entries", len(s.repair.backlog.groups))
	}
}

// The sender can't know whether its link is back. If so, and it is slow, a large group would hold up these entries for long.
func TestTheNewestEntriesStayInSmallGroupsWhileALinkSeemsDark(t *testing.T) {
	t.Parallel()
	const delay = 2 * time.Minute
	w := newWorld(t, pair(delay, 500_000), 1, 1, Options{})
	w.rate, w.outposts[earth1].share, w.outposts[earth2].share = 1000, 1, 0
	w.run(2 * delay)
	w.setChannelDark(bothWays, true)
	s := w.outposts[earth1].leader.out[0]
	for end := w.now() + 10*delay; w.now() < end; w.run(5 * time.Second) {
		older := w.outposts[earth1].streams().Count(earth1) - entry.Number(w.rate*delay.Seconds())
		for _, g := range s.repair.backlog.groups {
			if g.cell.Entries().Last > older && g.cell.Blocks() > 8 {
				t.Fatalf("at %v, entries of the last light time are in a group of %d blocks", w.now(), g.cell.Blocks())
			}
		}
	}
}
