package streamstore

import (
	"flag"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/lab/workload"
	"meridian.example/meridian/internal/storage/block"
)

var (
	benchEntries  = flag.Int("entries", 20e6, "entries in the benchmarks' store")
	benchAccounts = flag.Int("accounts", 60000, "accounts in the benchmarks' workload")
	benchStreams  = flag.Int("streams", 5, "streams in the benchmarks' workload")
)

// benchStore is a store on the real disk, under TMPDIR.
type benchStore struct {
	*Store
	dir    string
	people *workload.Population
}

func newBenchStore(b *testing.B, people *workload.Population) *benchStore {
	s := &benchStore{dir: b.TempDir(), people: people}
	s.reopen(b, nil)
	b.Cleanup(func() { check(b, s.Close()) })
	return s
}

func (s *benchStore) reopen(b *testing.B, manifest []byte) {
	var err error
	if s.Store != nil {
		check(b, s.Close())
	}
	s.Store, err = Open(vfs.Default, s.dir, Options{Streams: s.people.Outposts(), Home: 3, Parallel: atOnce}, manifest)
	check(b, err)
}

// traffic draws a stream's entries, stamped as at peak load.
type traffic struct {
	*workload.Generator
	rate float64
	now  entry.Time
	last entry.Stamp
}

func (t *traffic) next(entries []entry.Entry, n int) []entry.Entry {
	for range n {
		p := t.Next()
		t.now = t.now.Add(t.Gap(t.rate))
		t.last = max(entry.Stamp(t.now.Reading()), t.last+1)
		entries = append(entries, entry.Entry{Stamp: t.last, AcceptedAt: t.now.Reading(), Amount: p.Amount, From: p.From, To: p.To, Memo: p.Memo})
	}
	return entries
}

func liveHeap() float64 {
	runtime.GC()
	runtime.GC()
	var m runtime.MemStats
	runtime.ReadMemStats(&m)
	return float64(m.HeapAlloc) / 1e6
}

func (s *benchStore) fill(b *testing.B) {
	const step = 1 << 18
	streams := make([]*traffic, s.people.Outposts())
	for i := range streams {
		home := entry.Outpost(i)
		streams[i] = &traffic{Generator: s.people.Generator(home, 0), rate: workload.PeakRate * s.people.Share(home), now: testStart}
	}
	var sealing time.Duration
	for done := step; done < *benchEntries+step; done += step {
		atOnce(len(streams), func(i int) {
			s.Append(entry.Outpost(i), streams[i].next(nil, int(step*s.people.Share(entry.Outpost(i)))))
		})
		start := time.Now()
		settle(b, s.Store)
		sealing += time.Since(start)
	}
	save(b, s.Store)
	b.Logf("Maintain took %.1f million entries a second", float64(*benchEntries)/sealing.Seconds()/1e6)
}

func (s *benchStore) logSizes(b *testing.B) {
	var count entry.Number
	var blocks, models int64
	v := s.View()
	var buf []byte
	for _, st := range v.streams {
		count += firstOf(st.sealed.blocks) - 1
		for n := range uint64(len(st.sealed.runs) + 1) {
			slots, err := st.slots(n, &buf)
			check(b, err)
			for _, slot := range slots {
				blocks += slot.span.Size
			}
		}
		for _, m := range st.sealed.models {
			models += m.Size
		}
	}
	each := func(bytes int64) float64 { return float64(bytes) / float64(count) }
	b.Logf("%d entries take %.3f bytes each: blocks %.3f, models %.3f, indexes %.3f; the manifest has %d bytes",
		count, each(v.Bytes()), each(blocks), each(models), each(v.Bytes()-blocks-models), len(save(b, s.Store)))
}

// BenchmarkHistory fills one store, and measures everything on it.
func BenchmarkHistory(b *testing.B) {
	people := workload.NewPopulation(workload.Config{Seed: 1, Accounts: *benchAccounts, Outposts: *benchStreams})
	before := liveHeap()
	s := newBenchStore(b, people)
	s.fill(b)
	b.Logf("the live heap is %.1f MB", liveHeap()-before)
	s.logSizes(b)

	manifest := save(b, s.Store)
	b.Run("open", func(b *testing.B) {
		for b.Loop() {
			s.reopen(b, manifest)
		}
	})
	b.Run("checkpoint", func(b *testing.B) {
		for b.Loop() {
			save(b, s.Store)
		}
	})
	accounts := people.Accounts(0)
	b.Run("statement/busiest", func(b *testing.B) { s.statements(b, accounts[:1], true) })
	b.Run("statement/middling", func(b *testing.B) { s.statements(b, accounts[500:600], true) })
	b.Run("statement/quietest", func(b *testing.B) { s.statements(b, accounts[len(accounts)-100:], true) })
	b.Run("statement/quietest-oldest", func(b *testing.B) { s.statements(b, accounts[len(accounts)-100:], false) })
	b.Run("statement/dormant", func(b *testing.B) {
		s.statements(b, []entry.Account{entry.NewAccount(0, uint32(len(accounts)+1))}, true)
	})
	b.Run("offer/in-order", func(b *testing.B) { s.catchUp(b, 0) })
	b.Run("offer/behind-a-gap", func(b *testing.B) { s.catchUp(b, 720e6) })
	b.Run("offer/live", s.liveLane)
}

