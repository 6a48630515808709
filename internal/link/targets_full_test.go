//go:build long

package link

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

// targetCase is a full conjunction at real speed. The seed draws the trouble, and where the senders' laps stand when the links return.
func targetCase(name string, seed uint64) conjunction {
	r := rand.New(rand.NewPCG(seed, 3))
	lit := scale(time.Minute, 2+58*r.Float64()*r.Float64()).Round(time.Second)
	way := []direction{bothWays, forwardOnly}[seed%2]
	drawn := rhythm{lit, scale(lit, 0.1+0.7*r.Float64()).Round(time.Second), way}
	late := time.Duration(90+r.IntN(35)) * time.Minute
	var spells func(*world)
	spells = func(w *world) {
		lit, dark := scale(7*time.Minute, r.ExpFloat64()), scale(4*time.Minute, r.ExpFloat64())
		outageAt(lit, dark, forwardOnly)(w)
		w.after(lit+dark+time.Second, func() { spells(w) })
	}
	var weather func(*world)
	weather = func(w *world) {
		lit, dark := scale(time.Hour, r.ExpFloat64()), scale(time.Hour, r.ExpFloat64())
		outageAt(lit, dark, bothWays)(w)
		w.after(lit+dark+time.Second, func() { weather(w) })
	}
	both := []entry.Outpost{earth1, ceres}
	c := map[string]conjunction{
		"steady":  {},
		"hiccups": {during: hiccups(r)},
		"two":     {returning: both},
		"two-200": {returning: both, payments: 200e6},
		"mute":    {returning: []entry.Outpost{ceres}, during: func(w *world) { w.model(mars, ceres).Weather.Dark = true }},
		"rhythm":  {during: drawn.start},
		"spells":  {during: spells},
		"weather": {rate: 256_000, payments: fullConjunction / 8, during: weather},
		"half":    {inBlackout: marsLinksBecome(0, 1e6)},
		"loss-40": {during: worsen(0.4)},
		"late":    {during: outageAt(late, 2*time.Minute, forwardOnly)},
	}[name]
	c.shrink, c.thin, c.loss, c.lightTimes, c.farOnly, c.seed = 1, 1, 0.02, 1.3+2*r.Float64(), true, seed
	c.file = func(n *network.Network) { n.Speed = 1 }
	return c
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
