//go:build long

package link

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

var targetSeeds = flag.Uint64("target-seeds", 1, "how many seeds TestFullTrouble/targets runs")

// targetTrouble gives the figures of docs/performance.md. Each limit is the worst that a seed may take, as a share of its floor.
func targetTrouble(t *testing.T) {
	for name, limit := range map[string]float64{
		"steady": 1.07, "hiccups": 1.1, "two": 1.08, "two-200": 1.08, "mute": 1.1, "rhythm": 1.2, "spells": 1.2, "half": 1.13, "loss-40": 1.13, "late": 1.1, "weather": 1.4,
	} {
		for seed := range *targetSeeds {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				t.Parallel()
				o := targetCase(name, seed).run(t)
				t.Logf("%s: %v; a perfect code takes %.3f times the floor", t.Name(), o, float64(o.ideal)/float64(o.trueFloor))
				withinLimit(t, o.took, scale(o.trueFloor, limit))
			})
		}
	}
}

func growingTrouble(t *testing.T) {
	t.Parallel()
	took, floor, overCoded := growingBacklog(t, 1, 1, func(*world) {})
	t.Logf("%.3f times the floor, and %.2f bytes for each coded byte", float64(took)/float64(floor), overCoded)
	withinLimit(t, took, scale(floor, 1.1))
}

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
