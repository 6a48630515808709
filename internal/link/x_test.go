//go:build long

package link

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"strconv"
	"testing"
	"time"

	"meridian.example/meridian/internal/link/policy"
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
				if os.Getenv("TRACE") != "" {
					during := c.during
					c.during = func(w *world) {
						if during != nil { during(w) }
						counts := map[string]int{}
						xhook = func(r *repairLane, g *sentGroup, c policy.Choice, n int) {
							if r.link.To != mars { return }
							k := "sheaf"
							switch {
							case g == nil:
							case g.Fresh: k = "fresh"
							case g.sheaved: k = "member"
							default: k = "plain"
							}
							counts[fmt.Sprint(r.Home, k, c.Reason)] += n
						}
						t0 := w.now()
						var each func()
						each = func() {
							w.after(time.Duration(env("TRACE", 5))*time.Minute, each)
							k := w.outposts[mars].leader.keeper
							var piles []string
							for _, p := range k.sheaves.Piles {
								if p.Sheaf == nil { continue }
								lack := 0
								for _, m := range p.Sheaf.Members { n, _ := (members{k.store, k.view.Load(), nil, 0}).Has(m, p.Sheaf.ShardSize); lack += m.Shards-n }
								piles = append(piles, fmt.Sprint(p.Parity, "/", lack, "/", p.Sheaf.Shards))
							}
							var st []string
							for _, o := range []entry.Outpost{earth1, ceres} {
								for _, s := range w.outposts[o].leader.out {
									if s.link.To == mars {
										x := fmt.Sprint(s.state, " R", s.repair.backlog.policy.Restarts, " g", len(s.repair.backlog.groups), " b", s.repair.backlog.bulk, " L", s.paced.Sent[0].Load()/1428)
										if h := s.repair.sheaf; h != nil && h.made != nil { x += fmt.Sprint(" S", h.made.Shards, " out", h.outside) }
										st = append(st, x)
									}
								}
							}
							fmt.Println(int((w.now()-t0).Minutes()), counts, st, "mars", len(k.store.Groups), gaps(w), piles)
							clear(counts)
						}
						each()
					}
				}
				start := time.Now()
				o := c.run(t)
				fmt.Printf("X %-6s %-16s %.3f took %.1f still %.0f lag %.0f live %v (%.0fs)\n", os.Getenv("MODE"), t.Name()[6:], o.overFloor(), o.took.Minutes(), o.standstill.Minutes(), o.lag.Minutes(), o.live, time.Since(start).Seconds())
			})
		}
	}
}

func gaps(w *world) (g []string) {
	for s, set := range w.outposts[mars].streams() {
		if len(set) > 1 {
			g = append(g, fmt.Sprint(s, ":", len(set)-1, ":", set[0].Last/4096, "+", (set[len(set)-1].Last-set.Size())/4096))
		}
	}
	return g
}

func TestN(t *testing.T) {
	seeds, _ := strconv.Atoi(os.Getenv("SEEDS"))
	for _, name := range []string{"steady", "spells", "spells2", "rhythm", "late", "loss40", "half"} {
		t.Run(name, func(t *testing.T) {
			var ratios, lags, stills []float64
			var mu sync.Mutex
			t.Cleanup(func() {
				slices.Sort(ratios); slices.Sort(stills)
				mean := func(x []float64) (m float64) { for _, v := range x { m += v / float64(len(x)) }; return m }
				fmt.Printf("N %-6s %-8s mean %.3f median %.3f worst %.3f lag %.1f still %.0f/%.0f\n", os.Getenv("MODE"), name, mean(ratios), (ratios[len(ratios)/2]+ratios[(len(ratios)-1)/2])/2, ratios[len(ratios)-1], mean(lags), stills[len(stills)/2], stills[len(stills)-1])
			})
			for seed := range uint64(max(seeds, 1)) {
				t.Run(fmt.Sprint(seed), func(t *testing.T) {
					t.Parallel()
					r := rand.New(rand.NewPCG(seed, 3))
					lit := scale(time.Minute, 2+58*r.Float64()*r.Float64()).Round(time.Second)
					drawn := rhythm{lit, scale(lit, 0.1+0.7*r.Float64()).Round(time.Second), []direction{bothWays, forwardOnly}[seed%2]}
					late := time.Duration(90+r.IntN(35)) * time.Minute
					var spells func(w *world)
					spells = func(w *world) {
						lit, dark := scale(7*time.Minute, r.ExpFloat64()), scale(4*time.Minute, r.ExpFloat64())
						outageAt(lit, dark, map[string]direction{"spells": forwardOnly, "spells2": bothWays}[name])(w)
						w.after(lit+dark+time.Second, func() { spells(w) })
					}
					during := map[string]func(*world){"spells": spells, "spells2": spells, "rhythm": drawn.start, "late": outageAt(late, 2*time.Minute, forwardOnly),
						"loss40": func(w *world) { w.model(earth1, earth2).Weather.Loss, w.model(earth2, earth1).Weather.Loss = 0.4, 0.4 }, "half": func(w *world) { w.setRate(1e6/narrowBy, earth2) }}[name]
					net := pair(marsLight, 2e6/narrowBy)
					net.Speed = 1
					if os.Getenv("SPEED") != "" { net.Speed = 60 }
					for i := range net.Links {
						net.Links[i].Loss = narrowLoss
					}
					w := newWorld(t, net, 1, seed, Options{GroupBlocks: 256 / narrowBy, Intake: 30e6 / narrowBy, SheavesInSilence: os.Getenv("MODE") == "parity"})
					w.rate, w.noSheaves = peakRate/narrowBy, os.Getenv("MODE") == "none"
					w.outposts[earth1].share = 0.85
					for _, o := range w.outposts {
						o.holdings.Status = o.holdings.Status[:400/narrowBy]
					}
					w.run(marsLight + 3*time.Minute)
					w.setChannelDark(bothWays, true)
					w.run(marsLight + 5*time.Minute)
					w.grow(earth1, fullSending.Seconds()*2e6/narrowBy/8/blockBytes)
					w.run(scale(marsLight, 1+5*r.Float64()))
					w.setChannelDark(bothWays, false)
					if during != nil {
						during(w)
					}
					far := w.outposts[earth2]
					before, whole := far.streams().Count(earth1), w.outposts[earth1].streams().Count(earth1)
					all := float64(whole-before) * blockBytes
					unsent, start, done := all, w.now(), w.caughtUp()
					var floor, lag, still, last float64
					moved := marsLight
					took := w.until(24*time.Hour, func() bool {
						if unsent > 0 {
							lag -= unsent / all
							unsent += w.rate*0.85*blockBytes - w.capacity(network.LinkID{From: earth1, To: earth2})
							floor = (w.now() - start + marsLight).Seconds()
						}
						got := min(float64(far.streams().Count(earth1)-before)/float64(whole-before), 1)
						if lag += 1 - got; got > last {
							still, last, moved = max(still, (w.now()-start-moved).Minutes()), got, max(w.now()-start, marsLight)
						}
						return done()
					})
					mu.Lock()
					defer mu.Unlock()
					ratios, lags, stills = append(ratios, took.Seconds()/floor), append(lags, lag/60-marsLight.Minutes()), append(stills, still)
				})
			}
		})
	}
}
