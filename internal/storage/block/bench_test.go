package block

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/lab/workload"
)

var (
	population = workload.NewPopulation(workload.Config{Seed: 1})
	genesis    = entry.TimeOf(time.Date(2060, 1, 1, 0, 0, 0, 0, time.UTC))
	yardstick  = must(zstd.NewWriter(nil, zstd.WithEncoderCRC(false)))
)

func source(v workload.Variant, home entry.Outpost) *workload.Source {
	return population.Source(v, home, genesis, workload.PeakRate)
}

// rowsUnderZstd is the simple codec that ours must never lose to. It is given
// every advantage: it leaves out the kind and the stamp.
func rowsUnderZstd(dst []byte, entries []entry.Entry) []byte {
	var rows []byte
	var last entry.Time
	for _, e := range entries {
		rows = wire.Uint(rows, uint64(e.AcceptedAt-last)/millisecond)
		for _, a := range []entry.Account{e.From, e.To} {
			rows = wire.Uint(wire.Uint(rows, a.Home()), a.Number())
		}
		rows = wire.Bytes(wire.Uint(rows, uint64(e.Amount)), e.Memo)
		last = e.AcceptedAt
	}
	return yardstick.EncodeAll(rows, dst)
}

func reportRate(b *testing.B, entriesPerOp int) {
	b.ReportMetric(float64(b.N)*float64(entriesPerOp)/b.Elapsed().Seconds()/1e6, "Mentries/s")
}

// benchmarkRuns times both directions over many runs, so that neither the
// branch predictor nor the cache can learn one by heart.
func benchmarkRuns(b *testing.B, entries []entry.Entry, run int, m *Model) {
	runs := slices.Collect(slices.Chunk(entries[:len(entries)/run*run], run))
	coded := make([][]byte, len(runs))
	size, rows := 0, 0
	for i, r := range runs {
		coded[i] = NewestFormat.Encode(nil, r, m)
		size += len(coded[i])
		rows += len(rowsUnderZstd(nil, r))
	}
	b.Run("encode", func(b *testing.B) {
		var data []byte
		for i := 0; b.Loop(); i++ {
			data = NewestFormat.Encode(data[:0], runs[i%len(runs)], m)
		}
		reportRate(b, run)
		b.ReportMetric(float64(size)/float64(len(runs)*run), "B/entry")
		b.ReportMetric(float64(rows)/float64(len(runs)*run), "rows-B/entry")
	})
	b.Run("decode", func(b *testing.B) {
		b.ReportAllocs()
		var out []entry.Entry
		for i := 0; b.Loop(); i++ {
			out = must(Decode(out[:0], coded[i%len(coded)], m))
		}
		reportRate(b, run)
	})
}

func BenchmarkBlocks(b *testing.B) {
	for _, v := range workload.Variants {
		b.Run(string(v), func(b *testing.B) {
			s := source(v, 0)
			m := train(s, maxTraining)
			benchmarkRuns(b, s.Append(nil, 64*Size), Size, m)
		})
	}
}

func BenchmarkHabits(b *testing.B) {
	mixes := map[string][]workload.Habit{"all": workload.Habits}
	for _, h := range workload.Habits {
		mixes[string(h)] = []workload.Habit{h}
	}
	for _, name := range slices.Sorted(maps.Keys(mixes)) {
		b.Run(name, func(b *testing.B) {
			p := workload.NewPopulation(workload.Config{Seed: 1, Habits: mixes[name]})
			entries := p.Stream(0, (habitBlocks+64)*Size, genesis, workload.PeakRate)
			past := entries[:habitBlocks*Size]
			m := trainOn(past)
			benchmarkRuns(b, entries[len(past):], Size, m)
			benchmarkModel(b, past)
		})
	}
}

func BenchmarkPlain(b *testing.B) {
	entries := source(workload.Reference, 0).Append(nil, 16*Size)
	for _, run := range []int{1, 10, 100, 300, Size} {
		b.Run(fmt.Sprint(run), func(b *testing.B) { benchmarkRuns(b, entries, run, nil) })
	}
}

// BenchmarkBytes gives each stream's bytes, and their mean over all payments.
func BenchmarkBytes(b *testing.B) {
	for _, accounts := range []int{workload.ReferenceAccounts, 600_000} {
		b.Run(fmt.Sprint(accounts), func(b *testing.B) {
			p := workload.NewPopulation(workload.Config{Seed: 1, Accounts: accounts})
			for b.Loop() {
				mean := 0.0
				for home := range entry.Outpost(p.Outposts()) {
					size := BytesPerEntry(p.Source(workload.Reference, home, genesis, workload.PeakRate))
					b.ReportMetric(size, fmt.Sprintf("stream%d-B/entry", home))
					mean += size * p.Share(home)
				}
				b.ReportMetric(mean, "B/entry")
			}
		})
	}
}

func BenchmarkModel(b *testing.B) {
	for _, accounts := range []int{workload.ReferenceAccounts, 600_000} {
		p := workload.NewPopulation(workload.Config{Seed: 1, Accounts: accounts})
		b.Run(fmt.Sprint(accounts), func(b *testing.B) { benchmarkModel(b, p.Stream(0, maxTraining*Size, genesis, workload.PeakRate)) })
	}
}

func benchmarkModel(b *testing.B, entries []entry.Entry) {
	stored := trainOn(entries).stored()
	b.Run("train", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			trainOn(entries)
		}
		b.ReportMetric(float64(len(stored)), "stored-B")
	})
	b.Run("load", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			must(UnmarshalModel(stored))
		}
	})
}

func trainOn(entries []entry.Entry) *Model { return NewestFormat.trainOn(entries) }

func (f Format) trainOn(entries []entry.Entry) *Model {
	t := f.NewTrainer(Epoch{TrainTo: uint64(len(entries) / Size)})
	t.Add(entries)
	return t.Model()
}
