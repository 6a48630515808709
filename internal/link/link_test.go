package link

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/keyring/keyringtest"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/memory"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/link/frame"
	"meridian.example/meridian/internal/link/stripes"
)

// nearby is the reference network at full rate, with light times of a few minutes.
func nearby() *network.Network {
	net := network.Reference()
	for i := range net.Links {
		if l := &net.Links[i]; isLong(*l) {
			l.Delay /= 8
		}
	}
	return net
}

// pair is earth-1 and one outpost, joined by the Mars channel.
func pair(delay time.Duration, rate int64) *network.Network {
	net := network.Scaled(2, 1)
	for i := range net.Links {
		l := &net.Links[i]
		l.Delay, l.Jitter, l.Rate, l.Loss = delay, time.Second, rate, 0.02
	}
	return net
}

func (w *world) outbound(from, to entry.Outpost) OutboundStatus {
	links := w.outposts[from].leader.Status().Links
	return links[slices.IndexFunc(links, func(l OutboundStatus) bool { return l.ID.To == to })]
}

func TestSteadyEntriesTakeLittleMoreThanLightTime(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	atSpeed1 := nearby()
	atSpeed1.Speed = 1
	sixteen := network.Scaled(16, 1)
	sixteen.Links = append(nearby().Links, sixteen.Links[12:]...)
	for name, test := range map[string]struct {
		net  *network.Network
		rate float64
	}{"peak": {nearby(), peakRate}, "capacity": {nearby(), 16000}, "speed 1": {atSpeed1, peakRate}, "16 outposts": {sixteen, peakRate}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, test.net, 1, 1, Options{})
			w.rate = test.rate
			w.run(5 * time.Minute)
			atMost(t, "p99", w.finalityLateness(), 15*time.Second)
			for _, o := range w.outposts {
				for _, home := range w.outposts {
					if home == o {
						continue
					}
					age := w.now() - time.Duration(o.watermarks[2*int(home.id)].Clock) - w.net.LightTime(home.id, o.id)
					if age > 20*time.Second || !bytes.Equal(o.statuses[home.id].Data, home.holdings.Status) {
						t.Errorf("%d has no status from %d, or a watermark that is %v late", o.id, home.id, age)
					}
				}
			}
		})
	}
}

func TestOpeningsCrossNoLink(t *testing.T) {
	t.Parallel()
	const openings = 20_000
	net := pair(20*time.Minute, 2e6)
	net.Genesis = time.Unix(0, 0)
	w := newWorld(t, net, 1, 1, Options{})
	w.rate = 0
	w.grow(earth1, openings, earth2)
	w.run(time.Minute)
	if l := w.outbound(earth1, earth2); l.BacklogEntries+l.SentBacklog > 0 || l.CatchUp > 0 || l.SentLive > openings*blockBytes/2 {
		t.Errorf("before any report, the link has %+v", l)
	}
	w.grow(earth1, 100)
	w.run(time.Minute)
	if got := w.outbound(earth1, earth2).BacklogEntries; got != 100 {
		t.Errorf("100 new entries make a backlog of %d", got)
	}
	w.until(20*time.Minute, w.caughtUp())
}

func TestOneOutpostDoesNothing(t *testing.T) {
	w := newWorld(t, network.Scaled(1, 1), 1, 1, Options{})
	w.run(time.Minute)
	l := w.outposts[0].leader
	l.Deliver(noise[:100])
	if in := l.Take(1 << 20); len(in.Pieces)+len(in.Watermarks)+len(l.Cursor())+len(l.Status().Links) > 0 {
		t.Fatalf("took %+v", in)
	}
}

func TestLeaderKillsDelayLittle(t *testing.T) {
	t.Parallel()
	w := newWorld(t, nearby(), 2, 1, Options{})
	w.run(7 * time.Minute)
	for _, o := range w.outposts {
		o.killLeader(failoverGap)
		w.run(time.Minute)
	}
	w.run(4 * time.Minute)
	for _, o := range w.outposts {
		atMost(t, "the worst delay", o.lateness(o.usable, 1), time.Minute)
	}
}

func TestTrafficGoesThroughCeresWhileTheEarthLinkIsDark(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	w := newWorld(t, nearby(), 1, 1, Options{})
	w.run(7 * time.Minute)
	w.setDark(true, mars, earth1)
	w.watch()
	w.run(15 * time.Minute)
	atMost(t, "p99 beyond the detour", w.finalityLateness(), 30*time.Second)
	if !w.outbound(earth1, mars).Dark || w.outbound(ceres, mars).Dark {
		t.Error("the status shows the wrong link dark")
	}
}