// statements reads 50 rows of the first stream, and the first row of each other.
func (s *benchStore) statements(b *testing.B, accounts []entry.Account, newestFirst bool) {
	v := s.View()
	for i := 0; b.Loop(); i++ {
		rows := 50
		for id := range entry.Outpost(s.people.Outposts()) {
			for _, err := range v.Postings(id, accounts[i%len(accounts)], everything, newestFirst) {
				if check(b, err); rows <= 1 {
					break
				}
				rows--
			}
			rows = 1
		}
	}
}

// backlog gives every whole block, one step's worth at a time, with all streams at about the
// same stamp.
func (s *benchStore) backlog(b *testing.B, step func([]block.Piece)) {
	v := s.View()
	next := slices.Repeat([]entry.Number{1}, len(v.streams))
	var pieces []block.Piece
	for {
		var lowest *state
		for id, st := range v.streams {
			if next[id]+block.Size <= st.count && (lowest == nil || v.StampNear(st.id, next[id]) < v.StampNear(lowest.id, next[lowest.id])) {
				lowest = st
			}
		}
		if lowest == nil {
			step(pieces)
			return
		}
		p, err := v.Piece(lowest.id, next[lowest.id], lowest.count, false)
		check(b, err)
		next[lowest.id] += block.Size
		if pieces = append(pieces, p); len(pieces) == 48 {
			step(pieces)
			pieces = nil
		}
	}
}

// catchUp offers the whole history to an empty store, with Maintain and a
// checkpoint each second beside it. The first step is late by gap bytes.
func (s *benchStore) catchUp(b *testing.B, gap int) {
	var took []time.Duration
	var total time.Duration
	var held int
	var peak float64
	for b.Loop() {
		before := liveHeap()
		to := newBenchStore(b, s.people)
		wake, saves := make(chan struct{}, 1), make(chan *Checkpoint)
		saved := time.Now()
		step := func(pieces []block.Piece) {
			for more := true; more; pieces = nil {
				start := time.Now()
				in, err := to.Offer(pieces, 64*block.Size, 0)
				check(b, err)
				more, took = in.More, append(took, time.Since(start))
				total += time.Since(start)
				for _, r := range in.Held {
					held += r.Count
				}
				select {
				case wake <- struct{}{}:
				default:
				}
				if time.Since(saved) > time.Second {
					saved = time.Now()
					saves <- to.Checkpoint()
				}
			}
		}
		atOnce(3, func(role int) {
			switch role {
			case 0:
				for range wake {
					settle(b, to.Store)
				}
			case 1:
				for c := range saves {
					_, _, err := c.Save()
					check(b, err)
					check(b, c.Release())
				}
			default:
				defer close(wake)
				defer close(saves)
				s.lateStart(b, gap, step)
			}
		})
		peak = liveHeap() - before
	}
	slices.Sort(took)
	b.ReportMetric(float64(held)/total.Seconds()/1e6, "Mentries/s")
	b.ReportMetric(took[len(took)/2].Seconds()*1e3, "p50-ms")
	b.ReportMetric(took[len(took)*99/100].Seconds()*1e3, "p99-ms")
	b.ReportMetric(took[len(took)-1].Seconds()*1e3, "max-ms")
	b.ReportMetric(peak, "heap-MB")
}

func (s *benchStore) lateStart(b *testing.B, gap int, step func([]block.Piece)) {
	var late []block.Piece
	s.backlog(b, func(pieces []block.Piece) {
		if gap > 0 && late == nil {
			late = pieces
			return
		}
		step(pieces)
		for _, p := range pieces {
			gap -= len(p.Data)
		}
		if gap <= 0 && late != nil {
			step(late)
			late = nil
		}
	})
	step(late)
}

// liveLane offers a mission second of each stream at a time, behind a gap.
func (s *benchStore) liveLane(b *testing.B) {
	to, v := newBenchStore(b, s.people), s.View()
	const steps = 12000 // a whole catch-up
	next := slices.Repeat([]entry.Number{2}, len(v.streams))
	var total time.Duration
	for range steps {
		var pieces []block.Piece
		for id, st := range v.streams {
			p, err := v.Piece(st.id, next[id], next[id]+entry.Number(workload.PeakRate*s.people.Share(st.id))-1, true)
			check(b, err)
			pieces, next[id] = append(pieces, p), p.Last()+1
		}
		start := time.Now()
		offer(b, to.Store, pieces...)
		total += time.Since(start)
	}
	b.Logf("a live Offer takes %v; the manifest ends with %d bytes", total/steps, len(save(b, to.Store)))
	accounts := s.people.Accounts(3)
	to.statements(b, accounts[len(accounts)-100:], true)
}

func BenchmarkAppendAndExtend(b *testing.B) {
	s := newBenchStore(b, workload.NewPopulation(workload.Config{}))
	v, one := s.View(), make([]entry.Entry, 1)
	for b.Loop() {
		one[0].Stamp++
		s.Append(0, one)
		if v = v.Extend(0); one[0].Stamp%(1<<16) == 0 {
			b.StopTimer()
			settle(b, s.Store)
			b.StartTimer()
		}
	}
}
