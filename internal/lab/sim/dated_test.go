package sim

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/lab/check"
	"meridian.example/meridian/internal/ledger"
)

// TestRandomDatedPayments has every kind of fault, while clients date some of their payments.
func TestRandomDatedPayments(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	eachPeerSeed(t, func(t *testing.T, v Variant) {
		v.Dated = true
		RunStorm(t, v, []func(*Storm, *Machine) []Fault{(*Storm).roughFaults, (*Storm).diskErrors, (*Storm).creditFaults}[v.Seed%3])
	})
}

// TestRandomDatedRestores loses whole outposts too, and so releases, and payments that they released.
func TestRandomDatedRestores(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	eachPeerSeed(t, func(t *testing.T, v Variant) {
		v.Dated = true
		t.Logf("%+v", runLosses(t, v, []func(*Storm, *Machine) []Fault{nil, (*Storm).creditFaults}[v.Seed%2], func(w *World) {
			if v.Seed%3 == 0 {
				w.AddVaults()
			}
		}))
	})
}

// TestRandomDatedCovers loses credits that accounts with dated money have spent.
func TestRandomDatedCovers(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	eachPeerSeed(t, func(t *testing.T, v Variant) {
		v.Dated = true
		loseEveryHolder(t, v, func(s *lossStorm) {
			for _, machines := range s.Outposts[:v.Seed%3] {
				s.Sim.Run(time.Second)
				s.strike(machines[0], s.creditFaults(machines[0]))
			}
		})
	})
}

// scan is the length of a life's own stream at a log index. Any later entry was made after the tick before.
type scan struct {
	index      uint64
	count      entry.Number
	before, at int64
}

// noteReleases tells the checker of the releases and other unasked entries that a life has made, since it can't learn of those that are lost.
func (s *lossStorm) noteReleases(m *Machine, now *ledger.Summary) {
	life := s.users.lives[m]
	last := s.scanned[life]
	if s.datedOneIn == 0 && !s.shopping && s.banks == nil && now.Credit.Choices == nil && !now.Roster.Changed() || now.Index <= last.index {
		return
	}
	n := last.count
	if now.Serves() {
		err := now.View.Scan(m.Home, entry.Range{First: n + 1, Last: now.Watermark.Count}, func(entries []entry.Entry) {
			for i := range entries {
				if n++; unasked(&entries[i]) {
					life.Released(now.Closings.Name(m.Home, n), check.FieldsOf(&entries[i]), last.before)
				}
			}
		})
		if err != nil { // that replica's ledger has been closed
			return
		}
	}
	if s.scanned == nil {
		s.scanned = map[*check.Life]scan{}
	}
	s.scanned[life] = scan{now.Index, now.Watermark.Count, last.at, s.tick()}
}
