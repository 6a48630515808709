package ledger_test

import (
	"cmp"
	"encoding/gob"
	"errors"
	"flag"
	"io/fs"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/advice"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/lab/workload"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
	"meridian.example/meridian/internal/storage/block"
	"meridian.example/meridian/internal/storage/streamstore"
)

var (
	benchWages   = flag.Int("wages", 0, "give Mars this many accounts, and begin the backlog with a wage for each")
	benchHabit   = flag.String("habit", "", "a habit in place of the reference payments")
	benchChunks  = flag.Int("chunks", 128, "chunks of an advice in a step")
	benchKeep    = flag.String("keep", "", "a folder that keeps the set-up for later runs with the same flags")
	benchProfile = flag.String("timed-profile", "", "a file for a CPU profile of the timed part alone")
)

// returnSetUp is Mars as its link returns, and what that link brings.
type returnSetUp struct {
	Index   uint64
	State   []byte
	Pieces  []block.Piece
	Advices [][]byte
	// Payers are some of Mars's accounts, and Payees some of anyone's.
	Payers, Payees []entry.Account
}

var returnClock = GenesisTime.Add(365 * 24 * time.Hour)

// returning is a ledger that takes payments beside its steps, and times how long each command holds the apply loop.
type returning struct {
	*ledger.Ledger
	*returnSetUp
	b               *testing.B
	ready           chan struct{}
	random          *rand.Rand
	steps, payments []time.Duration
	stop            func()
}

func openReturning(b *testing.B, dir string, s *returnSetUp, c ledger.Config) *returning {
	r, rt := &returning{returnSetUp: s, b: b, ready: make(chan struct{}, 1), random: rand.New(rand.NewPCG(1, 2))}, loop.NewReal()
	c.FS, c.Dir, c.Names, c.Home, c.Genesis, c.Founded = vfs.Default, dir, network.Reference().Names(), benchHome, GenesisTime, ledger.NewestFormat
	c.Loops, c.Runtime, c.Log = ledger.NewLoops(rt), rt, slog.New(slog.DiscardHandler)
	c.OnReady, c.OnError = func() { r.ready <- struct{}{} }, func(err error) { b.Error(err) }
	var from *ledger.Snapshot
	if s.State != nil {
		from = &ledger.Snapshot{Index: s.Index, State: s.State}
	}
	var err error
	r.Ledger, err = ledger.Open(c, from)
	Must(b, err)
	r.stop = func() {
		Must(b, r.Close())
		rt.Stop()
	}
	return r
}

func (r *returning) apply(command []byte, times *[]time.Duration) {
	r.Index++
	start := time.Now()
	Must(r.b, r.Apply(r.Index, command, nil))
	*times = append(*times, time.Since(start))
}

// step applies a step, and then ten payments a millisecond until its work has ended.
func (r *returning) step(s ledger.Step) {
	s.Limit, s.CommonFormat = stepBlocks*block.Size, ledger.NewestFormat
	r.apply(s.Command(ledger.NewestFormat, returnClock), &r.steps)
	for {
		batch := ledger.Batch{Requests: make([]ledger.Request, 10)}
		for i := range batch.Requests {
			from, to := r.Payers[r.random.IntN(len(r.Payers))], r.Payees[r.random.IntN(len(r.Payees))]
			batch.Requests[i] = ledger.Request{Kind: entry.Payment, From: from, To: to, Amount: 1, Key: strconv.Itoa(10*int(r.Index) + i)}
		}
		p, err := ledger.Prepare(&batch, benchHome)
		Must(r.b, err)
		r.apply(ledger.Proposals{p}.Command(ledger.NewestFormat, returnClock), &r.payments)
		select {
		case <-r.ready:
			return
		case <-time.After(time.Millisecond):
		}
	}
}

