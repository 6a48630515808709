package sim

import (
	"fmt"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/loop"
)

// heavyBacklog has about 20 MB wait for Far, whose syncs take 90 ms, and returns once Far has begun to take them in.
// It gives a count of the entries that Far still lacks.
func heavyBacklog(t *testing.T, seed uint64) (w *World, lacks func() entry.Number) {
	net := SmallNetwork(3, 3, func() time.Duration { return lightTime })
	for i := range net.Links {
		net.Links[i].Rate = 20_000_000
	}
	w = NewWorld(t, loop.NewSim(seed), net)
	w.Options.StepLimit, w.Options.Link.GroupBlocks = 1<<13, 1
	w.begin().Blackout(Far, true)
	for i := range 80 {
		b := w.Bulk(entry.Outpost(i%2), 1000)
		for j := range b.Requests {
			var memo [125]rune
			for k := range memo {
				memo[k] = 0x20000 + w.rand.Int32N(0xa000)
			}
			b.Requests[j].Memo = string(memo[:])
		}
		w.Wait(w.Submit(b))
	}
	w.pass(5 * time.Minute)
	for _, m := range w.Outposts[Far] {
		m.diskDelay = 90 * ms
	}
	var held entry.Number
	lacks = func() entry.Number {
		if leader := w.Leader(Far); leader != nil {
			view := w.ledgerOf(leader).Summary().View
			held = view.Count(0) + view.Count(1)
		}
		return w.count[0] + w.count[1] - held
	}
	all := lacks()
	w.Blackout(Far, false)
	w.Await(time.Minute, "the backlog to begin", func() bool { return lacks() < all-1000 })
	return w, lacks
}

func TestSlowSyncsCarrySeveralDeliveriesEach(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	w, lacks := heavyBacklog(t, *firstSeed)
	began, left := w.Sim.Now(), lacks()
	w.Await(time.Minute, "the backlog", func() bool { return lacks() == 0 })
	rate := float64(left) / (w.Sim.Now() - began).Seconds()
	t.Logf("%.0f entries a second", rate)
	// One delivery for each step brings about 4,100 entries in 0.2 s.
	w.Require(rate > 40_000, "%.0f entries came in a second", rate)
	w.Heal()
	w.Finish()
}

func TestDeliveriesInFlightMayBeLostWithTheirLeader(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+3; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w, lacks := heavyBacklog(t, seed)
			w.Sim.Run(w.upTo(300 * ms))
			w.Require(lacks() > 0, "the backlog is in already")
			w.Leader(Far).Kill()
			w.Await(time.Minute, "the backlog", func() bool { return lacks() == 0 })
			w.Heal()
			w.Finish()
		})
	}
}