func TestSlowLinkLeavesABacklogToTheQuickerPath(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	w := newWorld(t, nearby(), 1, 1, Options{})
	w.run(10 * time.Minute)
	before := w.outbound(ceres, earth2).SentBacklog
	w.grow(mars, 1e6) // Ceres gets it too, and could pass it on to Earth
	w.until(10*time.Minute, w.caughtUp())
	w.run(5 * time.Minute)
	if sent := w.outbound(ceres, earth2).SentBacklog - before; sent > 1e6 {
		t.Errorf("ceres>earth-2 carried %d bytes of backlog", sent)
	}
}

func TestConvergesWheneverPathsExist(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	flap := func(w *world, period time.Duration, inStep bool) {
		var turn func()
		turn = func() {
			there, back := &w.model(earth1, earth2).Weather, &w.model(earth2, earth1).Weather
			there.Dark = !there.Dark
			back.Dark = there.Dark == inStep
			w.after(period, turn)
		}
		turn()
	}
	for name, test := range map[string]struct {
		net     *network.Network
		trouble func(*world)
	}{
		"ring of one-way links": {nearby(), func(w *world) {
			for _, l := range []network.LinkID{{From: mars, To: earth1}, {From: ceres, To: mars}, {From: earth2, To: ceres}, {From: earth1, To: earth2}} {
				w.models[l].Weather.Dark = true
			}
		}},
		"foul weather": {nearby(), func(w *world) {
			for _, m := range w.models {
				m.Weather.Loss, m.Weather.Burst, m.Weather.Reorder, m.Weather.Repeat, m.Weather.Corrupt = 0.3, 5, 0.2, 0.1, 0.05
			}
		}},
		"fast flapping":                 {pair(2*time.Minute, 500_000), func(w *world) { flap(w, 20*time.Second, true) }},
		"slow flapping":                 {pair(2*time.Minute, 500_000), func(w *world) { flap(w, 2*time.Minute, true) }},
		"one way at a time":             {pair(2*time.Minute, 500_000), func(w *world) { flap(w, 5*time.Minute, false) }},
		"one way, alternating":          {pair(2*time.Minute, 500_000), func(w *world) { flap(w, 40*time.Second, false) }},
		"short link, one way at a time": {pair(time.Second, 500_000), func(w *world) { flap(w, 3*time.Minute, false) }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, test.net, 1, 1, Options{})
			w.run(time.Minute)
			test.trouble(w)
			for _, o := range w.outposts {
				w.grow(o.id, 1e6*share(o.id))
			}
			t.Log(w.until(2*time.Hour, w.caughtUp()))
		})
	}
}

func TestASlowReceiverIsNotSentAllTwice(t *testing.T) {
	t.Parallel()
	w := newWorld(t, pair(2*time.Minute, 500_000), 1, 1, Options{})
	w.run(5 * time.Minute)
	w.outposts[earth2].stalled = true
	w.grow(earth1, 1e6)
	w.run(6 * time.Minute) // until a report comes, an idle link adds extra shards
	before := w.outbound(earth1, earth2).SentBacklog
	w.run(9 * time.Minute)
	w.outposts[earth2].stalled = false
	w.until(30*time.Second, func() bool { return w.outposts[earth2].streams().Count(earth1) > 1e6 })
	// Every live entry gets a second copy.
	if sent := w.outbound(earth1, earth2).SentBacklog - before; sent > 0.3*1e6*blockBytes {
		t.Errorf("sent %d more bytes", sent)
	}
}

func TestAFullInboxLosesNothingForGood(t *testing.T) {
	t.Parallel()
	w := newWorld(t, pair(time.Second, 100e6), 1, 1, Options{InboxBytes: 1 << 20})
	far := w.outposts[earth2]
	far.stalled = true
	w.grow(earth1, 1e6)
	w.run(time.Minute)
	if far.leader.inbox.bytes > 1<<20 || far.leader.Status().Refused.Overflow == 0 {
		t.Fatalf("the inbox has %d bytes", far.leader.inbox.bytes)
	}
	far.stalled = false
	w.until(time.Hour, w.caughtUp())
}