// makeReturnSetUp leaves Mars's folder in dir, at a snapshot.
func makeReturnSetUp(b *testing.B, dir string) *returnSetUp {
	c := workload.Config{Seed: 1, Accounts: *benchAccounts, Outposts: 5, Scattered: *benchScattered, Sizes: map[entry.Outpost]int{benchHome: *benchWages}}
	c.Payments = workload.ConjunctionPayments * int64(max(*benchAccounts, 50**benchWages)) / 60000 // no home authorizes these payments
	if *benchHabit != "" {
		c.Habits = []workload.Habit{workload.Habit(*benchHabit)}
	}
	people, s, saved := workload.NewPopulation(c), new(returnSetUp), make(chan struct{})
	openings := people.Openings()
	for i := 0; i < len(openings) && c.Habits != nil; i++ { // an employer pays far more than its share
		openings[i].Balance += 1 << 36
	}
	mars := openReturning(b, dir, s, ledger.Config{Openings: network.Listed(openings), Options: ledger.Options{SnapshotWork: 1}, OnSnapshot: func(snapshot ledger.Snapshot, done func(error)) {
		state, err := wire.Append(snapshot.State, snapshot.Rest)
		s.State = state
		done(err)
		close(saved)
	}})
	defer mars.stop()
	mars.apply((&ledger.Step{Limit: 1, CommonFormat: ledger.NewestFormat}).Command(ledger.NewestFormat, GenesisTime), &mars.steps)
	<-saved
	for range 100_000 {
		own, any := people.Accounts(benchHome), people.Accounts(entry.Outpost(mars.random.IntN(people.Outposts())))
		s.Payers, s.Payees = append(s.Payers, own[mars.random.IntN(len(own))]), append(s.Payees, any[mars.random.IntN(len(any))])
	}
	s.fillBacklog(b, people, mars.Summary().View)
	return s
}

// fillBacklog makes the other outposts' streams, and an advice of their first nine tenths.
func (s *returnSetUp) fillBacklog(b *testing.B, people *workload.Population, openings *streamstore.View) {
	streams, err := streamstore.Open(vfs.NewMem(), "/streams", streamstore.Options{Streams: people.Outposts()}, nil)
	Must(b, err)
	h := &advice.Header{Receiver: benchHome, Counts: make([]entry.Number, people.Outposts())}
	unpaid, totals := people.Accounts(benchHome)[:*benchWages], map[entry.Account]entry.Total{}
	for o := range entry.Outpost(people.Outposts()) {
		if o == benchHome {
			continue
		}
		Must(b, openings.Scan(o, entry.Range{First: 1, Last: openings.Count(o)}, func(entries []entry.Entry) { streams.Append(o, entries) }))
		share := people.Share(o) / (1 - people.Share(benchHome))
		entries := people.Stream(o, int(share*float64(*benchEntries)), GenesisTime.Add(time.Second), workload.PeakRate)
		for i := 0; i <= int(share*float64(*benchWages)) && len(unpaid) > 0; i++ {
			entries[i].To, entries[i].Amount, unpaid = unpaid[0], entry.Amount(1000_00+i%4000_00), unpaid[1:]
		}
		h.Through, h.Counts[o] = cmp.Or(h.Through, entries[len(entries)*9/10].Stamp), openings.Count(o)
		for i := 0; i < len(entries) && entries[i].Stamp <= h.Through; i++ {
			if h.Counts[o]++; entries[i].To.Home() == benchHome {
				totals[entries[i].To] = totals[entries[i].To].Plus(entry.Total{Lo: uint64(entries[i].Amount)})
			}
		}
		streams.Append(o, entries)
		for more := true; more; Must(b, err) {
			more, err = streams.Maintain()
		}
		for view, n := streams.View(), openings.Count(o)/block.Size*block.Size+1; n+block.Size <= view.Count(o); n += block.Size {
			p, err := view.Piece(o, n, view.Count(o), false)
			Must(b, err)
			s.Pieces = append(s.Pieces, p)
		}
	}
	view := streams.View()
	slices.SortStableFunc(s.Pieces, func(p, q block.Piece) int {
		return cmp.Compare(view.StampNear(p.Stream, p.First), view.StampNear(q.Stream, q.First))
	})
	var credits []advice.Credit
	for _, id := range slices.Sorted(maps.Keys(totals)) {
		credits = append(credits, advice.Credit{Account: id, Total: totals[id]})
	}
	for _, chunk := range advice.CutSince(h, 1, slices.Values(credits)) {
		s.Advices = append(s.Advices, chunk.Encoded)
	}
}

