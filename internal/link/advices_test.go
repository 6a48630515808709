package link

import (
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/advice"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/network"
)

// advise has an outpost write an advice that sums up count entries of its own stream.
func (w *world) advise(author, to entry.Outpost, count entry.Number, accounts int) []advice.Chunk {
	return w.adviseSince(0, author, to, count, accounts, 1)
}

// adviseSince gives it a base, and accounts that are a stride apart.
func (w *world) adviseSince(base entry.Stamp, author, to entry.Outpost, count entry.Number, accounts, stride int) []advice.Chunk {
	h := &advice.Header{Author: author, Receiver: to, Through: entry.Stamp(w.now()), Counts: make([]entry.Number, len(w.outposts))}
	if base != 0 { // real ones then have a chain for every stream but the receiver's
		h.Chains = make([]advice.Chain, len(h.Counts))
		for s := range h.Counts {
			h.Counts[s] = 1
		}
	}
	h.Counts[author], h.Counts[to] = count, 0
	chunks := advice.CutSince(h, base, func(yield func(advice.Credit) bool) {
		for i := range accounts {
			yield(advice.Credit{Account: entry.NewAccount(to, uint32(i*stride+1)), Total: entry.Total{Lo: 1 << 27}})
		}
	})
	w.outposts[author].holdings.Advices = [][]advice.Chunk{chunks}
	return chunks
}

func (w *world) advised(chunks []advice.Chunk) func() bool {
	return func() bool {
		return !slices.ContainsFunc(chunks, func(c advice.Chunk) bool {
			return !slices.ContainsFunc(w.outposts[c.Receiver].advices, func(got advice.Chunk) bool { return slices.Equal(got.Encoded, c.Encoded) })
		})
	}
}

func TestAnAdviceGoesThroughRelaysAndIsOnItsWayWhenALinkReturns(t *testing.T) {
	longtest.Slow(t)
	w := newWorld(t, nearby(), 1, 1, Options{})
	w.rate = 4
	w.run(10 * time.Minute)
	w.setDark(true, mars, earth1, ceres)
	w.run(10 * time.Minute)
	chunks := w.advise(luna, mars, 1<<40, 12_000)
	w.run(10 * time.Minute)
	w.setDark(false, mars, ceres)
	w.until(w.net.LightTime(ceres, mars)+90*time.Second, w.advised(chunks))
}

func TestAdvicesTakeUnderAHundredthOfALinkAndEndWithTheBacklog(t *testing.T) {
	const delay, rate = 5 * time.Minute, 2_000_000
	w, out := newWorld(t, pair(delay, rate), 1, 1, Options{}), network.LinkID{From: earth1, To: earth2}
	w.rate = 0
	w.run(3 * delay)
	idle := w.bytesSent(out, 4*delay)
	chunks := w.advise(earth1, earth2, 1, 120_000)
	w.until(3*delay, w.advised(chunks))
	var bytes int
	far := w.outposts[earth2]
	far.advices = nil
	w.run(4 * delay)
	for _, c := range far.advices {
		bytes += len(c.Encoded)
	}
	if limit := int(0.0075 * rate / 8 * (4 * delay).Seconds()); bytes > limit || bytes < limit/2 {
		t.Errorf("advices took %d bytes, where the limit is %d", bytes, limit)
	}
	w.rate = 1
	w.run(delay)
	w.rate = 0
	w.run(5 * delay)
	if after := w.bytesSent(out, 4*delay); after > idle+idle/10 {
		t.Errorf("an idle link sends %d bytes after an advice, and %d before", after, idle)
	}
}

// A round of this advice takes ten minutes, and no leader lasts one.
func TestALargeAdviceOutlastsTheSendersLeaders(t *testing.T) {
	w := newWorld(t, pair(time.Minute, 200_000), 3, 1, Options{})
	w.rate = 0
	w.run(5 * time.Minute)
	advised := w.advised(w.advise(earth1, earth2, 1<<40, 25_000))
	for leaders := 0; !advised(); leaders++ {
		if leaders == 100 {
			t.Fatal("some chunks have never been sent")
		}
		w.outposts[earth1].killLeader(time.Second)
		w.run(50 * time.Second)
	}
}

