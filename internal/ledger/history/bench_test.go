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

// BenchmarkStages times the stages of a catch-up, each by itself. journal/earlier-figures.md has the figures.
func BenchmarkStages(b *testing.B) {
	people := workload.NewPopulation(workload.Config{Seed: 1, Accounts: 60000, Outposts: 5})
	view, counts := backlog(b, people), make([]entry.Number, people.Outposts())
	merge, err := NewMerge(view, counts, nil)
	check(b, err)
	step, _, err := merge.Append(nil, Endless, benchStep)
	check(b, err)
	var own []entry.Entry
	check(b, view.Scan(0, entry.Range{First: 1, Last: 16 * block.Size}, func(entries []entry.Entry) { own = append(own, entries...) }))

	perEntry(b, "decode", func(b *testing.B) int {
		var space entry.Packed
		for k := range uint64(256) {
			var err error
			space, err = view.PackedBlock(0, block.Of(view.Count(0))-1-k, space)
			check(b, err)
		}
		return 256 * block.Size
	})
	perEntry(b, "train", func(b *testing.B) int {
		const blocks = 512
		trainer, space := block.NewestFormat.NewTrainer(block.EpochOf(4*blocks)), make([]entry.Entry, block.Size)
		for k := range uint64(blocks) {
			entries, err := view.ReadBlock(0, k, space)
			check(b, err)
			trainer.Add(entries)
		}
		trainer.Model()
		return blocks * block.Size
	})
	perEntry(b, "index", func(*testing.B) int {
		for part := range slices.Chunk(own, block.Size) {
			index.SetOf(part)
		}
		return len(own)
	})
	packed := packedStreams{Streams: view, blocks: map[[2]uint64]entry.Packed{}}
	perEntry(b, "merge", func(b *testing.B) int {
		merge, err := NewMerge(packed, counts, func(func()) bool { return false })
		check(b, err)
		var lot entry.Packed
		for range benchStep / finalAtOnce {
			lot, _, err = merge.Append(lot[:0], Endless, finalAtOnce)
			check(b, err)
		}
		return benchStep
	})
	var lister Lister
	perEntry(b, "sum", func(*testing.B) int {
		lister.Add(step)
		lister.Take()
		return benchStep
	})
	perEntry(b, "finalize", func(b *testing.B) int { return finalize(b, people, view) })
	b.Run("floor", func(b *testing.B) { floors(b, step, &lister) })
}

// packedStreams decodes each block only once.
type packedStreams struct {
	Streams
	blocks map[[2]uint64]entry.Packed
}

func (p packedStreams) PackedBlock(s entry.Outpost, k uint64, space entry.Packed) (_ entry.Packed, err error) {
	key := [2]uint64{uint64(s), k}
	if p.blocks[key] == nil {
		p.blocks[key], err = p.Streams.PackedBlock(s, k, nil)
	}
	return append(space[:0], p.blocks[key]...), err
}

// floors times only what no design of a stage could avoid, for one step's entries. Nothing is
// checked, and accounts are looked up beforehand.
func floors(b *testing.B, step entry.Packed, lister *Lister) {
	type move struct {
		from, to uint16
		amount   uint32
	}
	var moves []move
	for h := range step.Headers() {
		moves = append(moves, move{uint16(lister.row(h.From())), uint16(lister.row(h.To())), uint32(h.Amount())})
	}
	space, rows := make([]byte, len(step)), new([1 << 16]sums)
	// The format codes four symbols for each entry, in two chains of table look-ups.
	perEntry(b, "decode", func(*testing.B) int {
		var table [1024]uint16
		for i := range table {
			table[i] = uint16(i * 643)
		}
		var even, odd uint16
		for _, m := range moves {
			even, odd = table[(even+m.from)%1024], table[(odd+m.to)%1024]
			even, odd = table[(even+m.to)%1024], table[(odd+m.from)%1024]
		}
		copy(space, step)
		space[0] = byte(even + odd)
		return len(moves)
	})
	perEntry(b, "index", func(*testing.B) int {
		for _, m := range moves {
			space[m.from], space[m.to] = 1, 1
		}
		return len(moves)
	})
	perEntry(b, "merge", func(*testing.B) int {
		copy(space, step)
		return len(moves)
	})
	perEntry(b, "sum", func(*testing.B) int {
		for _, m := range moves {
			rows[m.from].out += uint64(m.amount)
			rows[m.to].in += uint64(m.amount)
		}
		return len(moves)
	})
	perEntry(b, "hash", func(*testing.B) int {
		sha256.Sum256(step)
		return len(moves)
	})
}

// finalize decodes, merges, sums and hashes all of the streams.
func finalize(b *testing.B, people *workload.Population, view *streamstore.View) int {
	rt, tip := loop.NewReal(), Tip{Point: Origin(people.Outposts())}
	defer rt.Stop()
	archive, err := OpenArchive(vfs.Default, b.TempDir(), Options{}, tip)
	check(b, err)
	rich := book{of: map[entry.Account]entry.Amount{}}
	for home := range entry.Outpost(people.Outposts()) {
		for _, account := range people.Accounts(home) {
			rich.of[account] = 1 << 50
		}
	}
	f, step := NewFinalizer(archive, tip, rich, rt.Spare, rt.Parallel), Step{More: true}
	f.PageBalances = true
	for step.More {
		if step, err = f.Advance(view, Endless, benchStep, 5*benchStep/3); err != nil || step.Fault != "" {
			b.Fatal(err, step.Fault)
		}
	}
	check(b, archive.Close())
	return int(step.Tip.Position)
}
