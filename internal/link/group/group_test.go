package group

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/spans"
	"meridian.example/meridian/internal/link/erasure"
	"meridian.example/meridian/internal/storage/block"
)

func TestCutTakesTheLargestAlignedCells(t *testing.T) {
	entries := spans.Set{{First: 3*block.Size - 7, Last: 41*block.Size + 9}}
	grid := Grid{Most: 16, Oversize: map[Cell]bool{{Track: Track{Stream: 1}, Middle: 2*32 + 8}: true}}
	var got [][2]int
	for _, c := range grid.Cut(Track{Stream: 1}, entries) {
		got = append(got, [2]int{int(block.Of(c.Entries().First)), c.Blocks()})
	}
	if want := [][2]int{{2, 1}, {3, 1}, {4, 4}, {8, 8}, {16, 16}, {32, 4}, {36, 4}, {40, 1}, {41, 1}}; !slices.Equal(got, want) {
		t.Errorf("cut %v, want %v", got, want)
	}
}

// sourceOf has a block's record be about size random bytes, which depend on the seed.
func sourceOf(seed *byte, size int) Source {
	record := func(dst []byte, _ entry.Outpost, first, _ entry.Number) ([]byte, entry.Number, error) {
		data := make([]byte, size+int(block.Of(first)*7%13))
		_, _ = rand.NewChaCha8([32]byte{*seed, byte(block.Of(first))}).Read(data)
		return append(dst, data...), first + block.Size - 1, nil
	}
	return Source{Record: record, Trailer: []byte("the end"), ShardSize: 16, Buffer: new([]byte)}
}

func TestRunsFromSeveralLinksGiveTheGroupBack(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		source := sourceOf(new(byte), rapid.IntRange(1, 200).Draw(t, "size"))
		layout, err := source.Survey(Cell{Middle: 24})
		if err != nil {
			t.Fatal(err)
		}
		want := slices.Clone(*source.Buffer)
		var positions []int
		var shards [][]byte
		for next := [Parts]int{0, layout.Shards, layout.Shards, erasure.Positions - 9}; len(shards) < layout.Shards; {
			part := rapid.IntRange(0, Parts-1).Draw(t, "part")
			run := layout.NextRun(next[part], rapid.IntRange(1, 40).Draw(t, "count"), part)
			data, err := source.Shards(layout, run)
			if next[part] = run.First + run.Count; err != nil || !layout.Has(run.First) || !layout.Has(next[part]-1) {
				t.Fatalf("%+v: %v", run, err)
			}
			for i := range run.Count {
				if rapid.Bool().Draw(t, "arrives") && len(shards) < layout.Shards && !slices.Contains(positions, run.First+i) {
					positions, shards = append(positions, run.First+i), append(shards, data[16*i:][:16])
				}
			}
		}
		if got := new(erasure.Rebuilder).Rebuild(positions, shards); !bytes.Equal(got, want) || Hash(got, 16) != layout.Hash {
			t.Fatal("the rebuilt group differs")
		}
	})
}

func TestAGroupThatChangesOrIsTooLargeIsRefused(t *testing.T) {
	var seed byte
	source := sourceOf(&seed, 100)
	layout, _ := source.Survey(Cell{Middle: 8})
	seed++
	if _, err := source.Shards(layout, layout.NextRun(layout.Shards, 4, 0)); !errors.Is(err, ErrChanged) {
		t.Errorf("parity of other bytes gives %v", err)
	}
	if _, err := sourceOf(&seed, 101).Shards(layout, Run{0, 4}); !errors.Is(err, ErrChanged) {
		t.Errorf("data of other sizes gives %v", err)
	}
	if _, err := sourceOf(&seed, 16*MaxShards/8).Survey(Cell{Middle: 8}); !errors.Is(err, ErrOversize) {
		t.Errorf("a cell that is too large gives %v", err)
	}
}

func TestEveryEntryHasACellHoweverLargeItsBlock(t *testing.T) {
	const size = block.Size
	grid := Grid{Most: 4, Oversize: map[Cell]bool{{Middle: 4}: true, {Middle: 2}: true, {Middle: 9}: true}}
	var got []entry.Range
	for _, c := range slices.Concat(grid.Cut(Track{}, spans.Set{{First: 1, Last: 4 * size}}), grid.Cut(Track{}, spans.Set{{First: 4 * size, Last: 5*size + 7}})) {
		name := Name{Cell: c, Shards: MaxShards, Hash: 9}
		if read, rest, ok := ReadName(name.Append(nil)); read != name || len(rest) > 0 || !ok {
			t.Errorf("%+v is read as %+v", name, read)
		}
		got = append(got, c.Entries())
	}
	var want []entry.Range
	for _, r := range [][2]entry.Number{
		{1, size}, {size + 1, 2 * size}, {2*size + 1, 4 * size},
		{4 * size, 4 * size}, {4*size + 1, 4.5 * size}, {4.5*size + 1, 5 * size}, {5*size + 1, 5*size + 7},
	} {
		want = append(want, entry.Range{First: r[0], Last: r[1]})
	}
	if !slices.Equal(got, want) {
		t.Errorf("cut %v, want %v", got, want)
	}
}

func TestOnlyAPartOfOneBlockNamesAPartialCell(t *testing.T) {
	for _, c := range []Cell{{Middle: 2, Head: 1}, {Middle: 1, Head: block.Size - 1, Tail: 1}, {Middle: 1, Head: 1 << 15, Tail: 1 << 15}} {
		if _, _, ok := ReadName(Name{Cell: c, Shards: 1}.Append(nil)); ok {
			t.Errorf("%+v is read", c)
		}
	}
}
