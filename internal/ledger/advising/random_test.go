package advising

import (
	"iter"
	"maps"
	"math/rand/v2"
	"sort"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/advice"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger/history"
)

const (
	outposts               = 3
	behind   entry.Outpost = 2
)

// world is streams in memory, and a final history that ends at a stamp.
type world struct {
	streams [outposts][]entry.Entry
	final   entry.Stamp
	read    int
}

func (w *world) CountAt(s entry.Outpost, stamp entry.Stamp) (entry.Number, error) {
	return entry.Number(sort.Search(len(w.streams[s]), func(i int) bool { return w.streams[s][i].Stamp > stamp })), nil
}

func (w *world) Scan(s entry.Outpost, r entry.Range, visit func([]entry.Entry)) error {
	w.read += int(r.Last + 1 - r.First)
	visit(w.streams[s][r.First-1 : r.Last])
	return nil
}

func (w *world) Len() int { return 30 }

func (w *world) FinalCredits(entry.Outpost) iter.Seq2[entry.Account, entry.Total] {
	return maps.All(w.credits(w.final))
}

func (w *world) credits(through entry.Stamp) map[entry.Account]entry.Total {
	totals := map[entry.Account]entry.Total{}
	for _, stream := range w.streams[:behind] {
		for _, e := range stream {
			if e.Stamp <= through && e.To.Home() == behind {
				totals[e.To] = totals[e.To].Plus(entry.Total{Lo: uint64(e.Amount)})
			}
		}
	}
	return totals
}

func (w *world) point() history.Point {
	p := history.Point{Stamp: w.final, Counts: make([]entry.Number, outposts)}
	for s := range p.Counts {
		p.Counts[s], _ = w.CountAt(entry.Outpost(s), w.final)
	}
	return p
}

// Watermarks, limits and finality move at random, the leader loses track of who is behind, and the author restarts.
func TestEveryAdviceIsExactAndWithinItsLimits(t *testing.T) {
	for seed := range uint64(30) {
		rng, w, a := rand.New(rand.NewPCG(seed, 0)), new(world), new(Author)
		usable := make([]entry.Stamp, outposts)
		var allowed, last entry.Stamp
		advices := 0
		for step := range 300 {
			s := entry.Outpost(rng.IntN(outposts))
			if s == behind && step%100 < 60 { // it is dark
				s = 0
			}
			for range rng.IntN(40) {
				usable[s] += 1 + entry.Stamp(rng.IntN(3))
				to := entry.NewAccount(entry.Outpost(rng.IntN(outposts)), 1+rng.Uint32N(10))
				w.streams[s] = append(w.streams[s], entry.Entry{Stamp: usable[s], From: entry.NewAccount(s, 1), To: to, Amount: 1 + entry.Amount(rng.Int64N(1<<62))})
			}
			if rng.IntN(4) == 0 {
				w.final = min(usable[0], usable[1], usable[2])
			}
			limit := usable[0] - entry.Stamp(rng.IntN(100))
			allowed = max(allowed, min(limit, usable[1]))
			o := &Outlook{
				Behind: 1 << behind, Usable: usable, Limit: func() (entry.Stamp, error) { return limit, nil },
				Now: entry.Time(step) * entry.Time(7*time.Second), StepEntries: 50, Streams: w, Final: w.point(), Accounts: w,
			}
			if rng.IntN(20) == 0 {
				o.Behind = 0
			}
			if err := a.Schedule(o); err != nil {
				t.Fatal(err)
			}
			if rng.IntN(20) == 0 {
				saved, drafts := wire.Reader{Rest: a.Copy().Append(nil)}, a.Drafts
				a = new(Author)
				a.Read(drafts, &saved)
			}
			result, err := a.Begin(w, 0, o.StepEntries)()
			if a.Install(&result); err != nil || result.Entries > o.StepEntries {
				t.Fatal(err, result.Entries)
			}
			for _, chunks := range a.Advices() {
				c, credits, err := advice.Read(chunks[0].Encoded, outposts)
				got := map[entry.Account]entry.Total{}
				for _, credit := range credits {
					got[credit.Account] = credit.Total
				}
				if err != nil || c.Through > allowed || c.Through < last || !maps.Equal(got, w.credits(c.Through)) {
					t.Fatalf("seed %d: after an advice through %d, with %d allowed: %+v, %v, %v", seed, last, allowed, c.Header, got, err)
				}
				last = c.Through
				advices++
			}
		}
		if held := len(w.streams[0]) + len(w.streams[1]); advices < 50 || w.read > held {
			t.Errorf("seed %d: %d advices took %d reads of %d entries", seed, advices, w.read, held)
		}
	}
}
