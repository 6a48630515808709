package sim

import (
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/network"
)

// TestRandomRestoresOfBatchesInParts loses outposts just as a peer holds some rows of a long atomic batch, and not the rest.
func TestRandomRestoresOfBatchesInParts(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	eachTenthSeed(t, func(t *testing.T, v Variant) {
		if v.Speed != network.DefaultSpeed {
			t.Skip("narrow links take too long at speed 1")
		}
		s, stop := beginLosses(t, v, func(w *World) {
			for i := range w.Net.Links {
				w.Net.Links[i].Rate = 50_000
			}
			w.Options.Link.GroupBlocks = 1 // a group arrives whole or not at all
			if v.Seed%3 == 0 {
				w.AddVaults()
			}
		})
		s.users.atomicRows = 30
		cut := 0
		for range 2 {
			m := pick(s.Sim, s.Machines()...)
			if s.cutOffInsideABatch(m.Home) {
				cut++
			}
			s.Sim.Run(s.upTo(pick(s.Sim, ms, time.Second)))
			s.lose(m)
			if s.rand.IntN(2) == 0 {
				s.lose(pick(s.Sim, s.Machines()...))
			}
			s.recover()
		}
		stop()
		t.Logf("%d losses inside a batch: %+v", cut, s.judge())
	})
}

// cutOffInsideABatch gives an outpost a backlog of atomic batches that are longer than a step, and darkens its links for good once
// a peer holds part of one. It reports whether one still does after that.
func (s *lossStorm) cutOffInsideABatch(home entry.Outpost) bool {
	inPart := func(site *site) bool {
		if site == s.sites[home] || site.known == nil {
			return false
		}
		held := site.known.View.Count(home)
		whole, _, err := site.known.View.Whole(home, held)
		s.Must(err)
		return whole < held
	}
	s.Blackout(home, true)
	for range 2 {
		b := s.Bulk(home, 3000+s.rand.IntN(3000))
		b.Atomic, b.Key = true, s.newKey()
		s.users.begin(b)
		s.Sim.Run(s.upTo(500 * ms))
	}
	s.Sim.Run(3 * time.Second) // or they would go as live entries, each batch in one stripe
	s.Blackout(home, false)
	for end := s.Sim.Now() + 8*time.Second; s.Sim.Now() < end && !slices.ContainsFunc(s.sites, inPart); s.observe() {
		s.Sim.Run(ms)
	}
	s.Blackout(home, true)
	for _, m := range s.Machines() { // what is in flight is lost too
		m.missesUntil = s.Sim.Now() + 1500*ms
	}
	s.Sim.Run(300 * ms)
	s.observe()
	return slices.ContainsFunc(s.sites, inPart)
}