// Commits slow down while an outpost works off what it has parked.
func TestSlowCommitsKeepUpWithTheLink(t *testing.T) {
	const linkBytesPerCommit = 3 << 20 // 200 ms at 60x
	b := newInbox(1, Options{}.withDefaults().InboxBytes, nil)
	next := entry.Number(1)
	for range 100 {
		for heard := 0; heard < linkBytesPerCommit; next += 4096 {
			p := fakePiece(0, next, next+4095)
			if heard += len(p.Data); b.addPiece(heardPiece{Piece: p, lane: frame.Backlog}, labels(nil), true) > 0 {
				t.Fatal("dropped a piece")
			}
		}
		b.take(512<<10, 0)
	}
}

func TestTheInboxGivesMemoryBackWhileItIsShort(t *testing.T) {
	budget, limit := memory.New(0), int(memory.Inbox.Most)
	b, next := newInbox(1, limit, budget), entry.Number(1)
	add := func() (dropped int) {
		next += 4096
		return b.addPiece(heardPiece{Piece: fakePiece(0, next, next+4095), lane: frame.Backlog}, labels(nil), true)
	}
	for full := false; !full; {
		full = add() > 0
	}
	if budget.Resize(0); b.bytes <= limit/2 || add() == 0 || b.bytes > limit/2 {
		t.Errorf("it holds %d bytes of %d", b.bytes, limit)
	}
}

func TestLivePiecesAreTakenBeforeTheBacklog(t *testing.T) {
	b := newInbox(2, 1<<20, nil)
	old, live := fakePiece(0, 1, 4096), fakePiece(0, 9000, 9001)
	b.addPiece(heardPiece{Piece: old, lane: frame.Backlog}, labels(nil), true)
	b.addPiece(heardPiece{Piece: live, lane: frame.Live}, labels(nil), true)
	if in, _ := b.take(1<<20, 0); len(in.Pieces) != 2 || in.Pieces[0].First != live.First {
		t.Fatalf("took %d pieces, and not the live one first", len(in.Pieces))
	}
}

func TestAPromiseOutlivesItsOutpostsBlackout(t *testing.T) {
	t.Parallel()
	w := newWorld(t, nearby(), 1, 1, Options{})
	w.setDark(true, luna, earth1, earth2)
	w.run(10 * time.Second)
	promise := StreamWatermark{Stream: mars, Watermark: entry.Watermark{Count: 7, Time: 1e15}, Promise: true}
	w.outposts[mars].holdings.Watermarks = append(w.outposts[mars].holdings.Watermarks, promise)
	w.run(10 * time.Second)
	w.setDark(true, mars, earth1, ceres)
	w.run(8 * time.Minute)
	w.setDark(false, luna, earth1)
	w.until(2*time.Minute, func() bool { return w.outposts[luna].watermarks[promise.slot()] == promise })
}

func TestARestoredOutpostGetsItsOwnStreamBack(t *testing.T) {
	t.Parallel()
	w := newWorld(t, network.Scaled(3, 1), 2, 1, Options{})
	w.run(time.Minute)
	o := w.outposts[luna]
	had := w.outposts[earth1].streams().Count(luna)
	o.killLeader(0)
	o.holdings = Holdings{Streams: make(fakeStreams, 3), Rank: 1, Recovering: true, Incarnations: Incarnations{Recovering: true}}
	w.run(time.Minute)
	if count := o.streams().Count(luna); count != 0 {
		t.Fatalf("it took %d entries from peers that had not promised its ballot", count)
	}
	for _, each := range w.outposts {
		each.holdings.Incarnations.Restored = true
	}
	w.until(5*time.Minute, func() bool { return o.streams().Count(luna) >= had && o.streams().Count(earth1) > 0 })
	if _, ok := o.watermarks[2*int(luna)]; ok {
		t.Error("it was offered a watermark of its lost incarnation, which only a closing may set")
	}
}

func TestAPieceThatContradictsTheStreamIsPassedOn(t *testing.T) {
	w := newWorld(t, network.Scaled(2, 1), 1, 1, Options{})
	w.run(time.Minute)
	o, forked := w.outposts[earth1], fakePiece(earth2, 1, 10)
	forked.Chain[0]++
	w.inject(earth2Key(w.net, earth1), appendPiece(nil, forked))
	w.until(10*time.Second, func() bool { return o.forks == 1 })
}

func earth2Key(net *network.Network, to entry.Outpost) frame.Key {
	id := network.LinkID{From: earth2, To: to}
	return frame.Key{Network: net.ID, Link: id, Secrets: frame.Only(keyringtest.LinkSecret(id))}
}

