//go:build long

package link

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/link/pace"
)

// The stripes of that minute are lost. Those of the round trip after it are not, and must not be sent again.
func TestAMinuteOfLossIsNoReasonToRepeatARoundTrip(t *testing.T) {
	t.Parallel()
	const delay, rate = 10 * time.Minute, 1e6
	w := newWorld(t, pair(delay, rate), 1, 1, Options{})
	w.rate, w.outposts[earth1].share, w.outposts[earth2].share = 0.7*rate/8/blockBytes, 1, 0
	w.run(3 * delay)
	before := w.outbound(earth1, earth2).SentBacklog
	lossySpell(w, earth1, earth2, 0, 0.2)
	w.run(4 * delay)
	atMost(t, "the link's time for groups", pace.Transmission(int(w.outbound(earth1, earth2).SentBacklog-before), rate/8), delay)
}

// hiccups is what a busy host did to a steady link on real machines: a few spells of loss, each over in a minute, and a change of leader.
func hiccups(r *rand.Rand) func(*world) {
	return func(w *world) {
		for range 3 {
			lossySpell(w, earth1, mars, time.Duration(20+r.IntN(80))*time.Minute, 0.22)
		}
		killAt(earth1, 1+3*r.Float64())(w)
	}
}

func lossySpell(w *world, from, to entry.Outpost, at time.Duration, loss float64) {
	w.after(at, func() { w.model(from, to).Weather.Loss = loss })
	w.after(at+time.Minute, func() { w.model(from, to).Weather.Loss = 0.02 })
}

// growingBacklog makes a conjunction's payments in 134 minutes, as the benchmark does, which nearly fills Ceres's lit link.
// It gives the time until Ceres has them, the least that this could be, and the link's bytes for each coded byte.
func growingBacklog(t testing.TB, seed uint64, thin float64, during func(*world)) (took, floor time.Duration, overCoded float64) {
	const making = 134 * time.Minute
	net, r := network.Reference(), rand.New(rand.NewPCG(seed, 4))
	net.Links = slices.DeleteFunc(net.Links, func(l network.Link) bool { return l.From == mars || l.To == mars })
	for i := range net.Links {
		if l := &net.Links[i]; isLong(*l) {
			l.Rate = int64(float64(l.Rate) / thin)
		}
	}
	w := newWorld(t, net, 1, seed, Options{GroupBlocks: int(256 / min(thin, 4))})
	w.rate = peakRate / thin
	w.run(time.Hour)
	during(w)
	if seed%2 == 1 {
		lossySpell(w, earth2, ceres, time.Duration(40+r.IntN(60))*time.Minute, 0.14)
	}
	link := w.model(earth2, ceres)
	before := link.Counters.Sent.Bytes
	w.rate = fullConjunction / thin / making.Seconds()
	w.run(making)
	w.rate = peakRate / thin
	counts := make([]entry.Number, len(w.outposts))
	for _, s := range []entry.Outpost{earth1, earth2, luna} {
		counts[s] = w.outposts[s].streams().Count(s)
	}
	took = making + w.until(12*time.Hour, func() bool { return w.outposts[ceres].holdsAll(counts) })
	coded := float64(counts[earth1]+counts[earth2]+counts[luna]) * blockBytes
	return took, making + net.LightTime(earth1, ceres), float64(link.Counters.Sent.Bytes-before) / coded
}
