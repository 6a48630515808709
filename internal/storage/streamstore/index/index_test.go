package index

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/lab/workload"
	"meridian.example/meridian/internal/storage/block"
	"meridian.example/meridian/internal/storage/streamstore/record"
)

// writeTable writes a table to a file of its own.
func writeTable(fs vfs.FS, name string, sources []Source) (Table, error) {
	f, err := record.Create(fs, "", name)
	if err != nil {
		return Table{}, err
	}
	batch := f.Batch(record.Start, nil)
	span, err := Write(batch, sources)
	if err != nil {
		return Table{}, err
	}
	return Table{f, span}, batch.Write()
}

func TestTablesMatchAMap(t *testing.T) {
	longtest.Slow(t)
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		base := rapid.SampledFrom([]uint32{0, window - 1, 1<<26 - 100, 5 << 26, math.MaxUint32 - 500}).Draw(t, "base")
		spread := rapid.SampledFrom([]uint32{1, 300, 5000, math.MaxUint32}).Draw(t, "spread")
		draw := func() entry.Account { return entry.Account(base + random.Uint32N(spread)) }

		want := map[entry.Account]uint64{}
		var sources []Source
		for i := range rapid.SampledFrom([]int{1, 10, 11, MaxSources}).Draw(t, "sources") {
			entries := make([]entry.Entry, random.IntN(100))
			if i == 0 && rapid.Bool().Draw(t, "a whole block") {
				entries = make([]entry.Entry, block.Size)
			}
			for j := range entries {
				entries[j].From, entries[j].To = draw(), draw()
				want[entries[j].From] |= 1 << i
				want[entries[j].To] |= 1 << i
			}
			sources = append(sources, SetOf(entries).Source())
		}

		fs := vfs.NewMem()
		run, err := writeTable(fs, "run", sources)
		if err != nil {
			t.Fatal(err)
		}
		source, err := run.Source()
		if err != nil {
			t.Fatal(err)
		}
		segment, err := writeTable(fs, "segment", []Source{Set(nil).Source(), source})
		if err != nil {
			t.Fatal(err)
		}
		var buf []byte
		lookup := func(a entry.Account) {
			if got, err := run.Lookup(a, &buf); err != nil || got != want[a] {
				t.Fatalf("the run gives %x, %v for %d; want %x", got, err, a, want[a])
			}
			if got, err := segment.Lookup(a, &buf); err != nil || got != min(want[a], 1)<<1 {
				t.Fatalf("the segment gives %x, %v for %d", got, err, a)
			}
		}
		for a := range want {
			lookup(a)
		}
		for range 100 {
			lookup(draw() + 1)
		}
	})
}

func FuzzPage(f *testing.F) {
	var w pageWriter
	w.add(1, 1)
	w.add(70000, math.MaxUint64)
	f.Add(slices.Clone(w.finish()))
	f.Fuzz(func(t *testing.T, data []byte) {
		rows := 0
		for p := newPageReader(1, data); p.next(); rows++ {
			p.mask()
		}
		if rows > pageRows {
			t.Fatalf("a page has %d rows", rows)
		}
	})
}

func BenchmarkSetOf(b *testing.B) {
	for _, accounts := range []int{60000, 600000} {
		entries := workload.NewPopulation(workload.Config{Accounts: accounts}).Stream(0, 16*block.Size, 0, workload.PeakRate)
		b.Run(strconv.Itoa(accounts), func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				SetOf(entries[i%16*block.Size:][:block.Size])
			}
		})
	}
}
