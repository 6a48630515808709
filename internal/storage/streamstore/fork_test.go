package streamstore

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/storage/block"
)

// rival is the same stream as its outpost might have reissued it: consistent in
// itself, but with entry n changed.
func (s *truth) rival(n entry.Number, change func(*entry.Entry)) *truth {
	entries := slices.Clone(s.entries)
	change(&entries[n-1])
	return newTruth(s.id, entries)
}

func richer(e *entry.Entry) { e.Amount++ }

func with(p block.Piece, change func(*block.Piece)) block.Piece {
	p.Data = slices.Clone(p.Data)
	change(&p)
	return p
}

func TestForks(t *testing.T) {
	longtest.Slow(t)
	s := truths()[1]
	const held = 17*block.Size + 100
	inSealed, inTail := s.rival(5, richer), s.rival(held-10, richer)
	beyond := s.rival(held+250, richer)
	inBlock := s.rival(firstOf(20), richer)
	stale := s.rival(held+201, func(e *entry.Entry) { e.Stamp = s.entries[held+199].Stamp })
	type pieces = []block.Piece
	cases := []struct {
		name          string
		before, offer pieces
		why           string
		count         entry.Number
	}{
		{"a sealed block is reissued", nil, inSealed.blocks[:1], "chain differs", held},
		{"part of a sealed block is reissued", nil, pieces{inSealed.plain(3, 9)}, "chain differs", held},
		{"the same entries come after another past", nil, pieces{inSealed.plain(held+1, held+5)}, "don't give the chain", held},
		{"the tail is reissued", nil, pieces{inTail.plain(held-20, held)}, "chain differs", held},
		{"an overlap differs from the tail", nil, pieces{inTail.plain(held-20, held+20)}, "two different entries", held},
		{"a coded block differs from the tail", nil, inTail.blocks[17:18], "two different entries", held},
		{"two early pieces differ", pieces{s.plain(held+200, held+300)}, pieces{beyond.plain(held+240, held+400)}, "two different entries", held},
		{"an early repeat differs", pieces{s.plain(held+200, held+300)}, pieces{beyond.plain(held+240, held+260)}, "two different entries", held},
		{"a block differs from an early piece", pieces{beyond.plain(held+240, held+260)}, s.blocks[17:18], "two different entries", held},
		{"an early piece proves foreign", pieces{inSealed.plain(held+11, held+20)}, pieces{s.plain(held+1, held+10)}, "don't give the chain", held + 10},
		{"an overtaken early piece proves foreign", pieces{inSealed.plain(held+5, held+8)}, pieces{s.plain(held+1, held+10)}, "chain differs", held + 10},
		{"two parked blocks differ", s.blocks[20:21], inBlock.blocks[20:21], "different chains", held},
		{"a parked block proves foreign", inBlock.blocks[21:22], s.blocks[17:24], "don't give the chain", lastOf(20)},
		{"a block in a batch claims a wrong chain", nil, pieces{s.blocks[17], s.blocks[18], with(s.blocks[19], func(p *block.Piece) { p.Chain[0]++ }), s.blocks[20]}, "don't give the chain", lastOf(18)},
		{"stamps stall within a piece", nil, pieces{stale.plain(held+1, held+300)}, "stamps don't rise", held},
		{"stamps stall between pieces", pieces{s.plain(held+1, held+200)}, pieces{stale.plain(held+201, held+300)}, "stamps don't rise", held + 200},
		{"stamps stall between early pieces", pieces{s.plain(held+2, held+200)}, pieces{stale.plain(held+201, math.MaxInt)}, "stamps don't rise", held},
		{"the data is cut", nil, pieces{with(s.blocks[17], func(p *block.Piece) { p.Data = p.Data[:100] })}, "can't be decoded", held},
		{"the count is wrong", nil, pieces{with(s.plain(held+1, held+9), func(p *block.Piece) { p.Count++ })}, "can't be decoded", held},
		{"a piece spans two blocks", nil, pieces{with(s.blocks[18], func(p *block.Piece) { p.First++ })}, "malformed", held},
		{"a piece is empty", nil, pieces{{Stream: s.id, First: held + 1}}, "malformed", held},
		{"a piece has no stream", nil, pieces{with(s.blocks[0], func(p *block.Piece) { p.Stream = 9 })}, "no such stream", held},
	}
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			store := open(t, vfs.NewMem(), small, nil)
			offer(t, store, append(s.blocks[:17:17], s.plain(firstOf(17), held))...)
			settle(t, store)
			if in := offer(t, store, c.before...); in.Forks != nil {
				t.Fatalf("forks too soon: %v", in.Forks)
			}
			other := truths()[2]
			in := offer(t, store, append(slices.Clone(c.offer), other.blocks[0])...)
			if len(in.Forks) != 1 || !strings.Contains(in.Forks[0].Why, c.why) || in.More {
				t.Fatalf("forks: %v, and More is %v; want %q", in.Forks, in.More, c.why)
			}
			v := store.View()
			if v.Count(s.id) != c.count || v.Count(other.id) != block.Size {
				t.Fatalf("the counts are %d and %d, want %d and one block", v.Count(s.id), v.Count(other.id), c.count)
			}
			for n := entry.Number(1); n <= c.count; n += block.Size {
				if got, err := v.Read(s.id, n); err != nil || !slices.Equal(got, s.slice(n, min(n+block.Size-1, c.count))) {
					t.Fatalf("the entries from %d have changed: %v", n, err)
				}
			}
		})
	}
}

func FuzzOffer(f *testing.F) {
	s := truths()[2]
	for _, p := range []block.Piece{s.plain(101, 110), s.plain(95, 120), s.plain(290, 310), s.plain(5, 6)} {
		f.Add(s.plain(150, 160).Append(p.Append(nil)), 5)
	}
	f.Fuzz(func(t *testing.T, data []byte, budget int) {
		store := open(t, vfs.NewMem(), small, nil)
		offer(t, store, s.plain(1, 100), s.plain(300, 400))
		var pieces []block.Piece
		for p, rest, err := block.ReadPiece(data); err == nil; p, rest, err = block.ReadPiece(rest) {
			pieces = append(pieces, p)
		}
		_, err := store.Offer(pieces, budget, 0)
		check(t, err)
		offer(t, store)
		// Chains are unforgeable, so whatever was accepted is true.
		got, err := open(t, store.files.fs, small, save(t, store)).View().Read(s.id, 1)
		if err != nil || len(got) < 100 || !slices.Equal(got, s.entries[:len(got)]) {
			t.Fatalf("the stream has %d entries that are not its own: %v", len(got), err)
		}
	})
}
