package streamstore

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/block"
)

func TestOnlyTheMissingEntriesBridgeAGap(t *testing.T) {
	truth := truths()[1]
	for name, c := range map[string]struct {
		held entry.Number
		next block.Piece
	}{
		"within a block":              {10, truth.plain(20, 25)},
		"across blocks":               {10, truth.plain(firstOf(2)+5, firstOf(2)+9)},
		"to a block with a model":     {lastOf(14) + 7, truth.blocks[16]},
		"that train the next's model": {lastOf(10), truth.blocks[16]},
	} {
		t.Run(name, func(t *testing.T) {
			s := open(t, vfs.NewMem(), small, nil)
			defer s.Close()
			s.Append(truth.id, truth.slice(1, c.held))
			offer(t, s, c.next)
			right := truth.slice(c.held+1, c.next.First-1)
			wrong := slices.Clone(right)
			wrong[0].Amount++
			for i, entries := range [][]entry.Entry{wrong, right[1:], right} {
				bridges, err := s.View().Bridges(truth.id, entries)
				if err != nil || bridges != (i == 2) {
					t.Fatalf("try %d gives %t, %v", i, bridges, err)
				}
			}
			s.Append(truth.id, right)
			if in := offer(t, s); len(in.Forks) > 0 || s.View().Count(truth.id) != c.next.Last() {
				t.Fatalf("the stream stops at %d: %v", s.View().Count(truth.id), in.Forks)
			}
		})
	}
}

func TestParkedPiecesBelowACutStay(t *testing.T) {
	truth, s := truths()[1], open(t, vfs.NewMem(), small, nil)
	defer s.Close()
	offer(t, s, truth.plain(5, 10), truth.plain(8, 14), truth.plain(20, 21))
	gone := 0
	check(t, s.DiscardParked(truth.id, 12, func(*entry.Entry) { gone++ }))
	if ahead := s.View().Ahead(truth.id); gone != 6 || !slices.Equal(ahead, []entry.Range{{First: 5, Last: 10}}) {
		t.Fatalf("%d entries are gone, and %v left", gone, ahead)
	}
}