// inject hands earth-1 a payload of one shard.
func (w *world) inject(key frame.Key, payload []byte) {
	st := stripes.Size(frame.MaxShard).Cut(frame.Backlog, payload, 0)
	w.outposts[earth1].leader.Deliver(frame.NewSealer(key, w.sim.Rand).Seal(st.Shard(0)))
}

func TestForgedReplayedAndForeignDatagramsChangeNothing(t *testing.T) {
	w := newWorld(t, network.Scaled(3, 1), 1, 1, Options{})
	var recorded [][]byte
	w.tap = func(id network.LinkID, d []byte) {
		if id == (network.LinkID{From: earth2, To: earth1}) {
			recorded = append(recorded, d)
		}
	}
	w.run(time.Minute)
	w.tap, w.rate = nil, 0
	w.run(time.Minute)
	w.setDark(true, earth1, earth2, luna)
	w.run(10 * time.Second)
	o := w.outposts[earth1]
	state := func() string { return fmt.Sprint(o.streams(), o.watermarks, o.statuses, o.forks) }
	before := state()

	next := o.streams().Count(earth2) + 1
	payload := appendPiece(nil, fakePiece(earth2, next, next))
	foreign, guessed, reflected := earth2Key(w.net, earth1), earth2Key(w.net, earth1), earth2Key(w.net, luna)
	foreign.Network, guessed.Secrets, reflected.Secrets = "other", frame.Only([32]byte{9}), foreign.Secrets
	for _, key := range []frame.Key{foreign, guessed, reflected} {
		w.inject(key, slices.Clone(payload))
	}
	for i, d := range recorded {
		o.leader.Deliver(d)
		flipped := slices.Clone(d)
		flipped[i%len(d)] ^= 1
		o.leader.Deliver(flipped)
		o.leader.Deliver(d[:i%len(d)])
	}
	w.run(10 * time.Second)
	if r := o.leader.Status().Refused; r.Forged < uint64(len(recorded)) || r.Repeated == 0 || r.Version == 0 || r.Malformed == 0 {
		t.Errorf("refused %+v of %d", r, len(recorded))
	}
	if after := state(); after != before {
		t.Fatalf("the state went from %s to %s", before, after)
	}

	// A new process can't tell a replay, but that can only tell it what was once true.
	o.killLeader(0)
	streams := fmt.Sprint(o.streams())
	for _, d := range recorded {
		o.replicas[0].Deliver(d)
	}
	w.run(10 * time.Second)
	if after := fmt.Sprint(o.streams()); after != streams || o.forks > 0 {
		t.Fatalf("the streams went from %s to %s", streams, after)
	}
	w.inject(earth2Key(w.net, earth1), payload)
	w.until(10*time.Second, func() bool { return o.streams().Count(earth2) == next })
}

func TestOneSeedGivesOneRun(t *testing.T) {
	run := func() (sent []byte) {
		w := newWorld(t, network.Scaled(3, 1), 1, 7, Options{})
		w.tap = func(_ network.LinkID, d []byte) { sent = append(sent, d...) }
		w.grow(luna, 1e5)
		w.run(time.Minute)
		return sent
	}
	if !bytes.Equal(run(), run()) {
		t.Fatal("two runs differ")
	}
}

func TestTheBacklogCanBeTakenApartFromTheRest(t *testing.T) {
	b := newInbox(2, 1<<20, nil)
	old, live := fakePiece(0, 1, 4096), fakePiece(0, 9000, 9001)
	b.addPiece(heardPiece{Piece: live, lane: frame.Live}, labels(nil), true)
	b.addPiece(heardPiece{Piece: old, lane: frame.Backlog}, labels(nil), true)
	b.addWatermark(StreamWatermark{}, labels(nil))
	if in, _ := b.takeBacklog(1<<20, 0); len(in.Pieces) != 1 || in.Pieces[0].First != old.First || len(in.Watermarks) != 0 {
		t.Fatalf("the backlog came as %d pieces and %d watermarks", len(in.Pieces), len(in.Watermarks))
	}
	b.offerAgain()
	if in, _ := b.takeWith(1<<20, 0, (*heardPiece).live); len(in.Pieces) != 1 || in.Pieces[0].First != live.First || len(in.Watermarks) != 1 {
		t.Fatalf("the rest came as %d pieces and %d watermarks", len(in.Pieces), len(in.Watermarks))
	}
}
