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
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger/history"
)

const (
	outposts               = 3
	behind   entry.Outpost = 2
)

// world is streams in memory, and a final history that ends at a stamp.
type world struct {
	streams      [outposts][]entry.Entry
	final        entry.Stamp
	finalCredits map[entry.Account]entry.Total
	read         int
}

func (w *world) CountAt(s entry.Outpost, stamp entry.Stamp) (entry.Number, error) {
	return entry.Number(sort.Search(len(w.streams[s]), func(i int) bool { return w.streams[s][i].Stamp > stamp })), nil
}

func (w *world) Scan(s entry.Outpost, r entry.Range, visit func([]entry.Entry)) error {
	w.read += int(r.Last + 1 - r.First)
	visit(w.streams[s][r.First-1 : r.Last])
	return nil
}

func (*world) Chain(entry.Outpost, entry.Number) (chain [16]byte, _ error) { return chain, nil }

func (w *world) Len() int { return 100 }

func (w *world) FinalCreditsOf(ids []entry.Account) (totals []entry.Total) {
	for _, id := range ids {
		totals = append(totals, w.finalCredits[id])
	}
	return totals
}

func (w *world) FinalCredits(entry.Outpost) iter.Seq2[entry.Account, entry.Total] {
	return maps.All(w.finalCredits)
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
// With odd seeds the receiver confirms stamps, and sometimes takes them back.
func TestEveryAdviceIsExactAndWithinItsLimits(t *testing.T) {
	longtest.Slow(t)
	for seed := range uint64(40) {
		rng, w, based := rand.New(rand.NewPCG(seed, 0)), new(world), seed%2 == 1
		a := &Author{Final: w}
		usable, confirmed := make([]entry.Stamp, outposts), make([]entry.Stamp, outposts)
		var allowed, last entry.Stamp
		advices, leftOut := 0, 0
		for step := range 300 {
			s := entry.Outpost(rng.IntN(outposts))
			if s == behind && step%100 < 60 { // it is dark
				s = 0
			}
			for range rng.IntN(40) {
				usable[s] += 1 + entry.Stamp(rng.IntN(3))
				to := entry.NewAccount(entry.Outpost(rng.IntN(outposts)), 1+rng.Uint32N(100))
				w.streams[s] = append(w.streams[s], entry.Entry{Stamp: usable[s], From: entry.NewAccount(s, 1), To: to, Amount: 1 + entry.Amount(rng.Int64N(1<<62))})
			}
			if seed%4 == 3 { // it has promised, so finality goes on
				usable[behind] = max(usable[behind], usable[0])
			}
			limit := min(usable[0], usable[1]+50) - entry.Stamp(rng.IntN(100))
			allowed = max(allowed, min(limit, usable[1]))
			if rng.IntN(10) == 0 {
				confirmed[behind] = max(last-entry.Stamp(rng.IntN(1<<rng.IntN(12))), 0)
			}
			o := &Outlook{
				Behind: 1 << behind, Usable: usable, Limit: func() (entry.Stamp, error) { return limit, nil }, Based: based, Confirmed: confirmed,
				Now: entry.Time(step) * entry.Time(7*time.Second), StepEntries: 50, Streams: w, Final: w.point(), Accounts: w,
			}
			if rng.IntN(20) == 0 {
				o.Behind = 0
			}
			if err := a.Schedule(o); err != nil {
				t.Fatal(err)
			}
			if rng.IntN(20) == 0 {
				saved, drafts := wire.Reader{Rest: encoded(t, a)}, a.Drafts
				a.Forget()
				if err := a.Read(drafts, saved.Bytes()); err != nil {
					t.Fatal(err)
				}
			}
			result, err := a.Begin(w, 0, o.StepEntries)()
			if rng.IntN(4) == 0 {
				w.finalize(a, min(usable[0], usable[1], usable[2]))
			}
			if a.Install(&result); err != nil || result.Entries > o.StepEntries {
				t.Fatal(err, result.Entries)
			}
			for _, chunks := range a.Advices() {
				if through := chunks[0].Through; through > allowed || through < last {
					t.Fatalf("seed %d: an advice through %d follows one through %d, with %d allowed", seed, through, last, allowed)
				}
				last, advices, leftOut = chunks[0].Through, advices+1, leftOut+w.check(t, chunks[0].Encoded)
			}
		}
		if held := len(w.streams[0]) + len(w.streams[1]); advices < 50 || !based && w.read > held || w.read > 2*held || based != (leftOut > 10*advices) {
			t.Errorf("seed %d: %d advices left out %d accounts, and took %d reads of %d entries", seed, advices, leftOut, w.read, held)
		}
	}
}

func (w *world) finalize(a *Author, upTo entry.Stamp) {
	var flows []history.Flow
	before := w.credits(w.final)
	for id, total := range w.credits(upTo) {
		flows = append(flows, history.Flow{Account: id, In: total.Minus(before[id]), RemoteIn: total.Minus(before[id])})
	}
	a.Preserve(history.MovesOf(flows...))
	w.final, w.finalCredits = upTo, w.credits(upTo)
}

// check requires that the totals at a chunk's base, with those that it lists, are the totals at its end. It counts those that it leaves out.
func (w *world) check(t *testing.T, chunk []byte) (leftOut int) {
	t.Helper()
	c, credits, err := advice.Read(chunk, outposts)
	got := w.credits(min(c.Base, c.Through))
	for _, credit := range credits {
		got[credit.Account] = credit.Total
	}
	maps.DeleteFunc(got, func(_ entry.Account, total entry.Total) bool { return total == entry.Total{} })
	if err != nil || !maps.Equal(got, w.credits(c.Through)) {
		t.Fatalf("the advice %+v with base %d is wrong: %v", c.Header, c.Base, err)
	}
	return max(len(got)-len(credits), 0)
}

// The receiver confirms nothing, and hears the first whole advice and then only recent ones.
func TestRecentAdvicesAloneKeepALargeAdviceUpToDate(t *testing.T) {
	const accounts, second = 400, entry.Stamp(time.Second)
	rng, w := rand.New(rand.NewPCG(1, 0)), new(world)
	a, now := &Author{Final: w}, 600*second
	pay := func(number uint32) {
		now++
		w.streams[0] = append(w.streams[0], entry.Entry{Stamp: now, From: entry.NewAccount(0, 1), To: entry.NewAccount(behind, number), Amount: 1 + entry.Amount(rng.Int64N(1<<62))})
	}
	for n := range uint32(accounts) {
		pay(n + 1)
	}
	var coverage advice.Coverage
	heard, recents := map[entry.Account]entry.Total{}, 0
	for range 100 {
		now += 10 * second
		pay(1 + rng.Uint32N(accounts))
		err := a.Schedule(&Outlook{
			Behind: 1 << behind, Usable: []entry.Stamp{now, now, 0}, Limit: func() (entry.Stamp, error) { return now, nil }, Based: true, Large: accounts,
			Now: entry.Time(now), StepEntries: 1000, Streams: w, Final: w.point(), Accounts: w,
		})
		result, workErr := a.Begin(w, 0, 1000)()
		if a.Install(&result); err != nil || workErr != nil {
			t.Fatal(err, workErr)
		}
		all := a.Advices()
		if newest := all[len(all)-1]; coverage == nil || newest[0].Recent {
			for _, chunk := range newest {
				c, credits, err := advice.Read(chunk.Encoded, outposts)
				if err != nil || c.Recent != chunk.Recent || c.Recent && len(credits) > 14 {
					t.Fatalf("a chunk %+v lists %d accounts: %v", c, len(credits), err)
				}
				for _, credit := range credits {
					heard[credit.Account] = credit.Total
				}
				if coverage = coverage.With(c, 1); c.Recent {
					recents++
				}
			}
		}
	}
	if recents < 80 || coverage.Through() != now || !maps.Equal(heard, w.credits(now)) {
		t.Errorf("after %d recent advices all has cleared through %d, want %d, or the totals are wrong", recents, coverage.Through(), now)
	}
}
