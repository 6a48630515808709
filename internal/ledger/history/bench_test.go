package history

import (
	"crypto/sha256"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/lab/workload"
	"meridian.example/meridian/internal/storage/block"
	"meridian.example/meridian/internal/storage/streamstore"
	"meridian.example/meridian/internal/storage/streamstore/index"
)

const (
	benchEntries = 16 << 20
	benchStep    = 96 * block.Size
)

func check(b *testing.B, err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

// backlog gives five sealed streams of the reference workload.
func backlog(b *testing.B, people *workload.Population) *streamstore.View {
	store, err := streamstore.Open(vfs.Default, b.TempDir(), streamstore.Options{Streams: people.Outposts(), CacheBlocks: 1}, nil)
	check(b, err)
	b.Cleanup(func() { check(b, store.Close()) })
	store.SetWritable(block.NewestFormat)
	for s := range entry.Outpost(people.Outposts()) {
		source := people.Source(workload.Reference, s, entry.Time(time.Hour), workload.PeakRate)
		for range int(people.Share(s) * benchEntries / block.Size) {
			store.Append(s, source.Append(nil, block.Size))
			for more := true; more; check(b, err) {
				more, err = store.Maintain()
			}
		}
	}
	return store.View()
}

// perEntry runs a stage, which says how many entries it has dealt with.
func perEntry(b *testing.B, name string, stage func(b *testing.B) int) {
	cpu := func() float64 {
		var usage syscall.Rusage
		check(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return float64(usage.Utime.Nano() + usage.Stime.Nano())
	}
	b.Run(name, func(b *testing.B) {
		entries, began := 0.0, cpu()
		for b.Loop() {
			entries += float64(stage(b))
		}
		b.ReportMetric(0, "ns/op")
		b.ReportMetric((cpu()-began)/entries, "cpu-ns/entry")
		b.ReportMetric(entries/b.Elapsed().Seconds()/1e6, "Mentries/s")
	})
}

// BenchmarkStages times the stages of a catch-up, each by itself, and beside them their floors: the
// least that this processor takes for what a stage can't avoid.
func BenchmarkStages(b *testing.B) {
	people := workload.NewPopulation(workload.Config{Seed: 1, Accounts: 60000, Outposts: 5})
	view, origin := backlog(b, people), Origin(people.Outposts())
	merge, err := NewMerge(view, origin.Counts, nil)
	check(b, err)
	step, _, err := merge.Append(nil, Endless, benchStep)
	check(b, err)
	entries := step.Unpack(nil)
	last := block.Of(view.Count(0)) - batchBlocks

	perEntry(b, "decode", func(b *testing.B) int {
		var space entry.Packed
		for k := range uint64(256) {
			_, err := view.PackedBlock(0, last-k, &space)
			check(b, err)
		}
		return 256 * block.Size
	})
	perEntry(b, "train", func(b *testing.B) int {
		const blocks = 512
		trainer := block.NewestFormat.NewTrainer(block.EpochOf(4 * blocks))
		check(b, view.Scan(0, entry.Range{First: 1, Last: blocks * block.Size}, trainer.Add))
		trainer.Model()
		return blocks * block.Size
	})
	perEntry(b, "index", func(*testing.B) int {
		for part := range slices.Chunk(entries, block.Size) {
			index.SetOf(part)
		}
		return benchStep
	})
	perEntry(b, "hash-floor", func(*testing.B) int {
		sha256.Sum256(step)
		return benchStep
	})
	var flows Flows
	perEntry(b, "sum", func(*testing.B) int {
		flows.AddPacked(step)
		flows.Take()
		return benchStep
	})
	// The floor has its rows looked up beforehand, and checks nothing.
	type move struct {
		from, to uint32
		amount   entry.Amount
	}
	var moves []move
	for _, e := range entries {
		moves = append(moves, move{flows.row(e.From), flows.row(e.To), e.Amount})
	}
	perEntry(b, "sum-floor", func(*testing.B) int {
		all := flows.sums
		for _, m := range moves {
			all[m.from].out += uint64(m.amount)
			all[m.to].in += uint64(m.amount)
		}
		return len(moves)
	})
	perEntry(b, "finalize", func(b *testing.B) int { return finalize(b, people, view) })
}

// finalize decodes, merges, sums and hashes all of the streams.
func finalize(b *testing.B, people *workload.Population, view *streamstore.View) int {
	rt, tip := loop.NewReal(), Tip{Point: Origin(people.Outposts())}
	defer rt.Stop()
	archive, err := OpenArchive(vfs.Default, b.TempDir(), Options{}, tip)
	check(b, err)
	rich := func(yield func(entry.Account, entry.Amount) bool) {
		for home := range entry.Outpost(people.Outposts()) {
			for _, account := range people.Accounts(home) {
				yield(account, 1<<50)
			}
		}
	}
	f, step := NewFinalizer(archive, tip, rich, rt.Spare), Step{More: true}
	for step.More {
		if step, err = f.Advance(view, Endless, benchStep, 5*benchStep/3); err != nil || step.Fault != "" {
			b.Fatal(err, step.Fault)
		}
	}
	check(b, archive.Close())
	return int(step.Tip.Position)
}