func TestAChunkOutlastsTheLeaderThatHeardIt(t *testing.T) {
	const delay = time.Minute
	w := newWorld(t, pair(delay, 2_000_000), 3, 1, Options{})
	w.run(5 * delay)
	chunks := w.advise(earth1, earth2, 1<<40, 10)
	w.run(10 * time.Second)
	w.outposts[earth1].holdings.Advices = nil
	w.outposts[earth2].killLeader(2 * delay)
	w.until(3*delay, w.advised(chunks))
}

func TestABusyLinkSendsAnAdviceInEverySecondStripe(t *testing.T) {
	longtest.Slow(t)
	const delay, rounds = 5 * time.Minute, 15
	w := newWorld(t, pair(delay, 2_000_000), 1, 1, Options{})
	w.run(3 * delay)
	w.grow(earth1, 100e6, earth1)
	chunks, far := w.advise(earth1, earth2, 1<<40, 9000), w.outposts[earth2]
	w.run(2 * delay)
	far.advices = nil
	w.run(rounds * 2 * busyTicks * time.Second)
	if got := float64(len(far.advices)) / float64(len(chunks)); got < rounds-1 || got > rounds+1 {
		t.Errorf("%.1f rounds have come, want %d", got, rounds)
	}
}

// covers reports whether the chunks that an outpost hears from now on speak for all its accounts.
func (w *world) covers(to entry.Outpost) func() bool {
	var coverage advice.Coverage
	w.outposts[to].advices = nil
	return func() bool {
		for _, c := range w.outposts[to].advices {
			if !c.Recent {
				coverage = coverage.With(c, c.Base)
			}
		}
		w.outposts[to].advices = nil
		return coverage.Through() != 0
	}
}

func TestAMillionAccountsAreAdvisedInTwoMinutesOrAQuarterOfTheLink(t *testing.T) {
	longtest.Slow(t)
	const delay = time.Minute
	for rate, round := range map[int64]time.Duration{2_000_000: 2 * time.Minute, 250_000: 9 * time.Minute} {
		w := newWorld(t, pair(delay, rate), 1, 1, Options{})
		w.run(3 * delay)
		w.grow(earth1, 100e6, earth1)
		w.run(3 * delay)
		w.adviseSince(1, earth1, earth2, 1<<40, 1_000_000, 1)
		began := w.now()
		w.until(delay+round+40*time.Second, w.covers(earth2))
		if took := w.now() - began - delay; took < round*3/4 {
			t.Errorf("at %d bit/s a round took only %v", rate, took)
		}
	}
}

func TestARecentAdviceDoesNotWaitForARoundOfAMillionAccounts(t *testing.T) {
	longtest.Slow(t)
	const delay = time.Minute
	w := newWorld(t, pair(delay, 2_000_000), 1, 1, Options{})
	w.run(3 * delay)
	w.grow(earth1, 100e6, earth1)
	whole := w.adviseSince(1, earth1, earth2, 1<<40, 1_000_000, 1)
	w.until(delay+3*time.Minute, w.covers(earth2))
	for range 5 {
		h := *whole[0].Header
		h.Through = entry.Stamp(w.now())
		recent := advice.CutRecent(&h, whole[0].Through, slices.Values([]advice.Credit{{Account: entry.NewAccount(earth2, 777_777), Total: entry.Total{Lo: 1 << 28}}}))
		w.outposts[earth1].holdings.Advices, w.outposts[earth2].advices = [][]advice.Chunk{whole, recent}, nil
		w.until(delay+time.Minute, w.advised(recent))
	}
	w.until(delay+20*time.Minute, w.covers(earth2)) // the whole one goes on
}

func TestARoundMissesNoAccountWhileTheAdviceIsCutAnew(t *testing.T) {
	const delay = time.Minute
	w := newWorld(t, pair(delay, 2_000_000), 1, 1, Options{})
	w.run(3 * delay)
	covered := w.covers(earth2)
	for stride := 4; w.now() < 4*delay+adviceRound+30*time.Second; stride++ {
		w.adviseSince(1, earth1, earth2, 1<<40, 1_000_000/stride, stride)
		w.run(10 * time.Second)
	}
	if !covered() {
		t.Error("some accounts fell between two chunks")
	}
}
