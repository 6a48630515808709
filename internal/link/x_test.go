//go:build long

package link

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

func TestX(t *testing.T) {
	env := func(k string, d float64) float64 {
		if v, err := strconv.ParseFloat(os.Getenv(k), 64); err == nil {
			return v
		}
		return d
	}
	thin := env("THIN", 8)
	both := []entry.Outpost{earth1, ceres}
	for seed := range uint64(env("SEEDS", 1)) {
		seed += uint64(env("SEED", 0))
		r := rand.New(rand.NewPCG(seed, 3))
		lit := scale(time.Minute, 2+58*r.Float64()*r.Float64()).Round(time.Second)
		drawn := rhythm{lit, scale(lit, 0.1+0.7*r.Float64()).Round(time.Second), []direction{bothWays, forwardOnly}[seed%2]}
		late := time.Duration(90+r.IntN(40)) * time.Minute
		var spells func(w *world)
		spells = func(w *world) {
			lit, dark := scale(7*time.Minute, r.ExpFloat64()), scale(4*time.Minute, r.ExpFloat64())
			outageAt(lit, dark, forwardOnly)(w)
			w.after(lit+dark+time.Second, func() { spells(w) })
		}
		for _, c := range []struct {
			name string
			conjunction
		}{
			{"steady", conjunction{}},
			{"two", conjunction{returning: both}},
			{"two200", conjunction{returning: both, payments: 200e6}},
			{"mute", conjunction{returning: []entry.Outpost{ceres}, during: func(w *world) { w.model(mars, ceres).Weather.Dark = true }}},
			{"ceres", conjunction{returning: []entry.Outpost{ceres}}},
			{"spells", conjunction{during: spells}},
			{"rhythm", conjunction{during: drawn.start}},
			{"late", conjunction{during: outageAt(late, 2*time.Minute, forwardOnly)}},
			{"loss40", conjunction{during: worsen(0.4)}},
			{"half", conjunction{inBlackout: marsLinksBecome(0, int64(1e6/thin))}},
		} {
			t.Run(fmt.Sprint(c.name, "/", seed), func(t *testing.T) {
				t.Parallel()
				c := c.conjunction
				c.shrink, c.thin, c.loss, c.lightTimes, c.farOnly, c.seed = 1, thin, 0.02, 1.3, true, seed
				c.file = func(n *network.Network) { n.Speed = env("SPEED", 1) }
				c.atStart = func(w *world) { w.noSheaves = os.Getenv("MODE") == "none" }
				c.options.SheavesInSilence = os.Getenv("MODE") == "parity"
				start := time.Now()
				o := c.run(t)
				fmt.Printf("X %-6s %-16s %.3f took %.1f still %.0f lag %.0f live %v (%.0fs)\n", os.Getenv("MODE"), t.Name()[6:], o.overFloor(), o.took.Minutes(), o.standstill.Minutes(), o.lag.Minutes(), o.live, time.Since(start).Seconds())
			})
		}
	}
}