// keptReturnSetUp reads the set-up from dir, and makes it first if need be.
func keptReturnSetUp(b *testing.B, dir string) (s returnSetUp) {
	path := filepath.Join(dir, "set-up")
	f, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		s = *makeReturnSetUp(b, filepath.Join(dir, "ledger"))
		f, err = os.Create(path)
		Must(b, err)
		Must(b, errors.Join(gob.NewEncoder(f).Encode(&s), f.Close()))
		return s
	}
	Must(b, err)
	Must(b, errors.Join(gob.NewDecoder(f).Decode(&s), f.Close()))
	return s
}

func liveHeap() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc) / (1 << 20)
}

// BenchmarkReturn times Mars's ledger as its link returns, beside payments. An advice comes first, and then
// the backlog, while the advice is repeated. It is meant for millions of accounts, and for -benchtime 1x.
func BenchmarkReturn(b *testing.B) {
	kept := cmp.Or(*benchKeep, b.TempDir())
	for b.Loop() {
		b.StopTimer()
		s, dir := keptReturnSetUp(b, kept), b.TempDir()
		Must(b, os.CopyFS(dir, os.DirFS(filepath.Join(kept, "ledger"))))
		empty, start := liveHeap(), time.Now()
		r := openReturning(b, dir, &s, ledger.Config{OnSnapshot: func(snapshot ledger.Snapshot, done func(error)) {
			_, err := wire.Measure(snapshot.Rest)
			done(err)
		}})
		<-r.ready
		b.ReportMetric(time.Since(start).Seconds(), "restart-s")
		if *benchCredit != entry.OnceFinal {
			choice, err := (&ledger.Control{Credit: *benchCredit}).Command(ledger.NewestFormat, GenesisTime)
			Must(b, err)
			r.apply(choice, new([]time.Duration))
		}
		r.catchUp(empty)
		r.stop()
		b.StartTimer()
	}
}

func (r *returning) catchUp(emptyHeap float64) {
	b, opened, start := r.b, r.Summary().Final.Position, time.Now()
	for chunks := range slices.Chunk(r.Advices, *benchChunks) {
		r.step(ledger.Step{Advices: chunks})
	}
	r.step(ledger.Step{})
	b.ReportMetric(time.Since(start).Seconds(), "advice-s")
	if r.Summary().Cleared == 0 {
		b.Fatal("the advice has not cleared")
	}
	b.ReportMetric(liveHeap()-emptyHeap, "advised-MiB")
	if *benchProfile != "" {
		f, err := os.Create(*benchProfile)
		Must(b, err)
		defer f.Close()
		Must(b, pprof.StartCPUProfile(f))
		defer pprof.StopCPUProfile()
	}
	cpu, start, repeated := cpuTime(b), time.Now(), 0
	for pieces, behind := r.Pieces, true; behind || len(pieces) > 0; {
		step := ledger.Step{Pieces: pieces[:min(len(pieces), stepBlocks)]}
		for ; len(pieces) > 0 && len(step.Advices) < min(*benchChunks/4, len(r.Advices)); repeated++ {
			step.Advices = append(step.Advices, r.Advices[repeated%len(r.Advices)])
		}
		pieces = pieces[len(step.Pieces):]
		r.step(step)
		undone, result := r.Behind()
		behind = undone || result
	}
	wall, cpu, s := time.Since(start), cpuTime(b)-cpu, r.Summary()
	final := float64(s.Final.Position - opened)
	if s.Fork != "" || int(final) < *benchEntries*9/10 {
		b.Fatalf("%.0f entries are final: %s", final, s.Fork)
	}
	b.ReportMetric(float64(wall)/final, "wall-ns/entry")
	b.ReportMetric(float64(cpu)/final, "cpu-ns/entry")
	b.ReportMetric(liveHeap()-emptyHeap, "final-MiB")
	for name, times := range map[string][]time.Duration{"step": r.steps, "pay": r.payments} {
		slices.Sort(times)
		b.ReportMetric(times[len(times)*9/10].Seconds()*1e3, name+"-p90-ms")
		b.ReportMetric(times[len(times)-1].Seconds()*1e3, name+"-max-ms")
	}
}
