package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/ledger"
)

// tripBetweenBuildings includes the 200 µs that any round trip takes here.
const tripBetweenBuildings = 2 * ms

// worldInBuildings has a replica at each outpost for each letter of layout, which names its building.
func worldInBuildings(t *testing.T, layout string, sync time.Duration) *World {
	longtest.Slow(t)
	t.Parallel()
	w := NewWorld(t, loop.NewSim(1), SmallNetwork(3, len(layout), func() time.Duration { return lightTime })).begin()
	w.lastEntries = map[*Machine]time.Duration{}
	for from, m := range w.Outposts[Near] {
		for to := range layout {
			if layout[to] != layout[from] {
				m.wiring.distance[to] = tripBetweenBuildings/2 - 100*time.Microsecond
			}
		}
	}
	w.Sim.Delay = func(name string) time.Duration {
		if strings.HasPrefix(name, "raft-log ") {
			return sync
		}
		return time.Microsecond
	}
	w.Sim.Run(2 * time.Second) // the replicas measure the distance
	return w
}

// waits is how long calls took.
type waits []time.Duration

// quantile is in units of a floor.
func (ws waits) quantile(q float64, floor time.Duration) float64 {
	slices.Sort(ws)
	return float64(ws[int(q*float64(len(ws)))]) / float64(floor)
}

// atRandom begins 2,000 calls a second, for a second and a half. It keeps the waits of the last thousand.
func (w *World) atRandom(call func(done func())) *waits {
	const warmUp, measured = 2000, 1000
	ws, at := &waits{}, time.Duration(0)
	for i := range warmUp + measured {
		at += time.Duration(w.rand.ExpFloat64() * float64(ms/2))
		w.Sim.After(at, func() {
			start := w.Sim.Now()
			call(func() {
				if i >= warmUp {
					*ws = append(*ws, w.Sim.Now()-start)
				}
			})
		})
	}
	return ws
}

func (w *World) payAtRandom(leader *Machine) *waits {
	return w.atRandom(func(done func()) {
		c := w.newCall(&ledger.Batch{Requests: []ledger.Request{w.Payment(w.RichAccount(Near), w.RichAccount(Far), 1)}})
		leader.Replica.SubmitAsync(c.batch, func(receipt ledger.Receipt, err error) {
			w.Must(err)
			w.record(Near, c, receipt)
			done()
		})
	})
}

func TestAPaymentTakesAboutOneTripBetweenBuildingsAndOneSync(t *testing.T) {
	// With a pair in the leader's building, its follower hears of the commit only through the leader.
	for layout, limit := range map[string]float64{"abc": 1.3, "aabb": 1.4, "aabbc": 1.4} {
		for _, sync := range []time.Duration{ms / 5, ms} {
			t.Run(fmt.Sprint(layout, " ", sync), func(t *testing.T) {
				w := worldInBuildings(t, layout, sync)
				leader, _, _ := w.Roles(Near)
				payments := w.payAtRandom(leader)
				w.Sim.Run(2 * time.Second)
				median, p99 := payments.quantile(0.5, tripBetweenBuildings+sync), payments.quantile(0.99, tripBetweenBuildings+sync)
				t.Logf("over the floor: the median %.2f, and the p99 %.2f", median, p99)
				w.Require(len(*payments) == 1000 && median < limit && p99 < 2, "%d payments were answered", len(*payments))
				w.Finish()
			})
		}
	}
}

func TestAReadDoesNotWaitForAnEarlierReadsTrip(t *testing.T) {
	for name, trips := range map[string]float64{"leader": 1.2, "follower": 2.2} {
		t.Run(name, func(t *testing.T) {
			w := worldInBuildings(t, "abc", ms/5)
			leader, follower, _ := w.Roles(Near)
			at := map[string]*Machine{"leader": leader, "follower": follower}[name]
			w.payAtRandom(leader)
			reads := w.atRandom(func(done func()) {
				at.Replica.ReadAsync(func(_ *ledger.Ledger, err error) {
					w.Must(err)
					done()
				})
			})
			w.Sim.Run(2 * time.Second)
			median := reads.quantile(0.5, tripBetweenBuildings)
			t.Logf("the median read took %.2f trips", median)
			w.Require(len(*reads) == 1000 && median < trips, "%d reads were answered", len(*reads))
			w.Finish()
		})
	}
}
